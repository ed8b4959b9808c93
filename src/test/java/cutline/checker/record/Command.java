package cutline.checker.record;

import com.google.common.base.Ascii;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.bson.BsonDocument;
import org.bson.BsonTimestamp;
import org.bson.BsonValue;
import org.jspecify.annotations.Nullable;

/** One run of {@code cutline ... --json}. {@code printed} is null if standard output was not one JSON object. */
public record Command(
        List<String> arguments,
        Instant started,
        Instant ended,
        int status,
        @Nullable BsonDocument printed,
        String messages) {
    public static final int FAILED = 1;
    public static final int REFUSED = 3;
    public static final int NO_DOCUMENT = 4;
    /** The checker stopped waiting for it. */
    public static final int KILLED = -1;

    private static final int MOST_CHARS = 1_200;

    public String verb() {
        return arguments.getFirst();
    }

    public boolean succeeded() {
        return status == 0;
    }

    public BsonDocument json() {
        return printed == null ? new BsonDocument() : printed;
    }

    /** Empty if the field is absent or null. */
    public String text(String field) {
        return text(json(), field);
    }

    public boolean says(String state) {
        return text("state").equals(state);
    }

    public Optional<BsonDocument> part(String field) {
        return Optional.ofNullable(json().get(field))
                .filter(BsonValue::isDocument)
                .map(BsonValue::asDocument);
    }

    public List<BsonDocument> rows(String field) {
        return rows(json(), field);
    }

    /** Whether one span of a {@code list} holds both times. */
    public boolean listsRestorable(BsonTimestamp from, BsonTimestamp to) {
        return rows("restorable").stream()
                .anyMatch(span -> !Times.isBefore(from, Times.parse(text(span, "from")))
                        && !Times.isBefore(Times.parse(text(span, "to")), to));
    }

    public boolean listsRestorable(BsonTimestamp time) {
        return listsRestorable(time, time);
    }

    public static String text(BsonDocument json, String field) {
        return json.isString(field) ? json.getString(field).getValue() : "";
    }

    public static List<BsonDocument> rows(BsonDocument json, String field) {
        return json.isArray(field)
                ? json.getArray(field).stream().map(BsonValue::asDocument).toList()
                : List.of();
    }

    @Override
    public String toString() {
        return "'cutline %s' (%s to %s) exited %d with %s %s"
                .formatted(
                        String.join(" ", arguments),
                        started,
                        ended,
                        status,
                        Ascii.truncate(json().toJson(), MOST_CHARS, "..."),
                        succeeded() ? "" : Ascii.truncate(messages, MOST_CHARS, "..."));
    }
}
