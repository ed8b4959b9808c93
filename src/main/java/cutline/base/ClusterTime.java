package cutline.base;

import com.google.common.collect.Comparators;
import java.time.Instant;
import org.bson.BsonTimestamp;

/** A MongoDB cluster time: unsigned seconds in the high half, an unsigned increment in the low half. */
public record ClusterTime(long value) implements Comparable<ClusterTime> {
    public static final ClusterTime MIN = new ClusterTime(0);
    public static final ClusterTime MAX = new ClusterTime(-1);
    private static final long LAST_INCREMENT = 0xFFFF_FFFFL;

    public static ClusterTime of(long seconds, long increment) {
        return new ClusterTime(seconds << 32 | increment);
    }

    public static ClusterTime of(BsonTimestamp timestamp) {
        return new ClusterTime(timestamp.getValue());
    }

    /** The last cluster time in the second that holds {@code instant}. */
    public static ClusterTime endOfSecond(Instant instant) {
        return of(instant.getEpochSecond(), LAST_INCREMENT);
    }

    public long seconds() {
        return value >>> 32;
    }

    public long increment() {
        return value & LAST_INCREMENT;
    }

    public Instant instant() {
        return Instant.ofEpochSecond(seconds());
    }

    public BsonTimestamp bson() {
        return new BsonTimestamp(value);
    }

    public ClusterTime previous() {
        return new ClusterTime(value - 1);
    }

    public ClusterTime next() {
        return new ClusterTime(value + 1);
    }

    public boolean isAfter(ClusterTime other) {
        return compareTo(other) > 0;
    }

    public boolean isBefore(ClusterTime other) {
        return compareTo(other) < 0;
    }

    public ClusterTime max(ClusterTime other) {
        return Comparators.max(this, other);
    }

    public ClusterTime min(ClusterTime other) {
        return Comparators.min(this, other);
    }

    /** Both spellings, for messages: {@code 2027-01-05T14:03:07Z (1799157787,4)}. */
    public String describe() {
        return instant() + " (" + this + ")";
    }

    @Override
    public int compareTo(ClusterTime other) {
        return Long.compareUnsigned(value, other.value);
    }

    @Override
    public String toString() {
        return seconds() + "," + increment();
    }
}
