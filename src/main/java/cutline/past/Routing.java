package cutline.past;

import com.google.common.base.Suppliers;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import cutline.base.Lossless;
import cutline.bson.ShardKey;
import cutline.past.CollectionAt.Chunk;
import cutline.past.CollectionAt.Zone;
import cutline.run.Cursor;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Supplier;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.BsonType;
import org.bson.BsonValue;
import org.bson.RawBsonDocument;

/** What the config group said at one time. Each table is read when first needed. A plain replica set's are empty. */
final class Routing {
    private final GroupCatalog config;
    private final Supplier<Map<String, BsonDocument>> databases = Suppliers.memoize(() -> byId("config.databases"));
    private final Supplier<Map<String, BsonDocument>> collections = Suppliers.memoize(() -> byId("config.collections"));
    private final Supplier<Map<String, BsonDocument>> shards = Suppliers.memoize(() -> byId("config.shards"));
    private final Supplier<Map<UUID, List<Chunk>>> chunks = Suppliers.memoize(this::readChunks);
    private final Supplier<ListMultimap<String, BsonDocument>> zones = Suppliers.memoize(this::readZones);

    Routing(GroupCatalog config) {
        this.config = config;
    }

    /** Each reads one table, if that has not been read yet. */
    List<Supplier<?>> readings() {
        return List.of(shards, databases, collections, chunks, zones);
    }

    List<ShardAt> shards() {
        return shards.get().entrySet().stream()
                .map(shard -> new ShardAt(
                        shard.getKey(),
                        shard.getValue().getArray("tags", new BsonArray()).stream()
                                .map(zone -> zone.asString().getValue())
                                .toList()))
                .toList();
    }

    /** The documents of {@code config.databases}, by name. */
    Map<String, BsonDocument> databases() {
        return databases.get();
    }

    /** The documents of {@code config.collections}, by namespace. */
    Map<String, BsonDocument> collections() {
        return collections.get();
    }

    /** In order. Fails unless they cover every key once, as a hole would lose documents in silence. */
    List<Chunk> chunks(BsonDocument collection) {
        ShardKey key = ShardKey.of(collection.getDocument("key"));
        TreeMap<byte[], Chunk> sorted = new TreeMap<>(Arrays::compareUnsigned);
        chunks.get().getOrDefault(uuid(collection), List.of()).forEach(c -> sorted.put(key.ofBound(c.min()), c));
        boolean whole = !sorted.isEmpty()
                && isAll(sorted.firstEntry().getValue().min(), BsonType.MIN_KEY)
                && isAll(sorted.lastEntry().getValue().max(), BsonType.MAX_KEY)
                && sorted.entrySet().stream()
                        .allMatch(chunk -> Optional.ofNullable(sorted.higherKey(chunk.getKey()))
                                .map(next -> Arrays.equals(
                                        next, key.ofBound(chunk.getValue().max())))
                                .orElse(true));
        if (!whole) {
            throw new CatalogConflict(
                    "config.chunks does not cover " + id(collection) + " at that time; try another time");
        }
        return List.copyOf(sorted.values());
    }

    List<Zone> zones(BsonDocument collection) {
        return zones.get().get(id(collection)).stream()
                .map(tag -> new Zone(
                        tag.getDocument("min"),
                        tag.getDocument("max"),
                        tag.getString("tag").getValue()))
                .toList();
    }

    static UUID uuid(BsonDocument chunkOrCollection) {
        return chunkOrCollection.getBinary("uuid").asUuid();
    }

    private static boolean isAll(BsonDocument bound, BsonType type) {
        return bound.values().stream().map(BsonValue::getBsonType).allMatch(type::equals);
    }

    private static String id(BsonDocument document) {
        return document.getString("_id").getValue();
    }

    private Map<String, BsonDocument> byId(String table) {
        Map<String, BsonDocument> documents = new TreeMap<>();
        config.scan(table).toList().forEach(document -> documents.put(id(document), document));
        return documents;
    }

    private Map<UUID, List<Chunk>> readChunks() {
        Map<UUID, List<Chunk>> all = new HashMap<>();
        try (Cursor<BsonDocument> stored = config.scan("config.chunks")) {
            stored.forEachRemaining(chunk -> all.computeIfAbsent(uuid(chunk), _ -> new ArrayList<>())
                    .add(new Chunk(
                            compact(chunk.getDocument("min")),
                            compact(chunk.getDocument("max")),
                            chunk.getString("shard").getValue().intern())));
        }
        return all;
    }

    /** A large cluster has some 300,000 chunks, so their bounds stay encoded, where the driver can read them rightly. */
    private static BsonDocument compact(BsonDocument bound) {
        return Lossless.isPlain(bound) ? new RawBsonDocument(Lossless.encode(bound)) : bound;
    }

    private ListMultimap<String, BsonDocument> readZones() {
        return Multimaps.index(
                config.scan("config.tags").toList(), tag -> tag.getString("ns").getValue());
    }
}
