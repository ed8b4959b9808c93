package cutline.undo;

import cutline.archive.Span;
import cutline.base.ClusterTime;
import cutline.diff.Write;
import cutline.past.Name;
import cutline.undo.merge.FieldSelection;
import cutline.undo.merge.Reversal;
import cutline.undo.write.Pace;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.jspecify.annotations.Nullable;

/**
 * What the operator asked to have taken back: the writes after {@code since}, through {@code until}.
 *
 * @param untilGiven whether the operator named a fixed end, and not one that moves on, as 'now' does. Null if unknown
 * @param where chooses the documents that match at either end. Both filters are {@link CarriedFilter carried}
 * @param bad chooses, for each document, only the write after which it first matches
 * @param reverses an earlier undo, to choose only its writes
 * @param routers hints for finding a {@code mongos}
 * @param deletes whether it only puts back deleted documents. Null in a row from an earlier release
 * @param further see {@link #others}. Null for none, as in a row from an earlier release
 */
public record UndoRequest(
        String namespace,
        ClusterTime since,
        ClusterTime until,
        @Nullable Boolean untilGiven,
        @Nullable BsonDocument where,
        @Nullable BsonDocument bad,
        List<String> fields,
        List<String> counters,
        @Nullable String reverses,
        Pace pace,
        List<String> routers,
        @Nullable Boolean deletes,
        @Nullable List<String> further) {
    public UndoRequest(
            String namespace,
            ClusterTime since,
            ClusterTime until,
            @Nullable Boolean untilGiven,
            @Nullable BsonDocument where,
            @Nullable BsonDocument bad,
            List<String> fields,
            List<String> counters,
            @Nullable String reverses,
            Pace pace,
            List<String> routers) {
        this(
                namespace,
                since,
                until,
                untilGiven,
                where,
                bad,
                fields,
                counters,
                reverses,
                pace,
                routers,
                false,
                List.of());
    }

    public UndoRequest {
        further = further == null || further.isEmpty() ? null : further;
        where = where == null ? null : CarriedFilter.pack(where);
        bad = bad == null ? null : CarriedFilter.pack(bad);
    }

    /** The collections that are undone by the same rules. */
    public List<String> others() {
        return Objects.requireNonNullElse(further, List.of());
    }

    public Name name() {
        return Name.parse(namespace);
    }

    public List<String> namespaces() {
        return Stream.concat(Stream.of(namespace), others().stream()).toList();
    }

    /** The same for other collections, of which there must be at least one. */
    public UndoRequest of(List<String> namespaces) {
        return new UndoRequest(
                namespaces.getFirst(),
                since,
                until,
                untilGiven,
                where,
                bad,
                fields,
                counters,
                reverses,
                pace,
                routers,
                deletes,
                namespaces.subList(1, namespaces.size()));
    }

    /** A filter can name a person, so in the control rows they are sealed. */
    public UndoRequest withEachFilter(UnaryOperator<BsonDocument> change) {
        return new UndoRequest(
                namespace,
                since,
                until,
                untilGiven,
                where == null ? null : change.apply(where),
                bad == null ? null : change.apply(bad),
                fields,
                counters,
                reverses,
                pace,
                routers,
                deletes,
                further);
    }

    public boolean onlyDeletes() {
        return Boolean.TRUE.equals(deletes);
    }

    /** Whether it needs more than whole buckets of a time series. */
    boolean looksInsideDocuments() {
        return bad != null || !fields.isEmpty() || !counters.isEmpty();
    }

    /** Whether it takes back good writes too, if the span holds any. */
    public boolean takesWholeSpan() {
        return bad == null && reverses == null && !onlyDeletes();
    }

    /** The options that choose exactly this span again. */
    public String spanOptions() {
        return reverses == null ? "--since " + since + " --until " + until : "--reverse " + reverses;
    }

    FieldSelection selection() {
        // A reversal's counters are those of the undo that it takes back. The operator did not name them.
        return reverses == null ? FieldSelection.of(fields, counters) : FieldSelection.only(fields, counters);
    }

    /** False for a write that left the chosen fields alone. It does not use up the one write that {@code bad} chooses. */
    boolean canTakeBack(Write write) {
        return fields.isEmpty() || !new Reversal(write.before(), write.after(), selection()).isEmpty();
    }

    UndoRequest endingAt(ClusterTime end) {
        return new UndoRequest(
                namespace,
                since,
                end,
                untilGiven,
                where,
                bad,
                fields,
                counters,
                reverses,
                pace,
                routers,
                deletes,
                further);
    }

    boolean covers(ClusterTime time) {
        return time.isAfter(since) && !time.isAfter(until);
    }

    boolean overlaps(Span writes) {
        return writes.to().isAfter(since) && !writes.from().isAfter(until);
    }
}
