package cutline.undo.write;

import java.util.List;
import org.bson.BsonDocument;
import org.jspecify.annotations.Nullable;

/**
 * A document that an undo left as it was, in whole or in part, or found too late that it should have.
 *
 * @param id {@code {_id: value}}
 * @param fields the dotted paths that were left; none means the whole document
 * @param collection null until it is listed, and in the lists of earlier releases
 */
public record Conflict(
        BsonDocument id,
        List<String> fields,
        String reason,
        @Nullable String collection) {
    public static final String REINSERTED_BESIDE_TWIN = "a client gave its _id to another shard at the same moment";

    /** Only in the lists of earlier releases, which did not leave these fields. */
    public static final String OVERWRITTEN = "changed and changed back while the undo ran";

    public Conflict(BsonDocument id, List<String> fields, String reason) {
        this(id, fields, reason, null);
    }

    public Conflict in(@Nullable String namespace) {
        return new Conflict(id, fields, reason, namespace);
    }

    /** Without the id. */
    public String describe() {
        String verb = switch (reason) {
            case OVERWRITTEN -> "overwrote";
            case REINSERTED_BESIDE_TWIN -> "reinserted";
            default -> "kept";
        };
        return (fields.isEmpty() ? verb : verb + " " + String.join(", ", fields)) + ": " + reason;
    }
}
