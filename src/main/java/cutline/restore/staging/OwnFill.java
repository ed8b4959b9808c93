package cutline.restore.staging;

import cutline.base.ClusterTime;
import cutline.mongo.Endpoint;
import cutline.restore.protocol.TaskRun;
import cutline.restore.route.RestoreContext;
import java.util.List;

/** A fill that one group does by itself, and whose collections its own holder then watches. */
public final class OwnFill implements AutoCloseable {
    private final StagingWatches guard;
    private final List<StagingOplogWatch> watches;
    private final long marks;
    private final Thread sweeper;

    private OwnFill(RestoreContext job, List<StagingOplogWatch> watches, long marks) {
        this.guard = new StagingWatches(job);
        this.watches = watches;
        this.marks = marks;
        this.sweeper = guard.startSweeper(watches);
    }

    /** Goes on where an earlier holder left off. */
    public static void fill(Staging staging) {
        if (!staging.collections().isEmpty()) {
            new Filler(staging.job(), staging.collections(), taskRun(staging)).run();
        }
    }

    /** Watches what {@link #fill} has verified, under this holder or an earlier one, until it is closed. */
    public static OwnFill resume(Staging staging) {
        RestoreContext job = staging.job();
        if (staging.collections().isEmpty()) {
            return new OwnFill(job, List.of(), 0);
        }
        FillProgress progress = taskRun(staging).saved(FillProgress.class).orElseThrow();
        Endpoint group = new Endpoint(job.context().place().primary(), job.heldLease()::progressed);
        ClusterTime sweptTo = progress.swept() == null ? null : progress.swept().to();
        return new OwnFill(job, List.of(staging.watch(job.shard(), group, sweptTo)), progress.verified());
    }

    /** The sum of {@link StagingCopy#marks} over what was verified. */
    public long marks() {
        return marks;
    }

    /** Fails if a client has changed one of the collections before the call. */
    public void requireIntact() {
        guard.requireIntact(watches);
    }

    @Override
    public void close() {
        sweeper.interrupt();
    }

    private static TaskRun taskRun(Staging staging) {
        return new TaskRun(staging.job().heldLease(), staging.task());
    }
}
