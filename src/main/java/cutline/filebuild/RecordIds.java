package cutline.filebuild;

/**
 * The record ids that one stretch may give in one collection: {@code count} in a row from {@code first}, and as many again after
 * each {@code stride}. So a stretch with more documents than were expected still meets no other's ids.
 */
public record RecordIds(long first, long count, long stride) {
    private static final long ENDLESS = 1L << 60;

    /** For one that has all the later ids to itself. */
    static RecordIds from(long first) {
        return new RecordIds(first, ENDLESS, ENDLESS);
    }

    /** Places count from 0. */
    long at(long place) {
        return first + place / count * stride + place % count;
    }

    /** How many ids follow each other from that place on. */
    long inARowFrom(long place) {
        return count - place % count;
    }
}
