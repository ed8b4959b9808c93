package cutline.index;

import cutline.base.Failure;
import cutline.bson.Field;
import cutline.bson.RawDocument;
import org.bson.BsonDocument;

/** Only the server can be trusted with this index or this value. The message says why, to an operator. */
public final class NotWritable extends Failure {
    private static final int LONGEST_ID_SHOWN = 200;

    NotWritable(String reason) {
        super(reason);
    }

    String reason() {
        return String.valueOf(getMessage());
    }

    /** For a reason that names something which {@code document} has. */
    String reasonIn(RawDocument document) {
        Field id = document.find("_id");
        String which = id == null || id.end() - id.valueStart() > LONGEST_ID_SHOWN
                ? "a document"
                : "the document " + new BsonDocument("_id", document.decode().get("_id")).toJson();
        return which + " has " + reason();
    }
}
