package cutline.restore.load;

import cutline.past.Name;
import cutline.restore.protocol.Swap;
import cutline.restore.protocol.TaskDispatcher;
import cutline.restore.protocol.TaskRun;
import cutline.restore.route.RestoreContext;
import cutline.restore.staging.Staging;
import cutline.restore.staging.StagingRoute;
import cutline.restore.staging.StagingWatches;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/** Fills staging by inserting every document. It works on any target. */
public final class LoadRoute extends StagingRoute {
    private final Staging staging;
    private final StagingWatches guard;

    public LoadRoute(RestoreContext job) {
        super(job);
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
        staging.fill(taskRun);
    }
}
