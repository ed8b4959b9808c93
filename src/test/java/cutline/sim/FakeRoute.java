package cutline.sim;

import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.base.Fenced;
import cutline.control.Rows;
import cutline.restore.plan.Name;
import cutline.restore.steps.Crew;
import cutline.restore.steps.Orders;
import cutline.restore.steps.Orders.Order;
import cutline.restore.steps.Route;
import cutline.restore.steps.Shift;
import cutline.restore.steps.State;
import cutline.restore.steps.Swap;
import cutline.restore.steps.Switch;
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
 * that have gone, and rewrites the rest in rounds. {@code shard} is negative in the config group.
 */
record FakeRoute(World world, FakeTarget target, Orders orders, int shard, boolean rewinds) implements Route {
    private static final String FILL = "fill";
    private static final String SURVEY = "survey ";
    private static final String REWRITE = "rewrite ";
    private static final int LAST_ROUND = 4;

    /** A successor that finds this change made does not repeat it, so it is the one to roll back. */
    private static final int RISK_OF_A_SKIPPABLE_CHANGE = 100;

    @Override
    public boolean blocksWrites() {
        return true;
    }

    @Override
    public void prepare(Crew crew) {
        if (!rewinds) {
            build(crew, ClusterTime.MIN);
        }
    }

    @Override
    public List<Swap> plan(Crew crew, ClusterTime blockedAt) {
        if (rewinds) {
            build(crew, blockedAt);
        }
        Contents now = target.read();
        Map<Name, UUID> others = target.collections(_ -> true);
        others.keySet().removeIf(Name::inStaging);
        List<Swap> swaps = new ArrayList<>();
        List<Swap.Staged> staged = new ArrayList<>();
        each(orders.require(FILL).collections(), (name, wanted) -> {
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
    public void change(Crew crew, ClusterTime blockedAt) {
        if (rewinds) {
            rewriteUntilExact(crew);
        }
        if (target.read().view() != wanted().view()) {
            crew.check();
            target.mayLoseReplication(RISK_OF_A_SKIPPABLE_CHANGE);
            // The server has no fence for a view. The docs say so, and the simulation drops an edit that is too late.
            target.write(null, now -> isUndecided() ? now.withView(wanted().view()) : now);
        }
    }

    @Override
    public void finish(Crew crew, ClusterTime blockedAt) {}

    @Override
    public Optional<String> laterWrite(Crew crew) {
        return rewinds
                ? Switch.laterWrite(target, orders.require(SURVEY + round(crew)).horizon(), Set.copyOf(kept()))
                : Optional.empty();
    }

    @Override
    public List<String> remarks() {
        return List.of();
    }

    @Override
    public void work(Shift shift) {
        if (shard < 0) {
            return;
        }
        Order order = orders.require(shift.task());
        if (shift.task().equals(FILL)) {
            fill(order);
        } else if (shift.task().startsWith(REWRITE)) {
            rewrite(order, new Rank(order.horizon(), shift.hold().token()));
        }
    }

    private void build(Crew crew, ClusterTime horizon) {
        Order order = orders.fix(FILL, () -> {
            target.awaitMajority();
            List<UUID> gone = new ArrayList<>();
            wanted().collections().forEach((name, wanted) -> {
                if (!name.inStaging() && !world.cluster.at(horizon).holds(name, wanted.uuid())) {
                    gone.add(wanted.uuid());
                }
            });
            return new Order(horizon, gone);
        });
        if (!crew.hasStarted(FILL)) {
            each(order.collections(), (name, wanted) -> {
                Name staging = staging(name, wanted);
                target.write(
                        null,
                        now -> now.get(staging).isPresent()
                                ? now
                                : now.with(staging, Stored.empty(world.cluster.newUuid())));
            });
        }
        crew.run(FILL);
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

    private void rewriteUntilExact(Crew crew) {
        List<UUID> kept = kept();
        for (int round = round(crew); ; round++) {
            Order order = orders.fix(SURVEY + round, () -> {
                ClusterTime horizon = target.now();
                target.awaitMajority();
                return new Order(horizon, kept);
            });
            crew.run(SURVEY + round);
            if (round > 0 && wrong(order, 0).isEmpty() && wrong(order, 1).isEmpty()) {
                return;
            }
            if (round == LAST_ROUND) {
                throw new Failure("documents still differ");
            }
            orders.fix(REWRITE + round, () -> order);
            crew.run(REWRITE + round);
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

    private static int round(Crew crew) {
        int round = 0;
        while (crew.hasStarted(SURVEY + (round + 1))) {
            round++;
        }
        return round;
    }

    private List<UUID> kept() {
        List<UUID> staged = orders.require(FILL).collections();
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
