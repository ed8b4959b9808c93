package cutline.archive;

import cutline.base.ClusterTime;
import java.util.Collection;
import java.util.List;

/**
 * Where a group's times stop being read from one line of bases and start on another. The log leads across it only for the
 * collections that are the same on both sides.
 */
public record Seam(Id id, Base before, Base after) {
    /** It stays the same when compaction replaces the base on either side. */
    public record Id(ClusterTime time, ClusterTime lineBefore, ClusterTime lineAfter) {}

    /** @param differing each {@code DB.COLLECTION} as applications name it, or only {@link #TOO_MANY} */
    public record Verdict(Id seam, List<String> differing) {
        public static final String TOO_MANY = "*";

        /** Every link of the layers repeats them. */
        private static final int MOST_NAMES = 100;

        public static Verdict of(Id seam, Collection<String> differing) {
            return new Verdict(seam, differing.size() > MOST_NAMES ? List.of(TOO_MANY) : List.copyOf(differing));
        }

        public boolean namesAll() {
            return !differing.contains(TOO_MANY);
        }
    }

    /** The first time that is read from {@code after}. */
    public ClusterTime time() {
        return id.time();
    }

    /** Whether a reader of the log that starts at the span's first time passes it. */
    public boolean isCrossedBy(Span span) {
        return time().isAfter(span.from()) && !time().isAfter(span.to());
    }
}
