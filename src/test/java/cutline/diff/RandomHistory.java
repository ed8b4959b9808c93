package cutline.diff;

import static java.util.Objects.requireNonNull;

import com.mongodb.ErrorCategory;
import com.mongodb.MongoWriteException;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.MongoDatabase;
import com.mongodb.client.model.Filters;
import cutline.base.ClusterTime;
import cutline.bson.Fields;
import dev.failsafe.Failsafe;
import dev.failsafe.RetryPolicy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.bson.BsonDocument;
import org.bson.BsonMinKey;
import org.bson.Document;
import org.bson.RawBsonDocument;
import org.jspecify.annotations.Nullable;

/** Seeded writes through a router, one at a time, while ranges move. It notes what a client saw change, and when. */
public final class RandomHistory {
    static final int DEPOTS = 100;

    private final MongoClient client;
    private final MongoCollection<RawBsonDocument> collection;
    private final Random random;
    private final int ids;
    private final List<Seen> seen = new ArrayList<>();

    /** It happened after {@code after}, and by {@code by}. */
    public record Seen(
            int id,
            ClusterTime after,
            ClusterTime by,
            @Nullable RawBsonDocument was,
            @Nullable RawBsonDocument now) {}

    /** Makes {@code db.name}, sharded by depot, with every second id in it. */
    public RandomHistory(MongoClient client, String db, String name, int ids, long seed) {
        this.client = client;
        this.collection = client.getDatabase(db).getCollection(name, RawBsonDocument.class);
        this.random = new Random(seed);
        this.ids = ids;
        admin("{shardCollection: '%s', key: {depot: 1}}".formatted(collection.getNamespace()));
        collection.insertMany(
                IntStream.range(0, ids / 2).mapToObj(id -> fresh(2 * id)).toList());
        move();
    }

    public List<Seen> seen() {
        return seen;
    }

    public void play(int steps, int moves) {
        for (int step = 1; step <= steps; step++) {
            write(random.nextInt(ids));
            if (moves > 0 && step % (steps / moves) == 0) {
                move();
            }
        }
    }

    void refineShardKey() {
        collection.createIndex(Document.parse("{depot: 1, _id: 1}"));
        admin("{refineCollectionShardKey: '%s', key: {depot: 1, _id: 1}}".formatted(collection.getNamespace()));
    }

    private void write(int id) {
        RawBsonDocument was = read(id);
        ClusterTime after = now();
        if (was == null) {
            pastOrphans(fresh(id), collection::insertOne);
        } else {
            change(Fields.of("_id", id, "depot", was.get("depot")));
        }
        RawBsonDocument now = read(id);
        if (!Objects.equals(json(was), json(now))) {
            seen.add(new Seen(id, after, now(), was, now));
        }
    }

    private void change(BsonDocument key) {
        switch (random.nextInt(8)) {
            case 0 -> collection.deleteOne(key);
            case 1 -> pastOrphans(fresh(key.getInt32("_id").getValue()), whole -> collection.replaceOne(key, whole));
            case 2 -> update(key, "{$set: {depot: %d}}", DEPOTS);
            case 3 -> update(key, "{$push: {scans: %d}}", 10);
            case 4 -> update(key, "{$set: {'fee.cents': %d}}", 3);
            case 5 -> update(key, "{$set: {fee: {cents: 1, tax: %d}}}", 3);
            default -> update(key, "{$set: {price: %d}}", 4);
        }
    }

    private void update(BsonDocument key, String change, int bound) {
        pastOrphans(
                BsonDocument.parse(change.formatted(random.nextInt(bound))), drawn -> collection.updateOne(key, drawn));
    }

    /** A shard refuses an id until it has deleted its orphan of it. Nothing is drawn again, so the seed keeps its meaning. */
    private static <T> void pastOrphans(T drawn, Consumer<T> write) {
        Failsafe.with(RetryPolicy.builder()
                        .handleIf(thrown -> thrown instanceof MongoWriteException refused
                                && refused.getError().getCategory() == ErrorCategory.DUPLICATE_KEY)
                        .withDelay(Duration.ofMillis(100))
                        .withMaxRetries(600)
                        .build())
                .run(() -> write.accept(drawn));
    }

    /** Part of a chunk goes to another shard. */
    private void move() {
        int depot = random.nextInt(DEPOTS);
        MongoDatabase config = client.getDatabase("config");
        BsonDocument entry = requireNonNull(config.getCollection("collections", BsonDocument.class)
                .find(Filters.eq(collection.getNamespace().getFullName()))
                .first());
        BsonDocument min = Fields.of("depot", depot);
        if (entry.getDocument("key").size() > 1) {
            min.put("_id", new BsonMinKey());
        }
        List<String> shards =
                config.getCollection("shards").distinct("_id", String.class).into(new ArrayList<>());
        Collections.sort(shards);
        if (shards.size() > 2) {
            Collections.rotate(shards, depot);
        }
        for (String shard : shards) {
            long version = chunkVersion(entry);
            client.getDatabase("admin")
                    .runCommand(Fields.of(
                            "moveRange", collection.getNamespace().getFullName(), "min", min, "toShard", shard));
            if (chunkVersion(entry) != version) {
                return;
            }
        }
    }

    private long chunkVersion(BsonDocument entry) {
        return requireNonNull(client.getDatabase("config")
                        .getCollection("chunks", BsonDocument.class)
                        .find(Filters.eq("uuid", entry.get("uuid")))
                        .sort(Fields.of("lastmod", -1))
                        .first())
                .getTimestamp("lastmod")
                .getTime();
    }

    private RawBsonDocument fresh(int id) {
        return RawBsonDocument.parse("{_id: %d, depot: %d, price: %d, fee: {cents: 1}, scans: []}"
                .formatted(id, random.nextInt(DEPOTS), 1 + random.nextInt(3)));
    }

    private @Nullable RawBsonDocument read(int id) {
        return collection.find(Filters.eq(id)).first();
    }

    /** No earlier than any write that has been acknowledged, and before any later one through this client. */
    public ClusterTime now() {
        return ClusterTime.of(client.getDatabase("admin")
                .runCommand(Fields.of("ping", 1), BsonDocument.class)
                .getDocument("$clusterTime")
                .getTimestamp("clusterTime"));
    }

    private void admin(String command) {
        client.getDatabase("admin").runCommand(BsonDocument.parse(command));
    }

    public static String json(@Nullable BsonDocument document) {
        return document == null ? "none" : document.toJson();
    }
}
