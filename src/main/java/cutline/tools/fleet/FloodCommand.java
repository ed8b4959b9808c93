package cutline.tools.fleet;

import com.google.common.util.concurrent.RateLimiter;
import com.google.common.util.concurrent.Uninterruptibles;
import com.mongodb.MongoException;
import com.mongodb.WriteConcern;
import com.mongodb.bulk.BulkWriteResult;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.BulkWriteOptions;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.UpdateOneModel;
import com.mongodb.client.model.Updates;
import com.mongodb.client.model.WriteModel;
import cutline.base.Parallel;
import cutline.cli.ClusterOption;
import cutline.cli.input.Converters;
import cutline.cli.output.Json;
import cutline.cli.output.Output;
import cutline.lab.load.Shape;
import cutline.lab.load.Tollmere;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Each shard has writers of its own, so that one which lags does not quiet the rest. */
@Command(
        name = "flood",
        description = "Updates the shipments of the reference data in batches, at a rate for each shard.")
final class FloodCommand implements Runnable {
    private static final Duration PAUSE_AFTER_ERROR = Duration.ofMillis(100);

    @Mixin
    Output output;

    @Mixin
    ClusterOption cluster;

    @Option(names = "--size", required = true, converter = Converters.Size.class, description = "As it was seeded.")
    long bytes;

    @Option(names = "--rate", paramLabel = "N", description = "Writes a second on each shard. Default: 3750.")
    int rate = 3750;

    @Option(
            names = "--hot-rate",
            paramLabel = "N",
            description = "For the first shard. The Kth gets a Kth of the excess.")
    int hotRate;

    @Option(names = "--batch", paramLabel = "N", description = "Writes to a request. Default: 100.")
    int batch = 100;

    @Option(names = "--for", paramLabel = "DURATION", description = "Default: 30s.")
    Duration duration = Duration.ofSeconds(30);

    @Option(names = "--writers", paramLabel = "N", description = "Threads for each shard. Default: 4.")
    int writers = 4;

    @Option(names = "--inserts", description = "Insert small documents into a collection of their own instead.")
    boolean inserts;

    private final LongAdder errors = new LongAdder();

    @Override
    public void run() {
        try (MongoClient client = MongoClients.create(cluster.uri())) {
            List<String> names = client.getDatabase("config")
                    .getCollection("shards")
                    .distinct("_id", String.class)
                    .into(new ArrayList<>());
            int shards = names.size();
            if (inserts) {
                Pings.layOut(client, names);
            }
            MongoCollection<BsonDocument> collection = client.getDatabase(Tollmere.DATABASE)
                    .getCollection(inserts ? Pings.COLLECTION : Tollmere.SHIPMENTS, BsonDocument.class)
                    .withWriteConcern(WriteConcern.MAJORITY);
            long began = System.nanoTime();
            List<Long> writes = Parallel.map(
                    shards,
                    IntStream.range(0, shards).boxed().toList(),
                    shard -> flood(collection, shard, writesFor(shard, shards)));
            print(writes, (System.nanoTime() - began) / 1e9);
        }
    }

    private Supplier<WriteModel<BsonDocument>> writesFor(int shard, int shards) {
        if (inserts) {
            Pings pings = new Pings();
            return () -> pings.insert(shard);
        }
        Tollmere data = Shape.REFERENCE.data(1, bytes);
        long first = (long) data.shipments() * shard / shards;
        long end = (long) data.shipments() * (shard + 1) / shards;
        return () -> update(data, ThreadLocalRandom.current().nextLong(first, end));
    }

    private long flood(MongoCollection<BsonDocument> collection, int shard, Supplier<WriteModel<BsonDocument>> next) {
        RateLimiter pace = RateLimiter.create(rate + Math.max(0, hotRate - rate) / (shard + 1.0));
        long deadline = System.nanoTime() + duration.toNanos();
        LongAdder writes = new LongAdder();
        Parallel.forEach(writers, IntStream.range(0, writers).boxed().toList(), _ -> {
            while (pace.tryAcquire(batch, Duration.ofNanos(deadline - System.nanoTime()))
                    && System.nanoTime() - deadline < 0) {
                writes.add(write(collection, Stream.generate(next).limit(batch).toList()));
            }
        });
        return writes.sum();
    }

    private static UpdateOneModel<BsonDocument> update(Tollmere data, long number) {
        return new UpdateOneModel<>(
                Filters.eq(data.shipmentId(number)),
                Updates.combine(Updates.inc("revision", 1), Updates.currentDate("seenAt")));
    }

    private int write(MongoCollection<BsonDocument> collection, List<WriteModel<BsonDocument>> writes) {
        try {
            BulkWriteResult result = collection.bulkWrite(writes, new BulkWriteOptions().ordered(false));
            return result.getModifiedCount() + result.getInsertedCount();
        } catch (MongoException e) {
            errors.increment();
            Uninterruptibles.sleepUninterruptibly(PAUSE_AFTER_ERROR);
            return 0;
        }
    }

    private void print(List<Long> writes, double seconds) {
        List<Long> rates = writes.stream()
                .map(count -> Math.round(count / seconds))
                .sorted()
                .toList();
        long total = rates.stream().mapToLong(Long::longValue).sum();
        output.result(
                Json.object("writesPerSecond", total, "perShard", rates, "errors", errors.sum()),
                "%,d writes/s, from %,d to %,d on a shard; %d errors"
                        .formatted(total, rates.getFirst(), rates.getLast(), errors.sum()));
    }
}
