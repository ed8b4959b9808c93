package cutline.restore;

import com.google.common.base.Splitter;
import com.google.common.util.concurrent.Uninterruptibles;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.Updates;
import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.lab.judge.Snapshot;
import cutline.lab.load.Seeder;
import cutline.lab.load.Tollmere;
import cutline.lab.sandbox.Checkout;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Folders;
import cutline.lab.sandbox.Sandbox;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/**
 * Times both routes on the same damage, through the real command, and has the judge check each result. Arguments:
 * shipments of 1 KB, shards, members in a group, then one run each as {@code METHOD:DAMAGED_DOCUMENTS}.
 */
public final class RewindBenchmark {
    private static final int CACHE_MB = 2048;
    private static final int OPLOG_MB = 512;
    private static final int CUSTOMERS = 50_000;
    private static final Duration SETTLE = Duration.ofSeconds(6);

    private RewindBenchmark() {}

    public static void main(String[] args) {
        int shipments = Integer.parseInt(args[0]);
        ClusterSpec spec = ClusterSpec.sharded(Integer.parseInt(args[1]))
                .members(Integer.parseInt(args[2]))
                .cacheMb(CACHE_MB)
                .oplogMb(OPLOG_MB)
                .snapshotHistory(Duration.ofMinutes(1))
                .fullSizeJournal();
        Path folder = Checkout.root().resolve("target/rewind-benchmark");
        Folders.delete(folder);
        try (Sandbox sandbox = Sandbox.start(spec, folder)) {
            Seeder.seed(sandbox.cluster().client(), Tollmere.of(1, shipments));
            Rewinding tollmere = new Rewinding(Rewinding.backedUp(sandbox), Tollmere.DATABASE);
            Snapshot seeded = tollmere.remember();
            for (String run : List.of(args).subList(3, args.length)) {
                List<String> parts = Splitter.on(':').splitToList(run);
                measure(tollmere, seeded, parts.get(0), Long.parseLong(parts.get(1)) * CUSTOMERS / shipments);
            }
        }
    }

    /** Customers are spread evenly over the ids, so the damage is as scattered as it can be. */
    private static void measure(Rewinding tollmere, Snapshot seeded, String method, long customers) {
        Cli cli = tollmere.sandbox().cli();
        String time = ClusterTime.of(tollmere.restoring().judge().time()).toString();
        long damaged = tollmere.collection(Tollmere.SHIPMENTS)
                .updateMany(Filters.lt("customer", customers), Updates.set("status", "lost"))
                .getModifiedCount();
        Uninterruptibles.sleepUninterruptibly(SETTLE);
        Cli.Result result = cli.run("restore", "--time", time, "--method", method, "--yes", "--json")
                .succeeded();

        System.out.printf(
                "%s, %,d damaged: %.2f s%n%s", method, damaged, result.elapsed().toMillis() / 1000.0, result.err());
        System.out.println(result.json().getString("reason"));
        List<String> differences = tollmere.restoring().judge().compare(seeded);
        if (!differences.isEmpty()) {
            throw new Failure("the result differs: " + differences);
        }
    }
}
