package cutline.restore.load;

import com.google.common.collect.Maps;
import cutline.base.ClusterTime;
import cutline.restore.plan.Name;
import cutline.restore.plan.Scope;
import cutline.restore.preflight.Preflight;
import cutline.restore.steps.Crew;
import cutline.restore.steps.Route;
import cutline.restore.steps.Shift;
import cutline.restore.steps.Swap;
import cutline.restore.steps.UndoPoint;
import cutline.restore.target.Assignment;
import cutline.restore.target.FinalCheck;
import cutline.restore.target.Furnishing;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;

/** Builds every collection anew, and swaps them all in. It works on any target. */
public final class LoadRoute implements Route {
    private final Assignment job;
    private final Scope scope;
    private final Staging staging;
    private final Guard guard;
    private final Furnishing furnishing;
    private final Preflight preflight;

    public LoadRoute(Assignment job) {
        this.job = job;
        this.scope = job.request().scope();
        this.staging = new Staging(job, "fill", job.blueprint().collections());
        this.guard = new Guard(job);
        this.furnishing = new Furnishing(job);
        this.preflight = new Preflight(job);
    }

    /** The block covers the whole cluster, and a partial restore leaves the rest of it live. */
    @Override
    public boolean blocksWrites() {
        return scope.whole();
    }

    @Override
    public void prepare(Crew crew) {
        preflight.atStart(crew);
        staging.build(crew);
        preflight.oncePrepared(crew);
    }

    @Override
    public List<Swap> plan(Crew crew, ClusterTime blockedAt) {
        new UndoPoint(blockedAt, scope, List.of()).save(job.site().control());
        preflight.atLastMoment(crew);
        Map<Name, UUID> live = job.target().collections(scope::touches);
        return Swap.replacing(
                Maps.filterKeys(live, name -> name.ordinary() && scope.covers(name)), staging.built(crew, live));
    }

    @Override
    public void requireStagingIntact(Crew crew) {
        guard.requireIntact(crew, List.of(staging));
    }

    @Override
    public void change(Crew crew, ClusterTime blockedAt) {
        furnishing.vacate(crew);
    }

    @Override
    public Set<Name> views() {
        return job.blueprint().views().keySet();
    }

    @Override
    public void finish(Crew crew, ClusterTime blockedAt) {
        furnishing.furnish(crew);
    }

    @Override
    public void prove(Crew crew, ClusterTime blockedAt) {
        if (blocksWrites()) {
            new FinalCheck(job).run(blockedAt);
        }
    }

    @Override
    public void removeCopy(Crew crew) {
        furnishing.removeCopy();
    }

    @Override
    public List<Name> unordered(Crew crew) {
        return staging.unordered(crew);
    }

    @Override
    public List<String> remarks() {
        return furnishing.remarks();
    }

    @Override
    public void work(Shift shift) {
        staging.fill(shift);
    }
}
