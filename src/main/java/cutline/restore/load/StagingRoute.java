package cutline.restore.load;

import com.google.common.collect.Maps;
import cutline.base.ClusterTime;
import cutline.restore.plan.Name;
import cutline.restore.plan.Scope;
import cutline.restore.preflight.Preflight;
import cutline.restore.steps.Crew;
import cutline.restore.steps.Route;
import cutline.restore.steps.Swap;
import cutline.restore.steps.UndoPoint;
import cutline.restore.target.Assignment;
import cutline.restore.target.FinalCheck;
import cutline.restore.target.Furnishing;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;

/** A route that makes every collection anew under a staging name, and swaps them all in. A subclass says how they are filled. */
public abstract class StagingRoute implements Route {
    private final Assignment job;
    private final Scope scope;
    private final Furnishing furnishing;
    private final Preflight preflight;

    protected StagingRoute(Assignment job) {
        this.job = job;
        this.scope = job.request().scope();
        this.furnishing = new Furnishing(job);
        this.preflight = new Preflight(job);
    }

    /** When it returns, a majority of every group holds the verified documents and their indexes. */
    protected abstract void stage(Crew crew);

    /** The very collections that the groups verified, among those that are {@code live} now. */
    protected abstract List<Swap.Staged> staged(Crew crew, Map<Name, UUID> live);

    /** The block covers the whole cluster, and a partial restore leaves the rest of it live. */
    @Override
    public boolean blocksWrites() {
        return scope.whole();
    }

    @Override
    public void prepare(Crew crew) {
        preflight.atStart(crew);
        stage(crew);
        preflight.oncePrepared(crew);
    }

    @Override
    public List<Swap> plan(Crew crew, ClusterTime blockedAt) {
        new UndoPoint(blockedAt, scope, List.of()).save(job.site().control());
        preflight.atLastMoment(crew);
        Map<Name, UUID> live = job.target().collections(scope::touches);
        return Swap.replacing(Maps.filterKeys(live, name -> name.ordinary() && scope.covers(name)), staged(crew, live));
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
    public List<String> remarks() {
        return furnishing.remarks();
    }
}
