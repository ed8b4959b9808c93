package cutline.archive;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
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

    /** The times of {@code spans} that are in none of {@code others}. */
    public static List<Span> without(List<Span> spans, List<Span> others) {
        RangeSet<ClusterTime> times = TreeRangeSet.create();
        spans.forEach(span -> times.add(Range.closedOpen(span.from, span.to.next())));
        others.forEach(span -> times.remove(Range.closedOpen(span.from, span.to.next())));
        return allOf(times);
    }

    public boolean contains(ClusterTime time) {
        return !time.isBefore(from) && !time.isAfter(to);
    }
}
