package cutline.restore;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import com.mongodb.MongoCommandException;
import com.mongodb.MongoException;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.Updates;
import cutline.kit.Lab;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import java.time.Duration;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.conversions.Bson;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Clients write and ranges move all the while: across the time restored, the survey and the block. */
final class RewindMovingIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static final int SHARDS = 3;
    private static final int RANGES = 6;
    private static final int RANGE_KEYS = 500;
    private static final int KEYS = RANGES * RANGE_KEYS;
    private static final int REWINDS = 5;
    private static final int MOVES_BETWEEN = 3;
    private static final int WRITES_BLOCKED = 371;

    private final AtomicInteger moves = new AtomicInteger();
    private final AtomicBoolean over = new AtomicBoolean();

    @Test
    void everyRewindIsExact() {
        Rewinding shop = Rewinding.in(
                Rewinding.backedUp(LAB.sandbox(ClusterSpec.sharded(SHARDS).members(1))), "shop");
        shop.admin("{balancerStop: 1}");
        shop.shardByK("orders");
        shop.insert("orders", KEYS, i -> "{_id: %d, k: %d}".formatted(i, i));
        UUID uuid = shop.uuid("orders");
        try (ExecutorService clients = Executors.newCachedThreadPool()) {
            clients.execute(() -> keepMoving(shop, new Random(0)));
            try {
                for (int seed = 1; seed <= REWINDS; seed++) {
                    Random random = new Random(seed);
                    CompletableFuture<Void> writer =
                            CompletableFuture.runAsync(() -> writeUntilBlocked(shop, random), clients);
                    awaitMoves();
                    Snapshot good = shop.remember();
                    awaitMoves();

                    Cli.Result rewind = shop.start(good).await().succeeded();

                    writer.join();
                    assertThat(shop.restoring().judge().compare(good))
                            .as(rewind.out())
                            .isEmpty();
                }
            } finally {
                over.set(true);
            }
        }
        assertThat(shop.uuid("orders")).isEqualTo(uuid);
    }

    private void awaitMoves() {
        int enough = moves.get() + MOVES_BETWEEN;
        Await.until("ranges to move", () -> moves.get() >= enough);
    }

    private void keepMoving(Rewinding shop, Random random) {
        while (!over.get()) {
            int from = random.nextInt(RANGES) * RANGE_KEYS;
            try {
                shop.move("orders", from, from + RANGE_KEYS, random.nextInt(SHARDS), true);
                moves.incrementAndGet();
            } catch (MongoCommandException stoppedByTheRewind) {
                Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(50));
            }
        }
    }

    private void writeUntilBlocked(Rewinding shop, Random random) {
        MongoCollection<BsonDocument> orders = shop.collection("orders");
        while (!over.get()) {
            Bson some = Filters.eq("k", random.nextInt(KEYS));
            try {
                switch (random.nextInt(4)) {
                    case 0 -> orders.deleteOne(some);
                    case 1 -> orders.updateOne(some, Updates.inc("n", 1));
                    case 2 -> orders.updateOne(some, Updates.set("k", random.nextInt(KEYS)));
                    default -> orders.insertOne(new BsonDocument("k", new BsonInt32(random.nextInt(KEYS))));
                }
            } catch (MongoException e) {
                if (e.getCode() == WRITES_BLOCKED) {
                    return;
                }
            }
        }
    }
}
