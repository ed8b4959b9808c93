package cutline.rebuild.config;

import cutline.bson.RawDocument;
import cutline.fold.CatalogEntry;
import cutline.past.GroupAt;
import cutline.past.StoredGroups;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.bson.BsonDocument;
import org.bson.RawBsonDocument;

/** The config group's tables that say where data is. {@code tags} has the zones' ranges. */
record RoutingTables(List<BsonDocument> databases, List<CollectionRouting> collections, List<BsonDocument> tags) {
    private static final String DATABASES = "config.databases";
    private static final String COLLECTIONS = "config.collections";
    private static final String CHUNKS = "config.chunks";
    private static final String TAGS = "config.tags";
    static final List<String> NAMES = List.of(DATABASES, COLLECTIONS, CHUNKS, TAGS);

    static RoutingTables in(GroupAt config) {
        Map<UUID, List<BsonDocument>> chunks = new HashMap<>();
        StoredGroups.scan(
                config,
                CHUNKS,
                chunk -> chunks.computeIfAbsent(chunk.require("uuid").uuid(), _ -> new ArrayList<>())
                        .add(new RawBsonDocument(chunk.copy())));
        return new RoutingTables(
                StoredGroups.table(config, DATABASES),
                StoredGroups.table(config, COLLECTIONS).stream()
                        .map(entry -> CollectionRouting.of(
                                entry,
                                chunks.getOrDefault(entry.getBinary("uuid").asUuid(), List.of())))
                        .toList(),
                StoredGroups.table(config, TAGS));
    }

    /** Decoded, there may be a gigabyte of them. */
    static BsonDocument compact(BsonDocument chunk) {
        return new RawBsonDocument(RawDocument.of(chunk).copy());
    }

    static boolean includes(CatalogEntry table) {
        return NAMES.contains(table.namespace());
    }

    /** For a table that it {@link #includes}. */
    List<BsonDocument> documentsOf(CatalogEntry table) {
        return switch (table.namespace()) {
            case DATABASES -> databases;
            case COLLECTIONS ->
                collections.stream().map(CollectionRouting::entry).toList();
            case CHUNKS ->
                collections.stream()
                        .flatMap(each -> each.chunks().get().stream())
                        .toList();
            default -> tags;
        };
    }
}
