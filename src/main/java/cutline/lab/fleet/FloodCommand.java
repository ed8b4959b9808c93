package cutline.lab.fleet;

import com.google.common.util.concurrent.RateLimiter;
import com.google.common.util.concurrent.Uninterruptibles;
import com.mongodb.MongoException;
import com.mongodb.WriteConcern;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.BulkWriteOptions;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.UpdateOneModel;
import com.mongodb.client.model.Updates;
import cutline.base.Parallel;
import cutline.cli.ClusterOption;
import cutline.cli.input.Converters;
import cutline.cli.output.Json;
import cutline.cli.output.Output;
import cutline.lab.bench.Shape;
import cutline.lab.load.Tollmere;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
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
    private static final int WRITERS_PER_SHARD = 4;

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

    private final LongAdder errors = new LongAdder();

    @Override
    public void run() {
        try (MongoClient client = MongoClients.create(cluster.uri())) {
            int shards =
                    (int) client.getDatabase("config").getCollection("shards").countDocuments();
            MongoCollection<BsonDocument> shipments = client.getDatabase(Tollmere.DATABASE)
                    .getCollection(Tollmere.SHIPMENTS, BsonDocument.class)
                    .withWriteConcern(WriteConcern.MAJORITY);
            long began = System.nanoTime();
            List<Long> writes = Parallel.map(
                    shards, IntStream.range(0, shards).boxed().toList(), shard -> flood(shipments, shard, shards));
            print(writes, (System.nanoTime() - began) / 1e9);
        }
    }

    private long flood(MongoCollection<BsonDocument> shipments, int shard, int shards) {
        Tollmere data = Shape.REFERENCE.data(1, bytes);
        long first = (long) data.shipments() * shard / shards;
        long end = (long) data.shipments() * (shard + 1) / shards;
        RateLimiter pace = RateLimiter.create(rate + Math.max(0, hotRate - rate) / (shard + 1.0));
        long deadline = System.nanoTime() + duration.toNanos();
        LongAdder writes = new LongAdder();
        Parallel.forEach(
                WRITERS_PER_SHARD, IntStream.range(0, WRITERS_PER_SHARD).boxed().toList(), _ -> {
                    Random random = ThreadLocalRandom.current();
                    while (pace.tryAcquire(batch, Duration.ofNanos(deadline - System.nanoTime()))
                            && System.nanoTime() - deadline < 0) {
                        writes.add(write(
                                shipments,
                                random.longs(batch, first, end)
                                        .mapToObj(number -> update(data, number))
                                        .toList()));
                    }
                });
        return writes.sum();
    }

    private static UpdateOneModel<BsonDocument> update(Tollmere data, long number) {
        return new UpdateOneModel<>(
                Filters.eq(data.shipmentId(number)),
                Updates.combine(Updates.inc("revision", 1), Updates.currentDate("seenAt")));
    }

    private int write(MongoCollection<BsonDocument> shipments, List<UpdateOneModel<BsonDocument>> updates) {
        try {
            return shipments
                    .bulkWrite(updates, new BulkWriteOptions().ordered(false))
                    .getModifiedCount();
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
