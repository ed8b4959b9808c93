package cutline.undo;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoCollection;
import cutline.base.ClusterTime;
import cutline.base.Parallel;
import cutline.lab.judge.Judge;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.Checkout;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Folders;
import cutline.lab.sandbox.Sandbox;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;
import org.bson.Document;

/**
 * One of two tenants deletes its documents in every collection. Times the plan and the undo, and checks the result.
 * Arguments: collections, documents in each, shards, and members in a group.
 */
public final class TenantBenchmark {
    private static final Document TENANT = new Document("tenant", 1);
    private static final int BATCH = 10_000;

    private TenantBenchmark() {}

    public static void main(String[] args) throws IOException {
        ClusterSpec spec = ClusterSpec.sharded(Integer.parseInt(args[2]))
                .members(Integer.parseInt(args[3]))
                .cacheMb(1024)
                .oplogMb(2048)
                .fullSizeJournal();
        Path folder = Files.createTempDirectory(Checkout.root().resolve("target"), "tenant-benchmark");
        try (Sandbox sandbox = Sandbox.start(spec, folder)) {
            MongoClient client = sandbox.cluster().client();
            sandbox.cluster().admin(Document.parse("{shardCollection: 'app.c0', key: {_id: 'hashed'}}"));
            List<MongoCollection<Document>> all = IntStream.range(0, Integer.parseInt(args[0]))
                    .mapToObj(n -> client.getDatabase("app").getCollection("c" + n))
                    .toList();
            Stopwatch setUp = Stopwatch.createStarted();
            all.forEach(each -> fill(each, Integer.parseInt(args[1])));
            System.out.println("filled after " + setUp);
            sandbox.init();
            String since = sandbox.cli().json("backup").getString("time");
            Snapshot good = new Judge(client).now();
            System.out.println("backed up after " + setUp);
            all.forEach(each -> each.deleteMany(TENANT));
            System.out.println("deleted after " + setUp);
            sandbox.awaitRestorable(ClusterTime.of(new Judge(client).time()));
            System.out.println("logged after " + setUp);

            for (String option : List.of("--dry-run", "--yes")) {
                Stopwatch watch = Stopwatch.createStarted();
                Document result = sandbox.cli()
                        .limitedTo(Duration.ofHours(1))
                        .json("undo", "app.*", "--since", since, "--where", TENANT.toJson(), "--deletes", option);
                System.out.println(option + ": " + watch + ", "
                        + Maps.filterKeys(result, Set.of("undone", "sharesByAgents")::contains));
            }
            System.out.println("differences: " + new Judge(client).compare(good));
        } finally {
            Folders.delete(folder);
        }
    }

    private static void fill(MongoCollection<Document> collection, int documents) {
        Parallel.forEach(
                8,
                Lists.partition(IntStream.range(0, documents).boxed().toList(), BATCH),
                numbers -> collection.insertMany(numbers.stream()
                        .map(n -> new Document("_id", UUID.randomUUID().toString()).append("tenant", n % 2))
                        .toList()));
    }
}
