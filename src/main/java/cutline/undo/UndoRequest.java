package cutline.undo;

import cutline.archive.Span;
import cutline.base.ClusterTime;
import cutline.past.Name;
import cutline.undo.merge.FieldSelection;
import cutline.undo.write.Pace;
import java.util.List;
import org.bson.BsonDocument;
import org.jspecify.annotations.Nullable;

/**
 * What the operator asked to have taken back: the writes after {@code since}, through {@code until}.
 *
 * @param where chooses the documents that match at either end
 * @param bad chooses, for each document, only the write after which it first matches
 * @param reverses an earlier undo, to choose only its writes
 * @param routers hints for finding a {@code mongos}
 */
public record UndoRequest(
        String namespace,
        ClusterTime since,
        ClusterTime until,
        @Nullable BsonDocument where,
        @Nullable BsonDocument bad,
        List<String> fields,
        List<String> counters,
        @Nullable String reverses,
        Pace pace,
        List<String> routers) {

    public Name name() {
        return Name.parse(namespace);
    }

    /** Whether it takes back good writes too, if the span holds any. */
    public boolean takesWholeSpan() {
        return bad == null && reverses == null;
    }

    FieldSelection selection() {
        return FieldSelection.of(fields, counters);
    }

    boolean covers(ClusterTime time) {
        return time.isAfter(since) && !time.isAfter(until);
    }

    boolean overlaps(Span writes) {
        return writes.to().isAfter(since) && !writes.from().isAfter(until);
    }
}
