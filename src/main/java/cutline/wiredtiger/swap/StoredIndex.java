package cutline.wiredtiger.swap;

import cutline.bson.Fields;
import org.bson.BsonDocument;

/**
 * An index as a member's catalog has it.
 *
 * @param ready false while it is being built
 * @param multikeyPaths empty for an index that keeps none, such as a hashed one
 */
public record StoredIndex(String name, BsonDocument spec, boolean ready, boolean multikey, BsonDocument multikeyPaths) {
    static StoredIndex of(BsonDocument entry) {
        BsonDocument spec = entry.getDocument("spec");
        return new StoredIndex(
                Fields.text(spec, "name"),
                spec,
                Fields.flag(entry, "ready", false),
                Fields.flag(entry, "multikey", false),
                entry.getDocument("multikeyPaths", new BsonDocument()));
    }
}
