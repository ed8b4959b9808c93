package cutline.index;

/**
 * How a bucket's time shows in its id, which has room for 32 bits of it. A server queries a series by those ids unless it knows of
 * a time outside 1970 to 2038. When it starts, it looks only for an id with the highest bit set.
 */
public enum BucketEra {
    USUAL,
    /** Outside those years, and a starting server sees that. It then queries the whole series safely. */
    NOTICED,
    /** Before 1902 or after 2106, with an id that looks usual. */
    HIDDEN;

    static BucketEra of(long seconds) {
        return (int) seconds < 0 ? NOTICED : seconds == (int) seconds ? USUAL : HIDDEN;
    }
}
