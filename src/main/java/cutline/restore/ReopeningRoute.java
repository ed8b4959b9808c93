package cutline.restore;

import cutline.base.ClusterTime;
import cutline.past.Name;
import cutline.restore.protocol.Route;
import cutline.restore.protocol.Swap;
import cutline.restore.protocol.TaskDispatcher;
import cutline.restore.protocol.TaskRun;
import cutline.store.FreshView;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Makes a route when it is first needed, and again from a fresh view of the store if an object goes missing: compaction
 * may have replaced it. An object that a fresh view still names is really gone.
 */
final class ReopeningRoute implements Route {
    private final Supplier<Route> open;
    private @Nullable Route route;

    ReopeningRoute(Supplier<Route> open) {
        this.open = open;
    }

    /** Reads the store now, while there is nothing else to do. */
    ReopeningRoute opened() {
        run(_ -> {});
        return this;
    }

    @Override
    public boolean blocksWrites() {
        return call(Route::blocksWrites);
    }

    @Override
    public void prepare(TaskDispatcher dispatcher) {
        run(current -> current.prepare(dispatcher));
    }

    @Override
    public boolean isPreparedFor(TaskDispatcher dispatcher, ClusterTime blockedAt) {
        return call(current -> current.isPreparedFor(dispatcher, blockedAt));
    }

    @Override
    public List<Swap> plan(TaskDispatcher dispatcher, ClusterTime blockedAt) {
        return call(current -> current.plan(dispatcher, blockedAt));
    }

    @Override
    public void requireStagingIntact(TaskDispatcher dispatcher) {
        run(current -> current.requireStagingIntact(dispatcher));
    }

    @Override
    public void requireBlockable(TaskDispatcher dispatcher) {
        run(current -> current.requireBlockable(dispatcher));
    }

    @Override
    public boolean canPostponeBlock(TaskDispatcher dispatcher) {
        return call(route -> route.canPostponeBlock(dispatcher));
    }

    @Override
    public boolean mayWrapOplog() {
        return call(Route::mayWrapOplog);
    }

    @Override
    public void change(TaskDispatcher dispatcher, ClusterTime blockedAt) {
        run(current -> current.change(dispatcher, blockedAt));
    }

    @Override
    public Optional<List<Swap>> replan(TaskDispatcher dispatcher) {
        return call(current -> current.replan(dispatcher));
    }

    @Override
    public void finish(TaskDispatcher dispatcher, ClusterTime blockedAt) {
        run(current -> current.finish(dispatcher, blockedAt));
    }

    @Override
    public void prove(TaskDispatcher dispatcher, ClusterTime blockedAt) {
        run(current -> current.prove(dispatcher, blockedAt));
    }

    @Override
    public Set<Name> views() {
        return call(Route::views);
    }

    @Override
    public Optional<String> laterWrite(TaskDispatcher dispatcher) {
        return call(current -> current.laterWrite(dispatcher));
    }

    @Override
    public Optional<String> lostDefinition(ClusterTime blockedAt, Set<UUID> exposed) {
        return call(current -> current.lostDefinition(blockedAt, exposed));
    }

    @Override
    public List<String> remarks() {
        return call(Route::remarks);
    }

    @Override
    public void work(TaskRun taskRun) {
        run(current -> current.work(taskRun));
    }

    private void run(Consumer<Route> step) {
        call(current -> {
            step.accept(current);
            return current;
        });
    }

    private <T> T call(Function<Route, T> step) {
        return FreshView.retrying(() -> step.apply(current()), () -> route = null);
    }

    private Route current() {
        if (route == null) {
            route = open.get();
        }
        return route;
    }
}
