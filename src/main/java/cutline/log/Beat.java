package cutline.log;

import cutline.base.ClusterTime;
import java.time.Instant;

/**
 * The two seconds that start at an even one. Every group stores a slice as soon as its log enters a new beat, so all of
 * them make the same second restorable at the same moment.
 */
record Beat(long number) {
    private static final long SECONDS = 2;

    static Beat of(ClusterTime time) {
        return of(time.instant());
    }

    static Beat of(Instant time) {
        return new Beat(time.getEpochSecond() / SECONDS);
    }

    boolean isAfter(Beat other) {
        return number > other.number;
    }
}
