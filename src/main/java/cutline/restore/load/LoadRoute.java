package cutline.restore.load;

import cutline.restore.plan.Name;
import cutline.restore.steps.Crew;
import cutline.restore.steps.Shift;
import cutline.restore.steps.Swap;
import cutline.restore.target.Assignment;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/** Fills staging by inserting every document. It works on any target. */
public final class LoadRoute extends StagingRoute {
    private final Staging staging;
    private final Guard guard;

    public LoadRoute(Assignment job) {
        super(job);
        this.staging = new Staging(job, "fill", job.blueprint().collections());
        this.guard = new Guard(job);
    }

    @Override
    protected void stage(Crew crew) {
        staging.build(crew);
    }

    @Override
    protected List<Swap.Staged> staged(Crew crew, Map<Name, UUID> live) {
        return staging.built(crew, live);
    }

    @Override
    public void requireStagingIntact(Crew crew) {
        guard.requireIntact(crew, List.of(staging));
    }

    @Override
    public List<Name> unordered(Crew crew) {
        return staging.unordered(crew);
    }

    @Override
    public void work(Shift shift) {
        staging.fill(shift);
    }
}
