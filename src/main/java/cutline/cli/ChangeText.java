package cutline.cli;

import com.google.common.base.Ascii;
import cutline.cli.output.Json;
import cutline.inspect.FieldChange;
import cutline.inspect.TypedId;
import java.util.List;
import java.util.stream.Collectors;
import org.bson.BsonDocument;
import org.bson.BsonValue;
import org.jspecify.annotations.Nullable;

/** How {@code history} and {@code diff} show what became of a document. */
final class ChangeText {
    private static final int VALUE_WIDTH = 60;
    private static final int DOCUMENT_WIDTH = 160;

    private ChangeText() {}

    static List<BsonDocument> json(List<FieldChange> changes) {
        return changes.stream().map(ChangeText::json).toList();
    }

    /** A side is left out where the field was absent, since null is a value. */
    private static BsonDocument json(FieldChange change) {
        BsonDocument json = Json.object("path", change.path());
        if (change.before() != null) {
            json.put("before", change.before());
        }
        if (change.after() != null) {
            json.put("after", change.after());
        }
        return json;
    }

    /** One line. It is empty for a delete. */
    static String summary(@Nullable BsonDocument before, @Nullable BsonDocument after, List<FieldChange> changes) {
        if (before == null || after == null) {
            return after == null ? "" : whole(after);
        }
        String fields = changes.stream()
                .map(change -> change.path() + ": " + brief(change.before()) + " -> " + brief(change.after()))
                .collect(Collectors.joining(", "));
        return fields.isEmpty() ? "the order of its fields" : fields;
    }

    static String whole(BsonDocument document) {
        return Ascii.truncate(document.toJson(TypedId.AS_TYPED), DOCUMENT_WIDTH, "...");
    }

    static String brief(@Nullable BsonValue value) {
        return value == null ? "(none)" : Ascii.truncate(TypedId.show(value), VALUE_WIDTH, "...");
    }
}
