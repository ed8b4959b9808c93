package cutline.past;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.archive.RunSet;
import cutline.archive.Sources;
import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.bson.Fields;
import cutline.fold.CatalogEntry;
import cutline.fold.LargeValidators;
import cutline.run.RunBytes;
import cutline.run.RunRef;
import cutline.run.RunWriter;
import cutline.run.Version;
import cutline.store.MemoryStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.bson.BsonDocument;
import org.junit.jupiter.api.Test;

/** In the least heap that an agent can have. */
class LargeCatalogTest {
    @Test
    void validatorsThatWouldFillTheHeapAreRefusedByNameAndFewerAreThenRead() throws IOException {
        String java = ProcessHandle.current().info().command().orElseThrow();
        String classPath = System.getProperty("java.class.path");

        Process agent = new ProcessBuilder(
                        java, "-Xmx288m", "-XX:+UseSerialGC", "-cp", classPath, Agent.class.getName())
                .redirectErrorStream(true)
                .start();

        assertThat(agent.inputReader().readAllAsString())
                .containsSubsequence(
                        "fold: the collections' different validators come to more than",
                        "backup: the collections' different validators come to",
                        "needs CUTLINE_MEMORY=2003MB",
                        "fold: 160 collections",
                        "backup: done");
    }

    static final class Agent {
        private static final ClusterTime TIME = ClusterTime.of(100, 1);
        private static final String RULE = "x".repeat(250_000);

        private Agent() {}

        static void main() {
            readCatalogOf(1_200);
            readCatalogOf(160);
        }

        private static void readCatalogOf(int collections) {
            MemoryStore store = new MemoryStore();
            List<RunRef> runs = new ArrayList<>();
            LargeValidators.Tally tally = new LargeValidators.Tally();
            for (int tenant = 1; tenant <= collections; tenant++) {
                BsonDocument options = Fields.of("validator", Fields.of("of" + tenant, RULE, "among", collections));
                CatalogEntry entry = new CatalogEntry("shop", "t" + tenant, new UUID(tenant, 1), options, List.of());
                RunBytes run = RunWriter.write(
                        List.of(new Version(entry.key(), TIME, 0, Version.Kind.IMAGE, entry.toBytes())));
                store.putIfAbsent(entry.name(), run.bytes());
                runs.add(run.storedAs().apply(entry.name()));
                tally.add(entry);
            }
            GroupAt state = new GroupAt(store, new Sources(RunSet.of(runs), TIME, RunSet.of(List.of()), TIME));
            try {
                System.out.println("fold: " + state.catalog().size() + " collections");
            } catch (Failure refusal) {
                System.out.println("fold: " + refusal.getMessage());
            }
            try {
                tally.requireRoom();
                System.out.println("backup: done");
            } catch (Failure refusal) {
                System.out.println("backup: " + refusal.getMessage());
            }
        }
    }
}
