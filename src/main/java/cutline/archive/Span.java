package cutline.archive;

import com.google.common.collect.RangeSet;
import cutline.base.ClusterTime;
import java.util.List;

/** Restorable times, both ends included. */
public record Span(ClusterTime from, ClusterTime to) {

    /** {@code times} holds only ranges that are closed below and open above. Oldest first. */
    public static List<Span> allOf(RangeSet<ClusterTime> times) {
        return times.asRanges().stream()
                .map(range ->
                        new Span(range.lowerEndpoint(), range.upperEndpoint().previous()))
                .toList();
    }

    public boolean contains(ClusterTime time) {
        return !time.isBefore(from) && !time.isAfter(to);
    }
}
