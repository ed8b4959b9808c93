package cutline.run;

/** Lets a merge's inputs decode block after block into the same arrays, except those that its reader is still using. */
@SuppressWarnings("ReferenceEquality") // What matters of an array is which one it is.
final class BlockBuffers {
    private static final int MOST_REUSED_BYTES = 4 * Block.TARGET_BYTES;

    private final VersionView last;
    /** At most two arrays are in use, and an input that needs a spare has one of them. So one of these is free. */
    private final byte[][] smallSpares = {VersionView.NOTHING, VersionView.NOTHING};
    /** Apart, or every layer would in time come to hold an array for a base's block, which no budget counts. */
    private final byte[][] largeSpares = {VersionView.NOTHING, VersionView.NOTHING};

    private byte[] held = VersionView.NOTHING;

    /** @param last the version that the merge gave last */
    BlockBuffers(VersionView last) {
        this.last = last;
    }

    void hold(byte[] array) {
        held = array;
    }

    /** An array of at least {@code length} bytes, in exchange for one that its input has finished with. */
    byte[] exchange(byte[] finished, int length) {
        if (length > MOST_REUSED_BYTES) {
            return new byte[length];
        }
        byte[] free = finished.length > MOST_REUSED_BYTES ? VersionView.NOTHING : finished;
        if (isInUse(free)) {
            byte[][] spares = free.length > 2 * Block.TARGET_BYTES ? largeSpares : smallSpares;
            int spare = isInUse(spares[0]) ? 1 : 0;
            free = spares[spare];
            spares[spare] = finished;
        }
        return free.length >= length ? free : new byte[Math.min(length + length / 8, MOST_REUSED_BYTES)];
    }

    private boolean isInUse(byte[] array) {
        return array.length > 0 && (array == held || array == last.body);
    }
}
