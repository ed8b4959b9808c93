package cutline.undo;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.Updates;
import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.lab.judge.Judge;
import cutline.lab.load.Seeder;
import cutline.lab.load.Tollmere;
import cutline.lab.load.Traffic;
import cutline.lab.load.TrafficSpec;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Checkout;
import cutline.lab.sandbox.Child;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Folders;
import cutline.lab.sandbox.Sandbox;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.bson.Document;

/**
 * Damages every shipment, and times taking that back through the real command. Arguments: shipments of 1 KB, shards,
 * members in a group, then one run each: {@code rewind}, {@code gentle} or {@code full}. An undo followed by
 * {@code +traffic} runs among 1,000 writes a second, and by {@code +freeze} has a
 * worker frozen again and again.
 */
public final class UndoBenchmark {
    private static final int CACHE_MB = 2048;
    private static final int OPLOG_MB = 2048;
    private static final Duration SETTLE = Duration.ofSeconds(10);
    private static final Duration BASELINE = Duration.ofSeconds(15);
    private static final Duration BETWEEN_FREEZES = Duration.ofSeconds(2);
    private static final int FREEZES = 8;
    private static final String MARK = "spoiled";

    private final Sandbox sandbox;
    private final Tollmere data;
    private final MongoCollection<Document> shipments;

    private UndoBenchmark(Sandbox sandbox, Tollmere data) {
        this.sandbox = sandbox;
        this.data = data;
        this.shipments =
                sandbox.cluster().client().getDatabase(Tollmere.DATABASE).getCollection(Tollmere.SHIPMENTS);
    }

    public static void main(String[] args) {
        ClusterSpec spec = ClusterSpec.sharded(Integer.parseInt(args[1]))
                .members(Integer.parseInt(args[2]))
                .cacheMb(CACHE_MB)
                .oplogMb(OPLOG_MB)
                .snapshotHistory(Duration.ofMinutes(1))
                .fullSizeJournal();
        Path folder = Checkout.root().resolve("target/undo-benchmark");
        Folders.delete(folder);
        try (Sandbox sandbox = Sandbox.start(spec, folder)) {
            Tollmere data = Tollmere.of(1, Integer.parseInt(args[0]));
            Seeder.seed(sandbox.cluster().client(), data);
            sandbox.init();
            sandbox.cli().json("backup");
            List.of(args).subList(3, args.length).forEach(new UndoBenchmark(sandbox, data)::run);
        }
    }

    private void run(String run) {
        String since = now().toString();
        long damaged =
                shipments.updateMany(Filters.empty(), Updates.set(MARK, true)).getModifiedCount();
        ClusterTime until = now();
        sandbox.awaitRestorable(until);
        Uninterruptibles.sleepUninterruptibly(SETTLE);
        String[] command = run.equals("rewind")
                ? new String[] {"restore", "--time", since, "--method", "rewind", "--yes", "--json"}
                : "undo %s --since %s --until %s --bad {%s:true} --pace %s --yes --json"
                        .formatted(shipments.getNamespace(), since, until, MARK, run.replaceFirst("\\+.*", ""))
                        .split(" ", -1);
        Cli.Result result = run.endsWith("+traffic")
                ? amongTraffic(command)
                : run.endsWith("+freeze") ? freezing(command) : sandbox.cli().run(command);
        double seconds = result.succeeded().elapsed().toMillis() / 1000.0;
        System.out.printf("%s: %.1f s, %,.0f documents/s; %s", run, seconds, damaged / seconds, result.out());
        if (shipments.countDocuments(Filters.exists(MARK)) > 0) {
            throw new Failure("some damage is left");
        }
    }

    private Cli.Result amongTraffic(String[] command) {
        TrafficSpec spec = TrafficSpec.atRate(1, 1000).withThreads(32).withTransferShare(0);
        try (Traffic traffic = Traffic.start(sandbox.cluster().client(), data, spec)) {
            Uninterruptibles.sleepUninterruptibly(SETTLE);
            traffic.report();
            Uninterruptibles.sleepUninterruptibly(BASELINE);
            System.out.println("  before: " + traffic.report());
            Cli.Result result = sandbox.cli().run(command);
            System.out.println("  during: " + traffic.report());
            return result;
        }
    }

    /** Freezes the worker, and times how long its transactions stay open. That is the longest that a client can wait. */
    private Cli.Result freezing(String[] command) {
        Cli.Running undo = sandbox.cli().start(command);
        Document group = Await.value(
                "a worker", () -> sandbox.heldGroup(sandbox.cluster().shard(0).name()));
        Child holder = sandbox.agent(sandbox.cluster().member(group.getString("holder")));
        for (int i = 0; i < FREEZES && undo.process().isAlive(); i++) {
            Uninterruptibles.sleepUninterruptibly(BETWEEN_FREEZES);
            holder.pause();
            Stopwatch frozen = Stopwatch.createStarted();
            Await.until("its transactions to end", () -> !hasIdleTransaction(frozen.elapsed()));
            System.out.printf(
                    "  open for %d ms after the freeze%n", frozen.elapsed().toMillis());
            holder.resume();
        }
        return undo.await();
    }

    private boolean hasIdleTransaction(Duration openFor) {
        List<Document> pipeline = List.of(
                Document.parse("{$currentOp: {allUsers: true, idleSessions: true}}"),
                new Document(
                        "$match",
                        new Document("transaction.timeOpenMicros", new Document("$gte", openFor.toNanos() / 1000))));
        return sandbox.cluster()
                        .client()
                        .getDatabase("admin")
                        .aggregate(pipeline)
                        .first()
                != null;
    }

    private ClusterTime now() {
        return ClusterTime.of(new Judge(sandbox.cluster().client()).time());
    }
}
