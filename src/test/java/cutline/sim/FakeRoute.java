package cutline.sim;

import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.base.Fenced;
import cutline.control.Rows;
import cutline.past.Name;
import cutline.restore.protocol.Route;
import cutline.restore.protocol.State;
import cutline.restore.protocol.Swap;
import cutline.restore.protocol.Switch;
import cutline.restore.protocol.TaskArguments;
import cutline.restore.protocol.TaskArguments.Order;
import cutline.restore.protocol.TaskDispatcher;
import cutline.restore.protocol.TaskRun;
import cutline.sim.Contents.Stored;
import cutline.sim.FakeCluster.Rank;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.BiConsumer;

/**
 * A model of both routes, with their fences, under the real leader. A load stages every collection. A rewind stages those
 * that have gone, and rewrites the rest in rounds. A {@code partial} one blocks after its first, if it has met clients.
 * {@code shard} is negative in the config group.
 */
record FakeRoute(
        World world, FakeTarget target, TaskArguments taskArguments, int shard, boolean rewinds, boolean partial)
        implements Route {
    private static final String FILL = "fill";
    private static final String SURVEY = "survey ";
    private static final String REWRITE = "rewrite ";
    private static final int LAST_ROUND = 4;

    /** A successor that finds this change made does not repeat it, so it is the one to roll back. */
    private static final int RISK_OF_A_SKIPPABLE_CHANGE = 100;

    @Override
    public boolean blocksWrites() {
        return !partial;
    }

    @Override
    public boolean canPostponeBlock(TaskDispatcher dispatcher) {
        return rewinds;
    }

    @Override
    public void prepare(TaskDispatcher dispatcher) {
        if (!rewinds) {
            build(dispatcher, ClusterTime.MIN);
        }
    }

    @Override
    public List<Swap> plan(TaskDispatcher dispatcher, ClusterTime blockedAt) {
        if (rewinds) {
            build(dispatcher, blockedAt);
        }
        return swaps();
    }

    @Override
    public Optional<List<Swap>> replan(TaskDispatcher dispatcher) {
        return dispatcher.state().block().isLate() ? Optional.of(swaps()) : Optional.empty();
    }

    private List<Swap> swaps() {
        Contents now = target.read();
        Map<Name, UUID> others = target.collections(_ -> true);
        others.keySet().removeIf(Name::inStaging);
        List<Swap> swaps = new ArrayList<>();
        List<Swap.Staged> staged = new ArrayList<>();
        each(taskArguments.require(FILL).collections(), (name, wanted) -> {
            Stored copy = now.get(staging(name, wanted))
                    .filter(found -> found.parts().equals(wanted.parts()))
                    .orElseThrow(() -> new Failure("the staging copy of " + name + " differs"));
            staged.add(new Swap.Staged(name, staging(name, wanted), copy.uuid()));
        });
        each(kept(), (name, wanted) -> {
            if (!others.remove(name, wanted.uuid())) {
                throw new Failure("something else dropped " + name);
            }
            swaps.add(Swap.keep(name, wanted.uuid()));
        });
        swaps.addAll(Swap.replacing(others, staged));
        return swaps;
    }

    @Override
    public void change(TaskDispatcher dispatcher, ClusterTime blockedAt) {
        if (rewinds) {
            rewriteUntilExact(dispatcher);
        }
        if (target.read().view() != wanted().view()) {
            dispatcher.check();
            target.mayLoseReplication(RISK_OF_A_SKIPPABLE_CHANGE);
            // The server has no fence for a view. The docs say so, and the simulation drops an edit that is too late.
            target.write(null, now -> isUndecided() ? now.withView(wanted().view()) : now);
        }
    }

    @Override
    public void finish(TaskDispatcher dispatcher, ClusterTime blockedAt) {}

    @Override
    public Optional<String> laterWrite(TaskDispatcher dispatcher) {
        return rewinds && !partial
                ? Switch.laterWrite(
                        target,
                        taskArguments.require(SURVEY + round(dispatcher)).horizon(),
                        Set.copyOf(kept()))
                : Optional.empty();
    }

    @Override
    public List<String> remarks() {
        return List.of();
    }

    @Override
    public void work(TaskRun taskRun) {
        if (shard < 0) {
            return;
        }
        Order order = taskArguments.require(taskRun.task());
        if (taskRun.task().equals(FILL)) {
            fill(order);
        } else if (taskRun.task().startsWith(REWRITE)) {
            rewrite(order, new Rank(order.horizon(), taskRun.heldLease().token()));
        }
    }

    private void build(TaskDispatcher dispatcher, ClusterTime horizon) {
        Order order = taskArguments.fix(FILL, () -> {
            target.awaitMajority();
            List<UUID> gone = new ArrayList<>();
            wanted().collections().forEach((name, wanted) -> {
                if (!name.inStaging() && !world.cluster.at(horizon).holds(name, wanted.uuid())) {
                    gone.add(wanted.uuid());
                }
            });
            return new Order(horizon, gone);
        });
        if (!dispatcher.hasStarted(FILL)) {
            each(order.collections(), (name, wanted) -> {
                Name staging = staging(name, wanted);
                target.write(
                        null,
                        now -> now.get(staging).isPresent()
                                ? now
                                : now.with(staging, Stored.empty(world.cluster.newUuid())));
            });
        }
        dispatcher.run(FILL);
    }

    private void fill(Order order) {
        Contents here = target.read();
        each(
                order.collections(),
                (name, wanted) -> here.get(staging(name, wanted)).ifPresent(copy -> {
                    target.mayBeRefused();
                    target.write(copy.uuid(), now -> put(now, staging(name, wanted), copy.uuid(), wanted));
                }));
    }

    private void rewriteUntilExact(TaskDispatcher dispatcher) {
        List<UUID> kept = kept();
        for (int round = round(dispatcher); ; round++) {
            if (partial
                    && (round > 1 || (round == 1 && dispatcher.state().block().isDue()))) {
                dispatcher.blockWrites();
            }
            Order order = taskArguments.fix(SURVEY + round, () -> {
                ClusterTime horizon = target.now();
                target.awaitMajority();
                return new Order(horizon, kept);
            });
            dispatcher.run(SURVEY + round);
            if (round > 0 && wrong(order, 0).isEmpty() && wrong(order, 1).isEmpty()) {
                world.exactOrFailed.proved(target.restore(), order.horizon());
                return;
            }
            if (round == LAST_ROUND) {
                throw new Failure("documents still differ");
            }
            taskArguments.fix(REWRITE + round, () -> order);
            dispatcher.run(REWRITE + round);
        }
    }

    private void rewrite(Order order, Rank rank) {
        if (!target.call(() -> world.cluster.seal(shard, rank))) {
            throw new Fenced("a newer worker has sealed this shard", rank.token());
        }
        each(wrong(order, shard), (name, wanted) -> {
            target.mayBeRefused();
            target.write(
                    wanted.uuid(),
                    now -> world.cluster.isSealedBy(shard, rank) ? put(now, name, wanted.uuid(), wanted) : now);
        });
    }

    private List<UUID> wrong(Order order, int onShard) {
        List<UUID> wrong = new ArrayList<>();
        each(order.collections(), (name, wanted) -> {
            Optional<Stored> found = world.cluster.at(order.horizon()).get(name);
            if (!found.map(live -> live.parts().get(onShard))
                    .equals(Optional.of(wanted.parts().get(onShard)))) {
                wrong.add(wanted.uuid());
            }
        });
        return wrong;
    }

    /** A write that carries {@code collectionUUID}. */
    private Contents put(Contents now, Name name, UUID uuid, Stored wanted) {
        return now.holds(name, uuid)
                ? now.with(
                        name,
                        now.get(name).orElseThrow().with(shard, wanted.parts().get(shard)))
                : now;
    }

    private static int round(TaskDispatcher dispatcher) {
        int round = 0;
        while (dispatcher.hasStarted(SURVEY + (round + 1))) {
            round++;
        }
        return round;
    }

    private List<UUID> kept() {
        List<UUID> staged = taskArguments.require(FILL).collections();
        return wanted().collections().values().stream()
                .map(Stored::uuid)
                .filter(uuid -> !staged.contains(uuid))
                .toList();
    }

    private void each(List<UUID> collections, BiConsumer<Name, Stored> action) {
        wanted().collections().forEach((name, wanted) -> {
            if (!name.inStaging() && collections.contains(wanted.uuid())) {
                action.accept(name, wanted);
            }
        });
    }

    private boolean isUndecided() {
        State state = State.rows(world.control).value(Rows.ONLY).orElseThrow();
        return state.operation().equals(target.restore()) && !state.phase().isDecided();
    }

    private Name staging(Name name, Stored wanted) {
        return name.staging(target.restore(), wanted.uuid());
    }

    private Contents wanted() {
        return world.cluster.wantedBy(target.restore());
    }
}
