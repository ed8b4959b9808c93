package cutline.wiredtiger;

/**
 * How full to make the next leaf. A block is padded to whole units, which wastes half a unit on average. So it follows how
 * well the last leaves compressed, and aims just short of a unit's end.
 */
final class LeafLimit {
    /** Room for a leaf that compresses a little worse than those before it. */
    private static final int MARGIN_BYTES = 384;

    /** A block of fewer units could be fitted only by changing its leaf's size a lot. */
    private static final int LEAST_UNITS = 3;

    private static final double WEIGHT_OF_NEWEST = 0.25;

    private final int usualBytes;
    private int bytes;
    private double ratio;

    LeafLimit(int usualBytes) {
        this.usualBytes = usualBytes;
        this.bytes = usualBytes;
    }

    /** Before compression. */
    int bytes() {
        return bytes;
    }

    void observe(int leafBytes, int compressedBytes) {
        double newest = (double) compressedBytes / leafBytes;
        ratio = ratio == 0 ? newest : ratio + WEIGHT_OF_NEWEST * (newest - ratio);
        long units = Math.round(ratio * usualBytes / Blocks.UNIT);
        bytes = units < LEAST_UNITS ? usualBytes : (int) ((double) (units * Blocks.UNIT - MARGIN_BYTES) / ratio);
    }
}
