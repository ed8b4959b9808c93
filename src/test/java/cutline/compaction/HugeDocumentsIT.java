package cutline.compaction;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterators;
import cutline.archive.Archive;
import cutline.archive.Epoch;
import cutline.archive.Layer;
import cutline.archive.LogState;
import cutline.archive.Manifest;
import cutline.base.ClusterTime;
import cutline.base.Parallel;
import cutline.chain.ChainWriter;
import cutline.kit.Lab;
import cutline.lab.sandbox.Child;
import cutline.lab.sandbox.LocalStore;
import cutline.run.KeyRange;
import cutline.run.RunReader;
import cutline.run.RunRef;
import cutline.run.RunWriter;
import cutline.run.Runs;
import cutline.run.Version;
import cutline.store.ObjectStore;
import cutline.store.StoreAddress;
import cutline.store.Stores;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Two merges side by side, as in an agent and with its heap, of the largest documents that MongoDB allows. */
class HugeDocumentsIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static final int SLICES = 9;
    private static final int DOCUMENT_BYTES = 16 << 20;

    @Test
    void mergingThemFitsAnAgentsHeap() {
        LocalStore store = LAB.store();
        String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
        Child merges = new Child(
                "merges",
                List.of(
                        java,
                        "-Xmx288m",
                        "-XX:+UseSerialGC",
                        "-XX:+ExitOnOutOfMemoryError",
                        "-cp",
                        System.getProperty("java.class.path"),
                        Merges.class.getName(),
                        store.url(),
                        store.endpoint()),
                LocalStore.CREDENTIALS,
                LAB.newFolder().resolve("merges.log"));
        merges.start();
        assertThat(merges.awaitExit()).as(merges::logTail).isZero();
    }

    static final class Merges {
        private Merges() {}

        public static void main(String[] args) {
            try (ObjectStore store = Stores.open(StoreAddress.parse(args[0], args[1]))) {
                Archive archive = new Archive(store);
                List<String> groups = List.of("a", "b");
                groups.forEach(group -> storeLog(archive, group));
                Parallel.forEach(groups.size(), groups, group -> merge(archive, group));
            }
        }

        private static void storeLog(Archive archive, String group) {
            ChainWriter<LogState, RunRef> log = archive.log(group).takeOver(1, "test");
            byte[] body = new byte[DOCUMENT_BYTES];
            new Random(1).nextBytes(body);
            for (int slice = 0; slice < SLICES; slice++) {
                long time = ClusterTime.of(slice + 1, 0).value();
                // The small change makes every slice overlap the others.
                RunRef run = log.put(RunWriter.write(List.of(
                        Runs.version(Runs.key(0, slice % 3), time, Version.Kind.REPLACE, body),
                        Runs.version(Runs.key(0, 3), time, Version.Kind.DELETE, new byte[0]))));
                Epoch epoch = new Epoch(1, ClusterTime.MIN, new ClusterTime(time), List.of(), null);
                log.commit(log.state().with(epoch, null, 0), List.of(run), List.of(run.object()));
            }
        }

        private static void merge(Archive archive, String group) {
            LayersWriter writer = new LayersWriter(archive.layers(group).takeOver(1, "test"), () -> {});
            LayerMerger merger = new LayerMerger(archive, group, writer, CompactionJob.PIECE_BYTES);
            Tiers tiers = new Tiers(Duration.ofSeconds(1), Duration.ofSeconds(7), Duration.ofSeconds(8));
            boolean more = true;
            while (more) {
                more = merger.step(tiers);
            }
            List<RunRef> runs = writer.state().layers().stream()
                    .map(Layer::manifest)
                    .flatMap(key -> new Manifest(archive.store(), key).runs().stream())
                    .toList();
            assertThat(Iterators.size(new RunReader(archive.store()).scan(runs, KeyRange.ALL)))
                    .isEqualTo(2 * SLICES);
        }
    }
}
