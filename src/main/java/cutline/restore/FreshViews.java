package cutline.restore;

import cutline.base.ClusterTime;
import cutline.restore.plan.Name;
import cutline.restore.steps.Crew;
import cutline.restore.steps.Route;
import cutline.restore.steps.Shift;
import cutline.restore.steps.Swap;
import cutline.store.MissingObject;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Makes a route when it is first needed, and again from a fresh view of the store if an object goes missing: compaction
 * may have replaced it. An object that a fresh view still names is really gone.
 */
final class FreshViews implements Route {
    private final Supplier<Route> open;
    private final Set<String> missed = new HashSet<>();
    private @Nullable Route route;

    FreshViews(Supplier<Route> open) {
        this.open = open;
    }

    /** Reads the store now, while there is nothing else to do. */
    FreshViews opened() {
        run(_ -> {});
        return this;
    }

    @Override
    public boolean blocksWrites() {
        return call(Route::blocksWrites);
    }

    @Override
    public void prepare(Crew crew) {
        run(current -> current.prepare(crew));
    }

    @Override
    public List<Swap> plan(Crew crew, ClusterTime blockedAt) {
        return call(current -> current.plan(crew, blockedAt));
    }

    @Override
    public void requireStagingIntact(Crew crew) {
        run(current -> current.requireStagingIntact(crew));
    }

    @Override
    public boolean mayWrapOplog() {
        return call(Route::mayWrapOplog);
    }

    @Override
    public void change(Crew crew, ClusterTime blockedAt) {
        run(current -> current.change(crew, blockedAt));
    }

    @Override
    public Optional<List<Swap>> replan(Crew crew) {
        return call(current -> current.replan(crew));
    }

    @Override
    public void finish(Crew crew, ClusterTime blockedAt) {
        run(current -> current.finish(crew, blockedAt));
    }

    @Override
    public void prove(Crew crew, ClusterTime blockedAt) {
        run(current -> current.prove(crew, blockedAt));
    }

    @Override
    public Set<Name> views() {
        return call(Route::views);
    }

    @Override
    public Optional<String> laterWrite(Crew crew) {
        return call(current -> current.laterWrite(crew));
    }

    @Override
    public void removeCopy(Crew crew) {
        run(current -> current.removeCopy(crew));
    }

    @Override
    public List<Name> unordered(Crew crew) {
        return call(current -> current.unordered(crew));
    }

    @Override
    public List<String> remarks() {
        return call(Route::remarks);
    }

    @Override
    public void work(Shift shift) {
        run(current -> current.work(shift));
    }

    private void run(Consumer<Route> step) {
        call(current -> {
            step.accept(current);
            return current;
        });
    }

    private <T> T call(Function<Route, T> step) {
        while (true) {
            try {
                if (route == null) {
                    route = open.get();
                }
                return step.apply(route);
            } catch (MissingObject missing) {
                if (!missed.add(missing.key())) {
                    throw missing;
                }
                route = null;
            }
        }
    }
}
