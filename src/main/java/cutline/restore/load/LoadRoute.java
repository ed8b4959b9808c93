package cutline.restore.load;

import cutline.control.LiveAgents;
import cutline.mongo.Endpoint;
import cutline.past.Name;
import cutline.restore.plan.Planned;
import cutline.restore.plan.Request;
import cutline.restore.protocol.Swap;
import cutline.restore.protocol.TaskDispatcher;
import cutline.restore.protocol.TaskRun;
import cutline.restore.route.RestoreContext;
import cutline.restore.staging.FillProgress;
import cutline.restore.staging.ShardDisk;
import cutline.restore.staging.Staging;
import cutline.restore.staging.StagingCopy;
import cutline.restore.staging.StagingRoute;
import cutline.restore.staging.StagingWatches;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/** Fills staging by inserting every document. It works on any target. */
public final class LoadRoute extends StagingRoute {
    private final RestoreContext job;
    private final Staging staging;
    private final StagingWatches guard;

    public LoadRoute(RestoreContext job) {
        super(job);
        this.job = job;
        this.staging = new Staging(job, "fill", job.desired().collections());
        this.guard = new StagingWatches(job);
    }

    @Override
    protected void stage(TaskDispatcher dispatcher) {
        staging.build(dispatcher);
    }

    @Override
    protected List<Swap.Staged> staged(TaskDispatcher dispatcher, Map<Name, UUID> live) {
        return staging.built(dispatcher, live);
    }

    @Override
    public void requireStagingIntact(TaskDispatcher dispatcher) {
        guard.requireIntact(dispatcher, List.of(staging));
    }

    @Override
    public void work(TaskRun taskRun) {
        if (job.desired().placement().targets().contains(job.shard())
                && taskRun.saved(FillProgress.class).isEmpty()) {
            requireDisk();
        }
        staging.fill(taskRun);
    }

    /** Only before anything is inserted, as what has been would count twice. */
    private void requireDisk() {
        List<Planned> own = StagingCopy.on(
                        job,
                        job.shard(),
                        new Endpoint(job.context().place().primary(), job.heldLease()::progressed),
                        staging.collections())
                .values()
                .stream()
                .map(StagingCopy::planned)
                .toList();
        ShardDisk room = new ShardDisk(
                job.desired(),
                LiveAgents.of(job.context().control()),
                new ShardDisk.Share(job.shard(), List.of(), own, 0));
        long _ = job.heldLease().waiting(() -> room.require(Request.Method.LOAD));
    }
}
