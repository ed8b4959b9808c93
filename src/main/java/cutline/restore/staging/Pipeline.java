package cutline.restore.staging;

import cutline.base.InFlight;
import cutline.restore.staging.FillProgress.Open;

/**
 * Keeps a primary busy with one collection's inserts while the secondaries follow. Progress is saved behind it, at
 * each {@link Barrier}, and the inserts wait if the majority falls a few barriers behind.
 */
final class Pipeline implements AutoCloseable {
    private static final int INSERTS_AT_ONCE = 6;

    /** Batches wait ready for their turn, so that neither one slow insert nor a slow read of the store leaves the primary idle. */
    private static final int BATCHES_AHEAD = 24;

    private static final long BYTES_BETWEEN_BARRIERS = 16 << 20;
    private static final int BARRIERS_AT_ONCE = 8;

    private final Permits turns = new Permits(INSERTS_AT_ONCE);
    private final Barrier barrier;
    private final InFlight<Open> inserts;
    private final InFlight<Open> barriers;
    private long bytesAtBarrier;

    /** A capped collection takes its documents in order, so it is filled one batch at a time, and never resumed. */
    Pipeline(StagingCopy copy, FillTracker tracker, Barrier barrier) {
        boolean inOrder = copy.planned().source().keepsInsertionOrder();
        this.barrier = barrier;
        this.inserts = new InFlight<>(inOrder ? 1 : BATCHES_AHEAD, this::acknowledged);
        this.barriers = new InFlight<>(BARRIERS_AT_ONCE, inOrder ? _ -> {} : tracker::reached);
    }

    void add(Runnable insert, Open position) {
        inserts.add(() -> turns.run(insert), position);
    }

    /** Returns once the primary holds everything. */
    void drain() {
        inserts.drain();
        barriers.drain();
    }

    @Override
    public void close() {
        inserts.close();
        barriers.close();
    }

    private void acknowledged(Open position) {
        long bytes = position.fingerprint().bytes();
        if (bytes - bytesAtBarrier >= BYTES_BETWEEN_BARRIERS) {
            bytesAtBarrier = bytes;
            barriers.add(barrier::await, position);
        }
    }
}
