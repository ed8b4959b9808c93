package cutline.restore.staging;

import cutline.base.Parallel;
import cutline.restore.fence.Hosts;
import cutline.restore.plan.Planned;
import cutline.restore.protocol.Switch;
import cutline.restore.protocol.TaskDispatcher;
import cutline.restore.route.RestoreContext;
import cutline.restore.schema.ShardKeys;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The leader's watch over staging, from where each group's holder left off until the switch. What it keeps only saves time: a
 * successor starts from the holders' saved progress again.
 */
public final class StagingWatches {
    private static final Logger LOG = LoggerFactory.getLogger(StagingWatches.class);

    private final RestoreContext job;
    private final Map<String, List<StagingOplogWatch>> watchesByTask = new HashMap<>();
    private final FillLimits limits = new FillLimits();

    public StagingWatches(RestoreContext job) {
        this.job = job;
    }

    /** Fails if a client has changed one of {@code built} before the call. */
    public void requireIntact(TaskDispatcher dispatcher, List<Staging> built) {
        if (built.isEmpty()) {
            return;
        }
        requireIntact(watches(dispatcher, built));
        requireShardKeys(built.stream()
                .flatMap(staging -> staging.collections().stream())
                .toList());
    }

    /** Fails if a client has sharded the staging copy of one of {@code collections}, or refined its key. */
    public void requireShardKeys(List<Planned> collections) {
        new ShardKeys(job.hosts())
                .firstChanged(collections, collection -> collection.staging(job.operation()))
                .ifPresent(collection -> {
                    throw Switch.changedInStaging(
                            collection.staging(job.operation()), collection.name(), "its shard key");
                });
    }

    /** Keeps up with the oplogs while {@code work} may wrap them. Call {@link #requireIntact} afterwards for the result. */
    public void keepUpDuring(TaskDispatcher dispatcher, List<Staging> built, Runnable work) {
        List<StagingOplogWatch> watches = watches(dispatcher, built);
        Thread sweeper = startSweeper(watches);
        try {
            work.run();
        } finally {
            sweeper.interrupt();
        }
    }

    void requireIntact(List<StagingOplogWatch> watches) {
        Parallel.forEach(Hosts.GROUPS_AT_ONCE, watches, watch -> {
            watch.sweep(List.of());
            if (watch.sweptTo() == null) {
                job.heldLease().note("verifying staging again, as an oplog has wrapped");
                watch.verifyAgain(limits);
            }
        });
    }

    /** It sweeps until it is interrupted. */
    Thread startSweeper(List<StagingOplogWatch> watches) {
        return Thread.startVirtualThread(() -> keepUp(watches));
    }

    private void keepUp(List<StagingOplogWatch> watches) {
        while (!watches.isEmpty() && !Thread.currentThread().isInterrupted()) {
            try {
                job.context().clock().sleep(StagingOplogWatch.SWEEP_EVERY);
                Parallel.forEach(Hosts.GROUPS_AT_ONCE, watches, watch -> watch.sweep(List.of()));
            } catch (RuntimeException e) {
                LOG.debug("a sweep of staging is left to the next one", e);
            }
        }
    }

    private List<StagingOplogWatch> watches(TaskDispatcher dispatcher, List<Staging> built) {
        return built.stream()
                .flatMap(staging ->
                        watchesByTask.computeIfAbsent(staging.task(), _ -> staging.watches(dispatcher)).stream())
                .toList();
    }
}
