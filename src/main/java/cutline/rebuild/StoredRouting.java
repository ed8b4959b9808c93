package cutline.rebuild;

import com.google.common.collect.Maps;
import cutline.bson.Fields;
import cutline.past.ChunkTable;
import cutline.past.CollectionAt;
import cutline.past.GroupAt;
import cutline.past.Name;
import cutline.past.StoredGroups;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import org.bson.BsonDocument;
import org.bson.BsonValue;

/**
 * The config group's routing tables at one time.
 *
 * @param databases the documents of {@code config.databases}, by name
 * @param collections those that {@code config.collections} lists, by UUID
 */
public record StoredRouting(Map<String, BsonDocument> databases, Map<UUID, CollectionAt.Sharding> collections) {
    static final String CHUNKS = "config.chunks";

    public static StoredRouting of(GroupAt config) {
        Map<UUID, ChunkTable.Builder> chunks = new HashMap<>();
        StoredGroups.scan(
                config,
                CHUNKS,
                chunk -> chunks.computeIfAbsent(chunk.require("uuid").uuid(), _ -> new ChunkTable.Builder())
                        .add(chunk));

        Map<UUID, CollectionAt.Sharding> collections = new HashMap<>();
        for (BsonDocument listed : StoredGroups.table(config, "config.collections")) {
            UUID uuid = listed.getBinary("uuid").asUuid();
            // One without its chunks is in the middle of a drop.
            Optional.ofNullable(chunks.get(uuid))
                    .flatMap(ChunkTable.Builder::build)
                    .ifPresent(table -> collections.put(uuid, new CollectionAt.Sharding(listed, table, List.of())));
        }
        return new StoredRouting(
                Maps.uniqueIndex(StoredGroups.table(config, "config.databases"), each -> Fields.text(each, "_id")),
                collections);
    }

    public static Name nameOf(CollectionAt.Sharding collection) {
        return Name.parse(Fields.text(collection.config(), "_id"));
    }

    Optional<String> primaryShard(String db) {
        return Optional.ofNullable(databases.get(db)).map(database -> Fields.text(database, "primary"));
    }

    /** It outlasts {@code movePrimary}, and not a drop. */
    Optional<BsonValue> identityOf(String db) {
        return Optional.ofNullable(databases.get(db))
                .map(database -> database.getDocument("version").get("uuid"));
    }
}
