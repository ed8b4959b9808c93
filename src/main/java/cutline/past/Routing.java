package cutline.past;

import com.google.common.base.Suppliers;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import cutline.bson.Fields;
import cutline.bson.RawDocument;
import cutline.past.CollectionAt.Zone;
import cutline.run.Cursor;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Supplier;
import org.bson.BsonArray;
import org.bson.BsonDocument;

/** What the config group said at one time. Each table is read when first needed. A plain replica set's are empty. */
final class Routing {
    static final String COLLECTIONS = "config.collections";
    static final String CHUNKS = "config.chunks";
    static final String ZONES = "config.tags";

    private final Tables config;
    private final Supplier<Map<String, BsonDocument>> databases = Suppliers.memoize(() -> byId("config.databases"));
    private final Supplier<Map<String, BsonDocument>> collections = Suppliers.memoize(() -> byId(COLLECTIONS));
    private final Supplier<Map<String, BsonDocument>> shards = Suppliers.memoize(() -> byId("config.shards"));
    private final Supplier<Map<UUID, ChunkTable>> chunks = Suppliers.memoize(this::readChunks);
    private final Supplier<ListMultimap<String, BsonDocument>> zones = Suppliers.memoize(this::readZones);

    interface Tables {
        Cursor<RawDocument> read(String table);
    }

    Routing(Tables config) {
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

    boolean lists(BsonDocument collection) {
        BsonDocument listed = collections().get(id(collection));
        return listed != null && uuid(listed).equals(uuid(collection));
    }

    ChunkTable chunks(BsonDocument collection) {
        ChunkTable table = chunks.get().get(uuid(collection));
        if (table == null) {
            throw new CatalogConflict(
                    "config.chunks does not cover " + id(collection) + " at that time; try another time");
        }
        return table;
    }

    List<Zone> zones(BsonDocument collection) {
        return zones.get().get(id(collection)).stream()
                .map(tag -> new Zone(
                        tag.getDocument("min"),
                        tag.getDocument("max"),
                        tag.getString("tag").getValue()))
                .toList();
    }

    /** The names that have zone ranges and no shard key. */
    List<String> zonedAheadOfSharding() {
        return zones.get().keySet().stream()
                .filter(namespace -> Optional.ofNullable(collections().get(namespace))
                        .map(tracked -> Fields.flag(tracked, "unsplittable", false))
                        .orElse(true))
                .sorted()
                .toList();
    }

    static UUID uuid(BsonDocument collection) {
        return collection.getBinary("uuid").asUuid();
    }

    private static String id(BsonDocument document) {
        return document.getString("_id").getValue();
    }

    private Map<String, BsonDocument> byId(String table) {
        Map<String, BsonDocument> documents = new TreeMap<>();
        decoded(table).forEach(document -> documents.put(id(document), document));
        return documents;
    }

    private List<BsonDocument> decoded(String table) {
        return config.read(table).map(RawDocument::decode).toList();
    }

    private Map<UUID, ChunkTable> readChunks() {
        Map<UUID, ChunkTable.Builder> builders = new HashMap<>();
        try (Cursor<RawDocument> stored = config.read(CHUNKS)) {
            stored.forEachRemaining(chunk -> {
                builders.computeIfAbsent(chunk.require("uuid").uuid(), _ -> new ChunkTable.Builder())
                        .add(chunk);
            });
        }
        Map<UUID, ChunkTable> tables = new HashMap<>();
        builders.forEach((uuid, builder) -> builder.build().ifPresent(table -> tables.put(uuid, table)));
        return tables;
    }

    private ListMultimap<String, BsonDocument> readZones() {
        return Multimaps.index(decoded(ZONES), tag -> tag.getString("ns").getValue());
    }
}
