package cutline.image;

import cutline.base.Budget;

/**
 * How many workers copy a group, and how large their chunks are. The numbers are explained in journal/commit-behind.md.
 *
 * @param runBytes of documents in one chunk
 */
record CopyShape(int workers, int runBytes) {
    /** With {@link #USUAL_RUN_BYTES}, what the least heap has room for. */
    static final int USUAL_WORKERS = 6;

    static final int USUAL_RUN_BYTES = 8 << 20;

    private static final int MOST_WORKERS = 16;
    /** A restore makes a request for each chunk. Readers have room for a run of this size that does not compress. */
    private static final int MOST_RUN_BYTES = 20 << 20;

    private static final int LEAST_RUN_BYTES = 256 << 10;
    /** A worker holds its documents, and their run twice. The workers together get half of the heap. */
    private static final int HEAP_FOR_A_RUN_BYTE = 6;
    /** A takeover loses a few chunks of each worker, so only a large group gets larger chunks and more workers. */
    private static final int LEAST_CHUNKS = 256;

    private static final long LEAST_BYTES_FOR_A_WORKER = 512 << 20;
    private static final long BYTES_PER_WORKER_SECOND = 40_000_000;

    /** Each worker keeps about one core busy, in the agent or in the member, and half the cores are left to the member. */
    static CopyShape of(Budget budget, long groupBytes, long mostBytesPerSecond) {
        long forRuns = budget.memoryBytes() / HEAP_FOR_A_RUN_BYTE;
        int useful = Math.clamp(
                Math.min(forRuns / MOST_RUN_BYTES, groupBytes / LEAST_BYTES_FOR_A_WORKER), USUAL_WORKERS, MOST_WORKERS);
        int workers = Math.clamp(
                Math.ceilDiv(mostBytesPerSecond, BYTES_PER_WORKER_SECOND),
                1,
                Math.clamp(budget.processors() / 2, 2, useful));
        int runBytes = Math.clamp(
                Math.min(forRuns / Math.max(workers, USUAL_WORKERS), groupBytes / LEAST_CHUNKS),
                USUAL_RUN_BYTES,
                MOST_RUN_BYTES);
        // A slow copy still saves its progress every second.
        return new CopyShape(workers, Math.clamp(mostBytesPerSecond, LEAST_RUN_BYTES, runBytes));
    }

    /** The workers that memory, disk and a collection are divided among. Fewer workers do not get larger shares. */
    int sharers() {
        return Math.max(workers, USUAL_WORKERS);
    }
}
