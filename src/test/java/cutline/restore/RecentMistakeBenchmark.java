package cutline.restore;

import com.google.common.collect.Lists;
import com.google.common.collect.ObjectArrays;
import com.google.common.util.concurrent.Uninterruptibles;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.UpdateOneModel;
import com.mongodb.client.model.Updates;
import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.base.Parallel;
import cutline.lab.judge.Snapshot;
import cutline.lab.load.Seeder;
import cutline.lab.load.Tollmere;
import cutline.lab.sandbox.Checkout;
import cutline.lab.sandbox.Child;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Folders;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.Sandbox;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.bson.BsonDocument;
import org.bson.Document;

/**
 * Times the commands that should cost only what changed, and counts what the store's process reads for them, on Linux.
 * Arguments: shipments of 1 KB on one shard, how many of them are updated, evenly scattered, and then any of {@code rewind},
 * {@code undo}, {@code outage} and {@code tenants=N}, which adds N databases of ten collections. {@code -Devents=true} shows each rewind's steps.
 */
public final class RecentMistakeBenchmark {
    private static final int WRITERS = 8;
    private static final int BATCH = 500;
    private static final int BAD_WRITES = 10;
    private static final int COLLECTIONS_OF_A_TENANT = 10;

    private final Sandbox sandbox;
    private final Rewinding tollmere;
    private final Tollmere data;
    private final int updates;

    private RecentMistakeBenchmark(Sandbox sandbox, Tollmere data, int updates) {
        this.sandbox = sandbox;
        this.tollmere = new Rewinding(sandbox, Tollmere.DATABASE);
        this.data = data;
        this.updates = updates;
    }

    public static void main(String[] args) {
        ClusterSpec spec = ClusterSpec.sharded(Integer.getInteger("shards", 1))
                .members(Integer.getInteger("members", 1))
                .cacheMb(Integer.getInteger("cache", 1024))
                .oplogMb(4096)
                .snapshotHistory(Duration.ofMinutes(30))
                .fullSizeJournal();
        Path folder = Checkout.root()
                .resolve("target/recent-mistake-benchmark-"
                        + ProcessHandle.current().pid());
        try (Sandbox sandbox = Sandbox.start(spec, folder)) {
            Tollmere data = Tollmere.of(1, Integer.parseInt(args[0]));
            Seeder.seed(sandbox.cluster().client(), data);
            RecentMistakeBenchmark benchmark =
                    new RecentMistakeBenchmark(Rewinding.backedUp(sandbox), data, Integer.parseInt(args[1]));
            List.of(args).subList(2, args.length).forEach(benchmark::run);
        } finally {
            Folders.delete(folder);
        }
    }

    private void run(String step) {
        switch (step) {
            case "rewind" -> rewind(() -> update(updates, "{$set: {depot: -1}}"));
            case "undo" -> undo();
            case "outage" -> backUpAfterOutage();
            default -> tenants(Integer.parseInt(step.replace("tenants=", "")));
        }
    }

    private void rewind(Runnable damage, String... options) {
        Snapshot good = tollmere.remember();
        damage.run();
        logged();
        Cli.Result result = measure(ObjectArrays.concat(
                Rewinding.restore(good, "--method", "rewind", "--yes", "--json"), options, String.class));
        System.out.println("  " + result.json().getString("reason").replaceFirst(" To undo it.*", ""));
        if (Boolean.getBoolean("events")) {
            System.out.println(
                    sandbox.cli().run("events", result.json().getString("id")).out());
        }
        List<String> differences = tollmere.restoring().judge().compare(good);
        if (!differences.isEmpty()) {
            throw new Failure("the result differs: " + differences);
        }
    }

    /** The good writes set the same field. */
    private void undo() {
        ClusterTime since = logged();
        update(updates, "{$set: {weightKg: 7}}");
        update(BAD_WRITES, "{$set: {weightKg: -1}}");
        String span = " tollmere.shipments --since " + since + " --until " + logged() + " --bad {weightKg:-1}";
        for (String command : List.of("changes" + span, "undo" + span + " --dry-run", "undo" + span + " --yes")) {
            measure(command.split(" ", -1));
        }
        if (tollmere.collection(Tollmere.SHIPMENTS).countDocuments(Filters.eq("weightKg", -1)) > 0) {
            throw new Failure("the undo left some of the damage");
        }
    }

    /** The agents are away until the members have no snapshot of the array edits. It leaves the window short. */
    private void backUpAfterOutage() {
        update(updates, "{$set: {route: [1, 2, 3, 4, 5, 6, 7, 8]}}");
        sandbox.cli().json("backup");
        sandbox.agents().forEach(Child::stop);
        update(updates, "{$push: {route: 9}}");
        for (Node member : sandbox.cluster().members()) {
            member.admin(Document.parse("{setParameter: 1, minSnapshotHistoryWindowInSeconds: 2}"));
        }
        for (int second = 0; second < 4; second++) {
            Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(1));
            update(1, "{$inc: {depot: 1}}");
        }
        sandbox.agents().forEach(Child::start);
        logged();
        measure("backup");
    }

    private void tenants(int count) {
        Parallel.forEach(WRITERS, IntStream.range(0, count).boxed().toList(), tenant -> {
            for (int i = 0; i < COLLECTIONS_OF_A_TENANT; i++) {
                new Rewinding(sandbox, "tenant" + tenant).insert("c" + i, 10, "{_id: %d, v: 0}"::formatted);
            }
        });
        sandbox.cli().json("backup", "--full");
        Runnable damage = () ->
                new Rewinding(sandbox, "tenant0").collection("c0").updateMany(Filters.empty(), Updates.inc("v", 1));
        rewind(damage, "--only", "tenant0");
        rewind(damage);
        measure("verify");
    }

    private void update(int count, String change) {
        MongoCollection<BsonDocument> shipments = tollmere.collection(Tollmere.SHIPMENTS);
        BsonDocument update = BsonDocument.parse(change);
        List<Long> numbers = LongStream.range(0, count)
                .mapToObj(i -> i * data.shipments() / count)
                .toList();
        Parallel.forEach(
                WRITERS,
                Lists.partition(numbers, BATCH),
                some -> shipments.bulkWrite(Lists.transform(
                        some, number -> new UpdateOneModel<>(Filters.eq(data.shipmentId(number)), update))));
    }

    private ClusterTime logged() {
        ClusterTime now = ClusterTime.of(tollmere.restoring().judge().time());
        sandbox.awaitRestorable(now);
        return now;
    }

    private Cli.Result measure(String... command) {
        long before = bytesReadByStore();
        Cli.Result result =
                sandbox.cli().limitedTo(Duration.ofHours(1)).run(command).succeeded();
        System.out.printf(
                "%s %s: %.1f s, %d MB%n",
                command[0],
                command.length > 1 ? command[command.length - 1] : "",
                result.elapsed().toMillis() / 1000.0,
                (bytesReadByStore() - before) / 1_000_000);
        return result;
    }

    /** Its first counter is of files and sockets, so uploads count too. */
    private long bytesReadByStore() {
        try {
            Path counters =
                    Path.of("/proc/" + sandbox.store().process().handle().pid() + "/io");
            return Long.parseLong(Files.readAllLines(counters).getFirst().replace("rchar: ", ""));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
