package cutline.selfcheck;

import com.google.common.collect.Comparators;
import cutline.base.ClusterTime;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * When a group's next {@link StorePass} begins, how fast it reads, and which kept backups it takes in.
 *
 * @param period every byte of the restorable window is read within this
 * @param keptPeriod the same for a kept backup, give or take one period
 */
record PassSchedule(Duration period, Duration keptPeriod) {
    private static final Duration KEPT_PERIOD = Duration.ofDays(90);

    /** About 20 GB a month, which costs next to nothing. */
    private static final long TRICKLE_BYTES_PER_SECOND = 8 << 10;

    /** A pass is paced for an eighth of the period, and given a quarter. */
    private static final int PACED_PARTS = 8;

    private static final int ALLOWED_PARTS = 4;

    /** Unless the operator has {@code chosen} the period, a small store is read as often as a trickle allows. */
    static PassSchedule of(@Nullable Duration chosen, Duration retain, long storedBytes) {
        if (chosen != null) {
            return new PassSchedule(chosen, chosen);
        }
        Duration trickling = Duration.ofSeconds(storedBytes / TRICKLE_BYTES_PER_SECOND);
        return new PassSchedule(
                Comparators.min(retain, trickling), Comparators.min(Comparators.max(retain, KEPT_PERIOD), trickling));
    }

    /** What came just too late for the pass that began at {@code last} is still read within the period. */
    boolean isDue(@Nullable ClusterTime last, ClusterTime now) {
        return last == null
                || Math.abs(now.seconds() - last.seconds())
                        >= period.minus(period.dividedBy(ALLOWED_PARTS)).toSeconds();
    }

    Duration length() {
        return period.dividedBy(PACED_PARTS);
    }

    /** Whether the pass that begins at {@code start} reads the backup of {@code kept}. Each has its own turns, counted from its time. */
    boolean takesIn(ClusterTime kept, @Nullable ClusterTime last, ClusterTime start) {
        return last == null || keptPeriod.compareTo(period) <= 0 || turns(kept, start) != turns(kept, last);
    }

    private long turns(ClusterTime kept, ClusterTime by) {
        return Math.floorDiv(by.seconds() - kept.seconds(), keptPeriod.toSeconds());
    }
}
