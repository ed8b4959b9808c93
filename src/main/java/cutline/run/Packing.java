package cutline.run;

/** How hard a run's blocks are compressed. Readers need not know. journal/fewer-bytes.md has the sizes and costs. */
public enum Packing {
    /** For what is soon merged, or what a clock waits for: the log, small layers and copies of a member. */
    QUICK(1, Block.TARGET_BYTES),
    /** A reader holds a few blocks of every layer, so they stay small. */
    LARGE_LAYER(6, Block.TARGET_BYTES),
    /** A base is one lane. Its blocks still fit the arrays that {@link BlockBuffers} reuses. */
    BASE(6, 120 << 10),
    /** For local files. It is about twice as fast as {@link #QUICK}, and 40% larger. */
    TEMPORARY(-5, Block.TARGET_BYTES);

    final int level;
    final int blockBytes;

    Packing(int level, int blockBytes) {
        this.level = level;
        this.blockBytes = blockBytes;
    }
}
