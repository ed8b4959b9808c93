package cutline.restore.staging;

/**
 * Which collections may be filled, and which indexed and read back, at one time. A few large ones use all of a server.
 * Small ones mostly wait for replies, so they queue apart, and only for the agent's memory.
 */
final class FillLimits {
    static final int SMALL_BYTES = 4 << 20;

    private static final int SMALL_BYTES_AT_ONCE = 2 * SMALL_BYTES;
    private static final int LARGE_AT_ONCE = 3;

    private final Permits small = new Permits(SMALL_BYTES_AT_ONCE);
    private final Permits filling = new Permits(LARGE_AT_ONCE);
    private final Permits finishing = new Permits(LARGE_AT_ONCE);

    /** What one group takes of a collection. Both are estimates that err upwards. */
    record Size(long bytes, boolean hasLargeDocuments) {
        boolean isSmall() {
            return bytes < SMALL_BYTES;
        }

        /** A small collection may only share a run with large documents. */
        boolean goesAlone() {
            return hasLargeDocuments && !isSmall();
        }
    }

    void fill(Size size, Runnable work) {
        take(filling, size, work);
    }

    void finish(Size size, Runnable work) {
        take(finishing, size, work);
    }

    private void take(Permits large, Size size, Runnable work) {
        if (size.isSmall()) {
            small.reserve((int) size.bytes(), work).run();
        } else {
            large.reserve(size.goesAlone() ? LARGE_AT_ONCE : 1, work).run();
        }
    }
}
