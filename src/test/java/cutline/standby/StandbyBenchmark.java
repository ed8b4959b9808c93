package cutline.standby;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Lists;
import com.google.common.math.Quantiles;
import com.google.common.util.concurrent.Uninterruptibles;
import com.mongodb.ConnectionString;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.BulkWriteOptions;
import com.mongodb.client.model.DeleteOneModel;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.InsertOneModel;
import com.mongodb.client.model.UpdateOneModel;
import com.mongodb.client.model.Updates;
import com.mongodb.client.model.WriteModel;
import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.base.Parallel;
import cutline.lab.judge.Judge;
import cutline.lab.load.Seeder;
import cutline.lab.load.Tollmere;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Checkout;
import cutline.lab.sandbox.Child;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Folders;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.ReplicaSet;
import cutline.lab.sandbox.Sandbox;
import cutline.mongo.Cluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.bson.BsonObjectId;
import org.bson.Document;
import org.bson.conversions.Bson;

/**
 * Times a standby through the real commands: its seed, its lag under scattered writes, catching up after a pause, and a
 * promotion, which the judge then checks. Arguments: shipments of 1 KB, shards, members in each of the standby's groups, and
 * writes a second for each shard. {@code -Dsmall=N} adds small collections, {@code -Dcache=MB} sizes the standby's caches,
 * {@code -Dseconds=N} is how long each stretch of writes lasts, and {@code -Ddirect=true} keeps the standby's tables out of
 * the system's page cache.
 */
public final class StandbyBenchmark {
    private static final Duration STRETCH = Duration.ofSeconds(Integer.getInteger("seconds", 40));
    private static final int WRITERS = 8;
    private static final int BATCH = 100;

    private final Sandbox source;
    private final Sandbox target;
    private final Standbys standbys;
    private final Tollmere data;
    private final int rate;

    private StandbyBenchmark(Sandbox source, Sandbox target, Standbys standbys, Tollmere data, int rate) {
        this.source = source;
        this.target = target;
        this.standbys = standbys;
        this.data = data;
        this.rate = rate;
    }

    public static void main(String[] args) {
        int shards = Integer.parseInt(args[1]);
        Supplier<ClusterSpec> shape = () -> ClusterSpec.sharded(shards)
                .fullSizeJournal()
                .oplogMb(512)
                .snapshotHistory(Duration.ofSeconds(Integer.getInteger("history", 120)));
        ClusterSpec spare = shape.get()
                .prefix("spare-")
                .members(Integer.parseInt(args[2]))
                .cacheMb(Integer.getInteger("cache", 1024));
        if (Boolean.getBoolean("direct")) {
            spare = spare.mongodArguments("--wiredTigerEngineConfigString=direct_io=[data],mmap=false");
        }
        Path folder = Folders.createTemporary(Checkout.root().resolve("target"), "standby-benchmark-");
        try (Sandbox source =
                        Sandbox.start(shape.get().members(1).cacheMb(4096), Folders.create(folder.resolve("source")));
                Sandbox target = Sandbox.start(spare, Folders.create(folder.resolve("standby")));
                Cluster connected =
                        Cluster.connect(new ConnectionString(target.cluster().uri()))) {
            Tollmere data =
                    Tollmere.of(1, Integer.parseInt(args[0])).withSmallCollections(Integer.getInteger("small", 0));
            new StandbyBenchmark(source, target, new Standbys(connected), data, shards * Integer.parseInt(args[3]))
                    .run();
        }
    }

    private void run() {
        StandingBy standby = new StandingBy(target);
        Seeder.seed(source.cluster().client(), data);
        source.init();
        source.cli().limitedTo(Duration.ofHours(1)).json("backup");
        measure("seed", () -> {
            standby.follow(source.store());
            awaitPresent();
            return data.shipments();
        });
        measure("follow", this::follow);
        target.cli().json("standby", "pause");
        long owed = write();
        ClusterTime end = now();
        source.awaitRestorable(end);
        target.cli().json("standby", "resume");
        measure("catch up", () -> {
            await(end);
            return owed;
        });
        awaitPresent();
        Cli.Result promoted = target.cli().run("promote", "--latest", "--yes").succeeded();
        System.out.printf("promote: %.2f s%n", promoted.elapsed().toMillis() / 1000.0);
        List<String> differences =
                new Judge(standby.client()).compare(new Judge(source.cluster().client()).now());
        if (!differences.isEmpty()) {
            throw new Failure("the result differs: " + differences);
        }
        System.out.println("equal to the source");
    }

    /** A cluster time has only whole seconds, so each lag is too long by up to one. */
    private long follow() {
        CompletableFuture<Long> writes = CompletableFuture.supplyAsync(this::write);
        List<Long> lags = new ArrayList<>();
        while (!writes.isDone()) {
            lags.add(standbys.status().lag().orElseThrow().toMillis());
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(200));
        }
        System.out.println("lag in ms, by percentile: "
                + Quantiles.percentiles().indexes(50, 99, 100).compute(lags));
        awaitPresent();
        return writes.join();
    }

    /** Every shipment is as likely as any other, which is the worst case for a cache. */
    private long write() {
        MongoCollection<BsonDocument> shipments = source.cluster()
                .client()
                .getDatabase(Tollmere.DATABASE)
                .getCollection(Tollmere.SHIPMENTS, BsonDocument.class);
        BsonDocument model = shipments.find().first();
        long batches = rate * STRETCH.toSeconds() / BATCH;
        Stopwatch watch = Stopwatch.createStarted();
        Parallel.forEach(WRITERS, LongStream.range(0, batches).boxed().toList(), number -> {
            Uninterruptibles.sleepUninterruptibly(
                    STRETCH.multipliedBy(number).dividedBy(batches).minus(watch.elapsed()));
            shipments.bulkWrite(
                    Stream.generate(() -> anyWrite(model)).limit(BATCH).toList(),
                    new BulkWriteOptions().ordered(false));
        });
        System.out.println("the source took " + batches * BATCH + " writes in " + watch);
        return batches * BATCH;
    }

    private WriteModel<BsonDocument> anyWrite(BsonDocument model) {
        ThreadLocalRandom random = ThreadLocalRandom.current();
        Bson one = Filters.eq(data.shipmentId(random.nextInt(data.shipments())));
        int kind = random.nextInt(100);
        if (kind < 15) {
            return new InsertOneModel<>(model.clone().append("_id", new BsonObjectId()));
        }
        return kind < 20
                ? new DeleteOneModel<>(one)
                : new UpdateOneModel<>(
                        one,
                        Updates.combine(Updates.inc("scanned", 1), Updates.set("status", "stop " + random.nextInt(9))));
    }

    private void measure(String what, LongSupplier work) {
        double[] before = usage();
        Stopwatch watch = Stopwatch.createStarted();
        double writes = (double) work.getAsLong();
        double seconds = watch.elapsed().toMillis() / 1000.0;
        double[] after = usage();
        System.out.printf(
                "%s: %.1f s, %.0f writes/s. For 100,000: %.1f core-s on a primary, %.1f in agents, %.0f blocks and %.0f MB read, %.0f MB written%n",
                what,
                seconds,
                writes / seconds,
                (after[0] - before[0]) / writes * 1e5,
                (after[1] - before[1]) / writes * 1e5,
                (after[2] - before[2]) / writes * 1e5,
                (after[3] - before[3]) / writes / 10,
                (after[4] - before[4]) / writes / 10);
    }

    private double[] usage() {
        List<Node> primaries = Lists.transform(target.cluster().shards(), ReplicaSet::primary);
        ToDoubleFunction<Child> processor =
                child -> child.handle().info().totalCpuDuration().orElseThrow().toMillis() / 1000.0;
        ToDoubleFunction<String> blocks = figure -> primaries.stream()
                .mapToDouble(node -> node.admin(new Document("serverStatus", 1))
                        .getEmbedded(List.of("wiredTiger", "block-manager", figure), Number.class)
                        .doubleValue())
                .sum();
        return new double[] {
            primaries.stream().map(Node::process).mapToDouble(processor).sum(),
            target.agents().stream().mapToDouble(processor).sum(),
            blocks.applyAsDouble("blocks read"),
            blocks.applyAsDouble("bytes read"),
            blocks.applyAsDouble("bytes written")
        };
    }

    private void awaitPresent() {
        await(now());
    }

    private void await(ClusterTime time) {
        Await.until("the standby", Duration.ofHours(1), () -> {
            StandbyStatus status = standbys.status();
            return status.isReady() && !status.time().orElseThrow().isBefore(time);
        });
    }

    private ClusterTime now() {
        return ClusterTime.of(new Judge(source.cluster().client()).time());
    }
}
