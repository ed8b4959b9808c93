package cutline.log;

import cutline.base.Budget;

/**
 * How much of a backlog the log holds at once. A link takes three requests in a row, so a distant store needs large slices, and
 * several on their way.
 *
 * @param worksAhead whether the oplog's next batch is fetched while one is decoded, and a slice's next run is made while one is uploaded
 */
record LogMemory(long sliceBytes, int slicesAtOnce, boolean worksAhead) {
    /** At most about a sixth of the budget. */
    static LogMemory of(Budget budget) {
        long memory = budget.memoryBytes();
        return new LogMemory(
                Math.clamp(memory / 40, 12 << 20, 64 << 20),
                Math.clamp(memory / (300 << 20), 2, 6),
                memory > 900 << 20);
    }

    /** The other half is uploaded meanwhile. */
    int slicesInALink() {
        return slicesAtOnce / 2;
    }

    /** A huge document or transaction takes the memory of several slices, so it is stored alone. */
    long loneSliceBytes() {
        return sliceBytes / 3 * 4;
    }

    /** Beyond this, a transaction is sorted on disk. */
    long sorterBytes() {
        return 2 * sliceBytes;
    }
}
