package cutline.archive;

import cutline.base.ClusterTime;

/**
 * The cluster was in a mixed state at every time strictly between {@code after} and {@code until}, because a restore was
 * changing it. {@code until} is {@link ClusterTime#MAX} while that lasts.
 */
public record DirtySpan(String operation, ClusterTime after, ClusterTime until) {
    /** Of a span that a damaged version of the ledger may have held. The next backup ends it. */
    public static final String UNKNOWN_OPERATION = "unknown";

    public boolean contains(ClusterTime time) {
        return time.isAfter(after) && time.isBefore(until);
    }

    /** Itself, unless it is open and began before {@code cleanAt}. */
    public DirtySpan endedAt(ClusterTime cleanAt) {
        return isOpen() && after.isBefore(cleanAt) ? new DirtySpan(operation, after, cleanAt) : this;
    }

    /** Itself, unless it is open and began before {@code unchangedAt}. */
    public DirtySpan postponedTo(ClusterTime unchangedAt) {
        return isOpen() ? new DirtySpan(operation, after.max(unchangedAt), until) : this;
    }

    public boolean isOpen() {
        return until.equals(ClusterTime.MAX);
    }
}
