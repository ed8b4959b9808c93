package cutline.inspect;

import cutline.base.ClusterTime;
import cutline.bson.RawDocument;
import java.util.List;
import org.bson.RawBsonDocument;
import org.jspecify.annotations.Nullable;

/**
 * One step in a document's history. A side is null where it did not exist.
 *
 * @param exact false at the start of a restorable span, where the change happened at some unknown earlier time
 */
public record Revision(
        ClusterTime time,
        boolean exact,
        @Nullable RawBsonDocument before,
        @Nullable RawBsonDocument after) {
    public String kind() {
        if (after == null) {
            return exact ? "deleted" : "gone";
        }
        return !exact ? "found" : before == null ? "inserted" : "updated";
    }

    public List<FieldChange> changes() {
        return before == null || after == null
                ? List.of()
                : FieldChange.between(
                        RawDocument.of(before).decode(), RawDocument.of(after).decode());
    }
}
