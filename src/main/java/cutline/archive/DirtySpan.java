package cutline.archive;

import cutline.base.ClusterTime;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The cluster was in a mixed state at every time strictly between {@code after} and {@code until}, because a restore was
 * changing it. {@code until} is {@link ClusterTime#MAX} while that lasts.
 *
 * @param only the databases and collections outside which the restore wrote no document. Null if it may have written any
 */
public record DirtySpan(
        String operation,
        ClusterTime after,
        ClusterTime until,
        @Nullable List<String> only) {
    /** Of a span that a damaged version of the ledger may have held. The next backup ends it. */
    public static final String UNKNOWN_OPERATION = "unknown";

    /** The commands that serve a time within a span that {@link #isPartialAmong is partial}. */
    public static final String READERS = "'get', 'open', and 'restore' with --id or --as";

    private static final String PARTIAL = "/partial";

    /** Every reader reads the whole ledger, and a pattern can stand for thousands of names. */
    private static final int MOST_NAMES = 200;

    public DirtySpan(String operation, ClusterTime after, ClusterTime until) {
        this(operation, after, until, null);
    }

    /** Each of {@code names} is {@code DB} or {@code DB.COLLECTION}, and none means everything. */
    DirtySpan limitedTo(List<String> names) {
        List<String> few = names.size() <= MOST_NAMES
                ? names
                : names.stream().map(name -> name.split("\\.", 2)[0]).distinct().toList();
        return new DirtySpan(operation, after, until, few.isEmpty() || few.size() > MOST_NAMES ? null : few);
    }

    /** False if all that was written to that collection in this span is its clients'. */
    public boolean mayHaveWritten(String db, String collection) {
        return only == null || only.contains(db) || only.contains(db + "." + collection);
    }

    public boolean contains(ClusterTime time) {
        return time.isAfter(after) && time.isBefore(until);
    }

    /** Itself, unless it is open and began before {@code cleanAt}. */
    public DirtySpan endedAt(ClusterTime cleanAt) {
        return isOpen() && after.isBefore(cleanAt) ? new DirtySpan(operation, after, cleanAt, only) : this;
    }

    /** Itself, unless it is open and began before {@code unchangedAt}. */
    public DirtySpan postponedTo(ClusterTime unchangedAt) {
        return isOpen() ? new DirtySpan(operation, after.max(unchangedAt), until, only) : this;
    }

    /** An empty span which says that this one's restore is partial. Release 0.3.1 would drop a field, and carries a span over. */
    public DirtySpan partialMark() {
        return new DirtySpan(operation + PARTIAL, after, after.next(), List.of());
    }

    public boolean isMarkOf(String restore) {
        return operation.equals(restore + PARTIAL);
    }

    /**
     * Clients may write during a partial restore, and only its times have the writes that it discards. The log has what they
     * saw, so a reader who names such a time is served. It is never offered, and never restored in place.
     */
    public boolean isPartialAmong(List<DirtySpan> all) {
        return all.stream().anyMatch(span -> span.isMarkOf(operation));
    }

    public boolean isOpen() {
        return until.equals(ClusterTime.MAX);
    }
}
