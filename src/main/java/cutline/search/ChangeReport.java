package cutline.search;

import cutline.archive.Span;
import cutline.diff.SchemaChanges;
import cutline.oplog.WriteSummary.Tally;
import java.util.List;
import java.util.Map;

/**
 * What a {@link ChangeSearch} found.
 *
 * @param span from the first stored time that was asked for, which is excluded, through the last
 * @param collections those that have a matching write, the busiest first
 * @param unknown times that were asked for, and whose writes are not counted
 * @param leftOut the collections that could not be searched, each with the rest of a sentence that says why
 */
public record ChangeReport(
        Span span,
        TimeAxis axis,
        List<Map.Entry<String, Activity>> collections,
        List<SchemaChanges.Change> schemaChanges,
        List<Span> unknown,
        Map<String, String> leftOut) {
    public Tally writes() {
        return collections.stream().map(each -> each.getValue().total()).reduce(Tally.NONE, Tally::plus);
    }

    /** The writes, and what was done to collections that already existed. */
    public Tally changes() {
        return schemaChanges.stream()
                .filter(change -> change.kind() != SchemaChanges.Kind.CREATED)
                .map(change -> Tally.of(change.time()))
                .reduce(writes(), Tally::plus);
    }

    public long count(Activity.Kind kind) {
        return collections.stream()
                .mapToLong(each -> each.getValue().count(kind))
                .sum();
    }
}
