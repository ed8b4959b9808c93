package cutline.standby.promotion;

import cutline.bson.Fields;
import cutline.fold.CatalogEntry;
import cutline.fold.Definitions;
import java.util.Optional;
import org.bson.BsonDocument;
import org.bson.BsonMaxKey;
import org.bson.BsonMinKey;
import org.jspecify.annotations.Nullable;

/** An index by which one shard's own server finds the documents of a range, whoever owns that. */
public record ShardKeyIndex(CatalogEntry collection, BsonDocument spec) {
    public static Optional<ShardKeyIndex> of(CatalogEntry collection, BsonDocument shardKey) {
        return collection.indexes().stream()
                .filter(spec -> servesKey(spec, shardKey))
                .findFirst()
                .map(spec -> new ShardKeyIndex(collection, spec));
    }

    /** The command that reads from {@code min} up to {@code max}, or to the end if that is null. */
    public BsonDocument find(BsonDocument min, @Nullable BsonDocument max) {
        BsonDocument find = Fields.of("find", collection.name(), "collectionUUID", collection.uuid());
        find.putAll(Fields.of("hint", CatalogEntry.indexName(spec), "min", bound(min, spec)));
        find.put("collation", Fields.of("locale", "simple"));
        return max == null ? find : find.append("max", bound(max, spec));
    }

    /** Whether the index has every document, in the order of the shard key. */
    private static boolean servesKey(BsonDocument spec, BsonDocument key) {
        BsonDocument start = new BsonDocument();
        spec.getDocument("key").entrySet().stream()
                .limit(key.size())
                .forEach(field -> start.put(field.getKey(), field.getValue()));
        return Definitions.sameValue(start, key)
                && spec.getDocument("key").entrySet().stream()
                        .skip(key.size())
                        .allMatch(field ->
                                field.getValue().isNumber() && !field.getKey().endsWith("$**"))
                && !Fields.flag(spec, "sparse", false)
                && !Fields.flag(spec, "hidden", false)
                && !spec.containsKey("partialFilterExpression")
                && !spec.containsKey("collation");
    }

    private static BsonDocument bound(BsonDocument ofRange, BsonDocument index) {
        BsonDocument bound = new BsonDocument();
        index.getDocument("key")
                .forEach((field, order) -> bound.put(
                        field,
                        ofRange.get(
                                field,
                                order.isNumber() && order.asNumber().doubleValue() < 0
                                        ? new BsonMaxKey()
                                        : new BsonMinKey())));
        return bound;
    }
}
