package cutline.restore.fence;

import cutline.bson.Fields;
import cutline.past.Name;
import java.util.Collection;
import java.util.UUID;
import org.bson.BsonDocument;

/** The entries that a {@link CommandFence} sends, in the oplog's form. Each is safe to repeat. */
public final class FencedEdit {
    private FencedEdit() {}

    /** It replaces a document with the same id. */
    public static BsonDocument insert(Name table, BsonDocument document) {
        return Fields.of("op", "i", "ns", table, "o", document);
    }

    public static BsonDocument replace(Name table, BsonDocument document) {
        return Fields.of("op", "u", "ns", table, "o2", idOf(document), "o", document);
    }

    /** Changes only the top-level fields named. */
    public static BsonDocument update(Name table, BsonDocument document, BsonDocument set, Collection<String> unset) {
        BsonDocument removed = new BsonDocument();
        unset.forEach(field -> removed.putAll(Fields.of(field, false)));
        BsonDocument diff = Fields.of("d", removed, "u", set);
        diff.values().removeIf(section -> section.asDocument().isEmpty());
        return Fields.of("op", "u", "ns", table, "o2", idOf(document), "o", Fields.of("$v", 2, "diff", diff));
    }

    public static BsonDocument delete(Name table, BsonDocument document) {
        return Fields.of("op", "d", "ns", table, "o", idOf(document));
    }

    /** {@code verb} on the collection with {@code uuid}. A time series is named by its buckets here. */
    public static BsonDocument command(String verb, Name collection, UUID uuid, BsonDocument fields) {
        BsonDocument command = Fields.of(verb, collection.collection());
        command.putAll(fields);
        return Fields.of("op", "c", "ns", new Name(collection.db(), "$cmd"), "ui", uuid, "o", command);
    }

    private static BsonDocument idOf(BsonDocument document) {
        return new BsonDocument("_id", document.get("_id"));
    }
}
