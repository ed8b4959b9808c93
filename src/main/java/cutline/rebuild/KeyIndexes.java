package cutline.rebuild;

import cutline.bson.Fields;
import cutline.fold.CatalogEntry;
import cutline.fold.Definitions;
import cutline.past.CollectionAt;
import cutline.standby.promotion.ShardKeyIndex;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import org.bson.BsonBoolean;
import org.bson.BsonDocument;

/** What a new shard key proves about the indexes of the shards that own its ranges. The server checked it before it took the key. */
record KeyIndexes(CollectionAt.Sharding listed) {
    boolean isServedBy(CatalogEntry entry) {
        if (Definitions.sameValue(listed.key(), Fields.of("_id", 1))) {
            return true;
        }
        return listed.unique()
                ? entry.indexes().stream().anyMatch(spec -> isOnKey(spec) && Fields.flag(spec, "unique", false))
                : ShardKeyIndex.of(entry, listed.key()).isPresent();
    }

    /** It has the key's index, as {@code shardCollection} makes it, and no unique index that the key forbids. */
    CatalogEntry fitted(CatalogEntry entry) {
        List<BsonDocument> indexes = new ArrayList<>(entry.indexes());
        indexes.removeIf(this::isForbidden);
        if (!isServedBy(entry)) {
            String name = listed.key().entrySet().stream()
                    .map(field -> field.getKey() + (field.getValue().isString() ? "_hashed" : "_1"))
                    .collect(Collectors.joining("_"));
            BsonDocument key = Fields.of("v", 2, "key", listed.key(), "name", name);
            if (listed.unique()) {
                key.put("unique", BsonBoolean.TRUE);
            }
            indexes.removeIf(spec -> CatalogEntry.indexName(spec).equals(name)
                    || Definitions.sameIndex(spec, key, "unique", "prepareUnique", "hidden"));
            indexes.add(key);
        }
        return new CatalogEntry(entry.db(), entry.name(), entry.uuid(), entry.options(), indexes);
    }

    private boolean isOnKey(BsonDocument spec) {
        return Definitions.sameValue(spec.getDocument("key"), listed.key())
                && !spec.containsKey("partialFilterExpression");
    }

    private boolean isForbidden(BsonDocument spec) {
        List<String> fields = List.copyOf(spec.getDocument("key").keySet());
        return Fields.flag(spec, "unique", false)
                && !fields.getFirst().equals("_id")
                && Collections.indexOfSubList(fields, List.copyOf(listed.key().keySet())) != 0;
    }
}
