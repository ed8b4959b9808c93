package cutline.log;

import cutline.base.ClusterTime;
import java.time.Instant;

/**
 * The two seconds that start at an even one. Every group stores a slice as soon as its log enters a new interval, so all of
 * them make the same second restorable at the same moment.
 */
record SliceInterval(long number) {
    private static final long SECONDS = 2;

    static SliceInterval of(ClusterTime time) {
        return of(time.instant());
    }

    static SliceInterval of(Instant time) {
        return new SliceInterval(time.getEpochSecond() / SECONDS);
    }

    boolean isAfter(SliceInterval other) {
        return number > other.number;
    }
}
