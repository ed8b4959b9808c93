package cutline.archive;

import cutline.base.ClusterTime;

/** Restorable times, both ends included. */
public record Span(ClusterTime from, ClusterTime to) {
    public boolean contains(ClusterTime time) {
        return !time.isBefore(from) && !time.isAfter(to);
    }
}
