package cutline.image;

import cutline.base.Budget;
import cutline.base.ClusterTime;
import cutline.base.TemporaryFolder;
import cutline.bson.RawDocument;
import cutline.run.Cursor;
import cutline.run.Key;
import cutline.run.Spills;
import cutline.run.Version;
import java.util.List;

/**
 * Documents that one worker has read in storage order, gathered to be sorted together. Each such set becomes runs that all
 * overlap every other set's, and a reader has to open one run of each. A set for each run would make 100,000 of them for
 * 750 GB, so a large collection is sorted in a few dozen stripes, through local files if need be.
 */
final class Stripe implements AutoCloseable {
    /** With a few more while an attempt's stripes grow, about as many as a reader merges straight from the store. */
    private static final int IN_A_COLLECTION = 64;
    /** Many workers make more, so that a takeover loses at most a tenth of the collection. */
    private static final int FOR_EACH_WORKER = 10;
    /** All workers' stripes together take a sixth of the memory, and a sixth of the free disk. */
    private static final int SHARES_FOR_EACH_WORKER = 6;

    private final int workers;
    private final long memoryBytes;
    private final RunBuffer runBuffer = new RunBuffer();
    private final Spills spills = new Spills();
    private long bytes;

    Stripe(long memoryBytes) {
        this(memoryBytes, CopyShape.USUAL_WORKERS);
    }

    private Stripe(long memoryBytes, int workers) {
        this.memoryBytes = memoryBytes;
        this.workers = workers;
    }

    static Stripe amongWorkers(int workers) {
        return new Stripe(Budget.shareOfProcess(SHARES_FOR_EACH_WORKER * workers), workers);
    }

    /**
     * How large a stripe should be. A takeover loses the unfinished ones, so they are no larger than what this attempt has
     * stored already, and even short attempts make progress.
     */
    long wantedBytes(long collectionBytes, long storedThisTurn) {
        long wanted = Math.min(collectionBytes / Math.max(IN_A_COLLECTION, FOR_EACH_WORKER * workers), storedThisTurn);
        return wanted <= memoryBytes
                ? wanted
                : Math.clamp(TemporaryFolder.freeBytes() / SHARES_FOR_EACH_WORKER / workers, memoryBytes / 2, wanted);
    }

    /** Copies the document. */
    void add(Key key, ClusterTime time, RawDocument document) {
        if (runBuffer.heapBytes() >= memoryBytes) {
            spills.add(runBuffer.takeSorted());
        }
        runBuffer.add(key, time, 0, document);
        bytes += document.length();
    }

    long bytes() {
        return bytes;
    }

    /** Empties the stripe. Nothing may be added until the result is closed. */
    Cursor<Version> takeSorted() {
        bytes = 0;
        return Cursor.merge(List.of(spills.merged(), runBuffer.takeSorted()));
    }

    void freePagesIfEmpty() {
        runBuffer.freePagesIfEmpty();
    }

    @Override
    public void close() {
        spills.close();
    }
}
