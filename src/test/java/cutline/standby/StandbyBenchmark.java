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
import cutline.control.Control;
import cutline.control.Rows;
import cutline.lab.judge.Judge;
import cutline.lab.judge.Snapshot;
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
import cutline.standby.protocol.StandbyPhase;
import cutline.standby.protocol.StandbyState;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongSupplier;
import java.util.function.ToDoubleFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.bson.BsonObjectId;
import org.bson.Document;
import org.bson.conversions.Bson;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Times a standby through the real commands. The source is destroyed before the promotion, which the judge then checks. */
@Command(name = "scripts/bench-standby", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class StandbyBenchmark implements Runnable {
    private static final int WRITERS = 8;
    private static final int BATCH = 100;

    @Option(names = "--documents", description = "Of 1 KB, over all shards.")
    int documents = 260_000;

    @Option(names = "--shards")
    int shards = 1;

    @Option(names = "--members", description = "In each of the standby's groups.")
    int members = 1;

    @Option(names = "--collections", description = "More small ones, each sharded over every shard.")
    int collections;

    @Option(names = "--ranges", description = "Of one more collection. Neighbours are on different shards.")
    int ranges;

    @Option(names = "--capped", description = "Documents of 200 bytes in a capped collection.")
    int capped;

    @Option(names = "--rate", description = "Writes a second on each shard.")
    int rate = 3750;

    @Option(names = "--seconds", description = "Of writes while it follows, and again while it is paused. May be 0.")
    int seconds = 40;

    @Option(names = "--cache", description = "Each server's, in MB.")
    int cache = 1024;

    @Option(names = "--direct", description = "Keep both clusters' tables out of the system's page cache.")
    boolean direct;

    @Option(names = "--mongod", description = "One more argument for every mongod.")
    List<String> mongodArguments = new ArrayList<>();

    private Sandbox source;
    private Sandbox target;
    private Standbys standbys;
    private Control control;
    private Tollmere data;

    public static void main(String[] args) {
        System.exit(new CommandLine(new StandbyBenchmark()).execute(args));
    }

    @Override
    public void run() {
        Path folder = Folders.createTemporary(Checkout.root().resolve("target"), "standby-benchmark-");
        try (Sandbox first = Sandbox.start(shape().members(1), Folders.create(folder.resolve("source")))) {
            source = first;
            fill();
            // With no writes to follow, one machine holds twice the shards.
            Optional<Snapshot> lost = seconds == 0 ? Optional.of(loseSource()) : Optional.empty();
            try (Sandbox second = Sandbox.start(
                            shape().prefix("spare-").members(members), Folders.create(folder.resolve("standby")));
                    Cluster connected = Cluster.connect(
                            new ConnectionString(second.cluster().uri()))) {
                target = second;
                standbys = new Standbys(connected);
                control = connected.control();
                seed();
                promote(lost.orElseGet(() -> {
                    followAndCatchUp();
                    return loseSource();
                }));
            }
        }
    }

    private ClusterSpec shape() {
        ClusterSpec shape = ClusterSpec.sharded(shards)
                .fullSizeJournal()
                .oplogMb(512)
                .cacheMb(cache)
                .mongodArguments(mongodArguments.toArray(String[]::new));
        return direct ? shape.mongodArguments("--wiredTigerEngineConfigString=direct_io=[data],mmap=false") : shape;
    }

    private void fill() {
        data = Tollmere.of(1, documents);
        Stopwatch watch = Stopwatch.createStarted();
        Seeder.seed(source.cluster().client(), data);
        new WideSchema(source.cluster(), collections, ranges, capped).create();
        source.init();
        source.cli().limitedTo(Duration.ofHours(1)).json("backup");
        System.out.println("the source was filled and backed up in " + watch);
    }

    private Snapshot loseSource() {
        Snapshot last = new Judge(source.cluster().client()).now();
        source.awaitRestorable(ClusterTime.of(last.time()));
        source.destroyCluster();
        return last;
    }

    private void seed() {
        measure("seed", target, () -> {
            target.cli()
                    .json(
                            "standby",
                            "--from",
                            source.store().url(),
                            "--endpoint",
                            source.store().endpoint(),
                            "--yes");
            await(ClusterTime.MIN);
            return documents;
        });
    }

    private void followAndCatchUp() {
        measure("follow", target, this::follow);
        target.cli().json("standby", "pause");
        long owed = measure("the source itself", source, this::write);
        ClusterTime end = now();
        source.awaitRestorable(end);
        Cli.Running resume = target.cli().start("standby", "resume");
        Await.until("the resumption", () -> phase() == StandbyPhase.FOLLOWING);
        measure("catch up", target, () -> {
            await(end);
            return owed;
        });
        resume.await().succeeded();
    }

    private void promote(Snapshot expected) {
        await(ClusterTime.of(expected.time()));
        Map<StandbyPhase, Long> reached = new LinkedHashMap<>();
        Stopwatch watch = Stopwatch.createStarted();
        CompletableFuture<Cli.Result> promotion = CompletableFuture.supplyAsync(
                () -> target.cli().limitedTo(Duration.ofHours(1)).run("promote", "--latest", "--yes"));
        while (!promotion.isDone()) {
            reached.putIfAbsent(phase(), watch.elapsed().toMillis());
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(50));
        }
        System.out.printf(
                "promote: %.2f s. Each phase began at, in ms: %s%n",
                promotion.join().succeeded().elapsed().toMillis() / 1000.0, reached);
        watch.reset().start();
        new WideSchema(target.cluster(), collections, ranges, capped).readEach();
        System.out.println("then the first read of every collection on every shard: " + watch);
        List<String> differences = new Judge(target.cluster().client()).compare(expected);
        if (!differences.isEmpty()) {
            throw new Failure("the result differs: " + differences);
        }
        System.out.println("equal to the source");
    }

    private StandbyPhase phase() {
        return StandbyState.rows(control).value(Rows.ONLY).orElseThrow().phase();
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
        long batches = (long) rate * shards * seconds / BATCH;
        Stopwatch watch = Stopwatch.createStarted();
        Parallel.forEach(WRITERS, LongStream.range(0, batches).boxed().toList(), number -> {
            Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(seconds)
                    .multipliedBy(number)
                    .dividedBy(batches)
                    .minus(watch.elapsed()));
            shipments.bulkWrite(
                    Stream.generate(() -> anyWrite(model)).limit(BATCH).toList(),
                    new BulkWriteOptions().ordered(false));
        });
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

    private long measure(String what, Sandbox where, LongSupplier work) {
        double[] before = usage(where);
        Stopwatch watch = Stopwatch.createStarted();
        long writes = work.getAsLong();
        double elapsed = watch.elapsed().toMillis() / 1000.0;
        double[] after = usage(where);
        System.out.printf(
                "%s: %.1f s, %.0f writes/s. For 100,000: %.1f core-s on a primary, %.1f in agents, %.0f blocks and %.0f MB read, %.0f MB written%n",
                what,
                elapsed,
                writes / elapsed,
                (after[0] - before[0]) / writes * 1e5,
                (after[1] - before[1]) / writes * 1e5,
                (after[2] - before[2]) / writes * 1e5,
                (after[3] - before[3]) / writes / 10,
                (after[4] - before[4]) / writes / 10);
        return writes;
    }

    private static double[] usage(Sandbox where) {
        List<Node> primaries = Lists.transform(where.cluster().shards(), ReplicaSet::primary);
        ToDoubleFunction<Child> processor =
                child -> child.handle().info().totalCpuDuration().orElseThrow().toMillis() / 1000.0;
        ToDoubleFunction<String> blocks = figure -> primaries.stream()
                .mapToDouble(node -> node.admin(new Document("serverStatus", 1))
                        .getEmbedded(List.of("wiredTiger", "block-manager", figure), Number.class)
                        .doubleValue())
                .sum();
        return new double[] {
            primaries.stream().map(Node::process).mapToDouble(processor).sum(),
            where.agents().stream().mapToDouble(processor).sum(),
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
