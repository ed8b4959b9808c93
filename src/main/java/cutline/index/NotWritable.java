package cutline.index;

import cutline.base.Failure;

/** Only the server can be trusted with this index or this value. The message says why, to an operator. */
public final class NotWritable extends Failure {
    NotWritable(String reason) {
        super(reason);
    }

    String reason() {
        return String.valueOf(getMessage());
    }

    /** For a reason that names something which a document has. It does not say which, as an id is a value too. */
    String reasonInDocument() {
        return "a document has " + reason();
    }
}
