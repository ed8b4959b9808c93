package cutline.rebuild;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import com.mongodb.ReadPreference;
import cutline.kit.Lab;
import cutline.lab.load.Seeder;
import cutline.lab.load.Shape;
import cutline.lab.load.Tollmere;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Child;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.ReplicaSet;
import cutline.tools.bench.Usage;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.bson.Document;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Fills one emptied member by turns from the store and by an initial sync. Run it with
 * {@code scripts/test --only MemberRebuildBenchmark -Dmegabytes=1500 -Drounds=3}.
 */
class MemberRebuildBenchmark {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static final long BYTES = Long.getLong("megabytes", 1500) * 1_000_000;
    private static final int ROUNDS = Integer.getInteger("rounds", 3);
    private static final Duration PATIENCE = Duration.ofHours(1);

    @Test
    void besideAnInitialSync() {
        Disaster site = Disaster.in(LAB, ClusterSpec.sharded(1).cacheMb(1024));
        ReplicaSet shard = site.lost();
        Seeder.seed(site.cluster().client(), Shape.REFERENCE.data(1, BYTES));
        site.sandbox().cli().limitedTo(PATIENCE).json("backup");
        Node member = shard.secondaries().getFirst();
        for (int round = 0; round < ROUNDS; round++) {
            time(
                    "rebuild --member",
                    site,
                    member,
                    () -> site.cli().limitedTo(PATIENCE).json("rebuild", "--member", member.address(), "--yes"));
            time("initial sync", site, member, () -> {
                shard.reconfigure(listed -> listed.add(new Document("_id", 100).append("host", member.address())));
                Await.until("an initial sync", PATIENCE, member::isSecondary);
            });
        }
    }

    private static void time(String how, Disaster site, Node member, Runnable fill) {
        ReplicaSet shard = site.lost();
        site.sandbox().agent(member).kill();
        member.wipe();
        shard.remove(member);
        site.startEmpty(member);

        List<Child> own = List.of(member.process(), site.sandbox().agent(member));
        List<Child> peers = shard.members().stream()
                .filter(each -> !each.equals(member))
                .map(Node::process)
                .toList();
        List<Child> all = site.sandbox().processes();
        Map<Long, Duration> before = Usage.cpu(all);
        Stopwatch watch = Stopwatch.createStarted();
        fill.run();
        System.out.printf(
                "figure: %s took %s. Core-seconds: %d in all, %d on its machine, %d in its peers. Load average %.0f%n",
                how,
                watch,
                Usage.cpuSince(before, all).toSeconds(),
                Usage.cpuSince(before, own).toSeconds(),
                Usage.cpuSince(before, peers).toSeconds(),
                ManagementFactory.getOperatingSystemMXBean().getSystemLoadAverage());
        assertThat(hash(member)).isEqualTo(hash(shard.primary()));
    }

    private static String hash(Node member) {
        return member.client()
                .getDatabase(Tollmere.DATABASE)
                .runCommand(new Document("dbHash", 1), ReadPreference.nearest())
                .getString("md5");
    }
}
