package cutline.image;

import com.google.common.base.Stopwatch;
import com.google.common.math.Quantiles;
import com.google.common.util.concurrent.RateLimiter;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.Aggregates;
import com.mongodb.client.model.Filters;
import cutline.base.Parallel;
import cutline.lab.generated.GeneratedStore;
import cutline.lab.load.ShipmentDocuments;
import cutline.lab.load.Tollmere;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.Node;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.bson.BsonDocument;
import org.bson.Document;

/** The latency of reads from a member that has just started on files which no cache holds, as after a restore by files. */
record ColdStart(Node member, GeneratedStore generated) {
    private static final int CLIENTS = 32;
    private static final int VISITS_A_SECOND = 2_000;
    private static final List<Integer> WINDOWS_END_AT_SECONDS = List.of(1, 2, 4, 8, 16, 24);
    private static final int WARMED_PATHS = 2_000;
    private static final int WARMED_DOCUMENTS = 200_000;

    /** A visit finds a document by its id, and again by another index. Half go to recent documents, and all follow Zipf's law. */
    String time(boolean warmed) {
        member.stop();
        // Drops each file's pages from the kernel's cache.
        Cli.of(Path.of("find"), Map.of(), member.dataFolder().resolveSibling("commands"))
                .run(
                        member.dataFolder().toString(),
                        "-name",
                        "*.wt",
                        "-exec",
                        "dd",
                        "if={}",
                        "iflag=nocache",
                        "count=0",
                        ";")
                .succeeded();
        member.start();
        Await.until("the member to lead", member::isPrimary);
        // Opens the connections, which a restore's clients have to do in any case.
        Parallel.forEach(
                CLIENTS,
                numbers(20_000),
                _ -> member.client()
                        .getDatabase("admin")
                        .getCollection("system.version")
                        .find()
                        .first());
        Stopwatch warming = Stopwatch.createStarted();
        if (warmed) {
            warm();
        }
        return "%.1f s first; p50/p99 ms %s".formatted(warming.elapsed().toMillis() / 1e3, visitAll());
    }

    /** Evenly spread lookups bring in the upper pages of each tree. */
    private void warm() {
        Parallel.forEach(CLIENTS, numbers(WARMED_PATHS), path -> visit(path * (generated.count() / WARMED_PATHS)));
        shipments()
                .aggregate(List.of(Aggregates.limit(WARMED_DOCUMENTS), Aggregates.count()))
                .hint(new Document("$natural", -1))
                .first();
    }

    private String visitAll() {
        NavigableMap<Integer, Queue<Double>> millis = new TreeMap<>();
        WINDOWS_END_AT_SECONDS.forEach(end -> millis.put(end, new ConcurrentLinkedQueue<>()));
        RateLimiter rate = RateLimiter.create(VISITS_A_SECOND);
        long start = System.nanoTime();
        Parallel.forEach(CLIENTS, numbers(CLIENTS), _ -> {
            SplittableRandom random = new SplittableRandom();
            while (true) {
                rate.acquire();
                long began = System.nanoTime();
                Map.Entry<Integer, Queue<Double>> window = millis.higherEntry((int) ((began - start) / 1_000_000_000));
                if (window == null) {
                    return;
                }
                int rank = ShipmentDocuments.zipf(random, generated.count());
                visit(
                        random.nextBoolean()
                                ? generated.count() - 1 - rank
                                : new SplittableRandom(rank).nextInt(generated.count()));
                window.getValue().add((System.nanoTime() - began) / 1e6);
            }
        });
        return millis.entrySet().stream()
                .map(window -> "to %d s %.2f/%.1f"
                        .formatted(
                                window.getKey(),
                                Quantiles.median().compute(window.getValue()),
                                Quantiles.percentiles().index(99).compute(window.getValue())))
                .collect(Collectors.joining(", "));
    }

    private void visit(int number) {
        BsonDocument found = shipments().find(Filters.eq(generated.id(number))).first();
        if (found != null) {
            shipments().find(Filters.eq("tracking", found.get("tracking"))).first();
        }
    }

    private MongoCollection<BsonDocument> shipments() {
        return member.client().getDatabase(Tollmere.DATABASE).getCollection(Tollmere.SHIPMENTS, BsonDocument.class);
    }

    private static List<Integer> numbers(int count) {
        return IntStream.range(0, count).boxed().toList();
    }
}
