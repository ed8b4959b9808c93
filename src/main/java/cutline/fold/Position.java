package cutline.fold;

import cutline.base.ClusterTime;
import java.util.Comparator;

/**
 * Where a document of a capped collection stands in insertion order. A time alone does not say, as one oplog entry can
 * hold many inserts.
 *
 * @param place the time of its insert; or, if that was before a backup's copy, its number in that copy, which is lower
 * @param ordinal its insert's among the changes of that time, or {@link #NO_ORDINAL}
 */
public record Position(long place, long ordinal) implements Comparable<Position> {
    public static final long NO_ORDINAL = -1;
    public static final Position NONE = ofImage(0);

    /** This is in 2004, before any oplog, and far above any count of documents. */
    private static final long EARLIEST_TIME = 1L << 62;

    private static final Comparator<Position> ORDER =
            Comparator.comparing(Position::place, Long::compareUnsigned).thenComparingLong(Position::ordinal);

    /** An image has room for the place only. */
    public static Position ofImage(long place) {
        return new Position(place, NO_ORDINAL);
    }

    /** Whether the place is a time, which other documents may share. */
    public boolean isLogged() {
        return Long.compareUnsigned(place, EARLIEST_TIME) >= 0;
    }

    public boolean lacksOrdinal() {
        return isLogged() && ordinal == NO_ORDINAL;
    }

    /** Whether nothing says which of the two is first. */
    public boolean tiesWith(Position other) {
        return place == other.place && (lacksOrdinal() || other.lacksOrdinal());
    }

    public ClusterTime time() {
        return new ClusterTime(place);
    }

    @Override
    public int compareTo(Position other) {
        return ORDER.compare(this, other);
    }
}
