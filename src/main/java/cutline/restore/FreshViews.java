package cutline.restore;

import cutline.base.ClusterTime;
import cutline.restore.steps.Crew;
import cutline.restore.steps.Route;
import cutline.restore.steps.Shift;
import cutline.restore.steps.Swap;
import java.util.List;
import java.util.function.Supplier;

/** A route that outlasts compaction, by {@link Reopening}. */
final class FreshViews implements Route {
    private final Reopening<Route> route;

    FreshViews(Supplier<Route> open) {
        this.route = new Reopening<>(open);
    }

    /** Reads the store now, while there is nothing else to do. */
    FreshViews opened() {
        route.run(_ -> {});
        return this;
    }

    @Override
    public boolean blocksWrites() {
        return route.call(Route::blocksWrites);
    }

    @Override
    public void prepare(Crew crew) {
        route.run(current -> current.prepare(crew));
    }

    @Override
    public List<Swap> plan(Crew crew, ClusterTime blockedAt) {
        return route.call(current -> current.plan(crew, blockedAt));
    }

    @Override
    public void change(Crew crew, ClusterTime blockedAt) {
        route.run(current -> current.change(crew, blockedAt));
    }

    @Override
    public void finish(Crew crew, ClusterTime blockedAt) {
        route.run(current -> current.finish(crew, blockedAt));
    }

    @Override
    public void prove(Crew crew, ClusterTime blockedAt) {
        route.run(current -> current.prove(crew, blockedAt));
    }

    @Override
    public List<String> remarks() {
        return route.call(Route::remarks);
    }

    @Override
    public void work(Shift shift) {
        route.run(current -> current.work(shift));
    }
}
