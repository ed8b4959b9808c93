package cutline.restore;

import com.google.common.base.Splitter;
import com.google.common.util.concurrent.Uninterruptibles;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.Updates;
import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.base.Parallel;
import cutline.lab.judge.Snapshot;
import cutline.lab.load.Seeder;
import cutline.lab.load.Tollmere;
import cutline.lab.load.Traffic;
import cutline.lab.load.TrafficSpec;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Checkout;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Folders;
import cutline.lab.sandbox.Sandbox;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.bson.BsonDocument;
import org.bson.conversions.Bson;

/**
 * Times the routes on the same damage, through the real command, and has the judge check each result. Arguments:
 * shipments of 1 KB, shards, members in a group, then one run each as {@code METHOD:DAMAGE}. The damage is a number of
 * shipments to update, {@code delete=N}, {@code writes=N} of the usual traffic, {@code drop=COLLECTION}, or
 * {@code small=N} small collections to update. {@code -Dwrites=N} puts traffic in the log beforehand, and
 * {@code -Dsmall=N} adds small collections. {@code -Doplog=MB} sizes the oplogs.
 */
public final class RewindBenchmark {
    private static final int CACHE_MB = 1024;
    private static final int OPLOG_MB = Integer.getInteger("oplog", 512);
    private static final int CUSTOMERS = 50_000;
    private static final int WRITERS = 8;
    private static final int BATCH = 200;
    private static final Bson LOST = Updates.set("status", "lost");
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
            Tollmere data = Tollmere.of(1, shipments).withSmallCollections(Integer.getInteger("small", 0));
            Seeder.seed(sandbox.cluster().client(), data);
            Rewinding tollmere = new Rewinding(Rewinding.backedUp(sandbox), Tollmere.DATABASE);
            write(sandbox.cluster().client(), data, 1, Integer.getInteger("writes", 0));
            Snapshot good = tollmere.remember();
            System.out.println("backed up");
            for (String run : List.of(args).subList(3, args.length)) {
                List<String> parts = Splitter.on(':').splitToList(run);
                String time =
                        ClusterTime.of(tollmere.restoring().judge().time()).toString();
                damage(tollmere, data, Splitter.on('=').splitToList(parts.get(1)));
                System.out.println("damaged");
                sandbox.awaitRestorable(
                        ClusterTime.of(tollmere.restoring().judge().time()));
                Uninterruptibles.sleepUninterruptibly(SETTLE);
                Cli.Result result = sandbox.cli()
                        .limitedTo(Duration.ofHours(1))
                        .run("restore", "--time", time, "--method", parts.get(0), "--yes", "--json")
                        .succeeded();
                System.out.printf("%s: %.2f s%n%s", run, result.elapsed().toMillis() / 1000.0, result.err());
                System.out.println(result.json().getString("reason"));
                List<String> differences = tollmere.restoring().judge().compare(good);
                if (!differences.isEmpty()) {
                    throw new Failure("the result differs: " + differences);
                }
            }
        }
    }

    private static void damage(Rewinding tollmere, Tollmere data, List<String> how) {
        MongoCollection<BsonDocument> shipments = tollmere.collection(Tollmere.SHIPMENTS);
        MongoClient client = tollmere.restoring().client();
        String amount = how.getLast();
        switch (how.getFirst()) {
            case "drop" -> tollmere.collection(amount).drop();
            case "delete" -> shipments.deleteMany(scattered(data, amount));
            case "writes" -> write(client, data, 2, Integer.parseInt(amount));
            case "small" ->
                IntStream.range(0, Integer.parseInt(amount))
                        .forEach(number -> client.getDatabase(Tollmere.SMALL_DATABASE)
                                .getCollection("customer" + number)
                                .updateMany(Filters.empty(), LOST));
            default ->
                Parallel.forEach(
                        WRITERS,
                        IntStream.range(0, WRITERS).boxed().toList(),
                        writer ->
                                shipments.updateMany(Filters.and(scattered(data, amount), share(data, writer)), LOST));
        }
    }

    private static Bson share(Tollmere data, int writer) {
        long each = Math.ceilDiv(data.shipments(), WRITERS);
        Bson from = Filters.gte("_id", data.shipmentId(writer * each));
        return writer == WRITERS - 1
                ? from
                : Filters.and(from, Filters.lt("_id", data.shipmentId((writer + 1) * each)));
    }

    /** Customers are spread evenly over the ids, so the damage is as scattered as it can be. */
    private static Bson scattered(Tollmere data, String shipments) {
        return Filters.lt("customer", Long.parseLong(shipments) * CUSTOMERS / data.shipments());
    }

    private static void write(MongoClient client, Tollmere data, long seed, int writes) {
        if (writes > 0) {
            TrafficSpec spec = TrafficSpec.atRate(seed, TrafficSpec.FLAT_OUT)
                    .withThreads(WRITERS)
                    .withBatch(BATCH);
            try (Traffic traffic = Traffic.start(client, data, spec)) {
                Await.until("the writes", Duration.ofHours(1), () -> traffic.writes() >= writes);
            }
        }
    }
}
