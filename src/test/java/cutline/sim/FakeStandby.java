package cutline.sim;

import com.mongodb.MongoException;
import cutline.archive.Group;
import cutline.base.ClusterTime;
import cutline.base.Fenced;
import cutline.job.HeldLease;
import cutline.job.Job;
import cutline.standby.protocol.Follower;
import cutline.standby.protocol.Obstacle;
import cutline.standby.protocol.Pairing;
import cutline.standby.protocol.Promotion;
import cutline.standby.protocol.ShardReport;
import cutline.standby.protocol.StandbyLeader;
import cutline.standby.protocol.StandbyShard;
import cutline.standby.protocol.StandbySite;
import cutline.standby.protocol.StandbyState;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The shards of a standby, each of which holds one time of the source or a mixture, behind the cluster's fences. */
final class FakeStandby {
    private static final int RISK_OF_A_CHANGE = 6;

    private final World world;
    private final Map<String, Held> shards = new TreeMap<>();
    private ClusterTime routedAt;

    /** The standbys whose operator has resumed them after being told of an obstacle. */
    final Set<String> allowedToLoad = new HashSet<>();

    private static final class Held {
        boolean hasCopies;

        /** Null while it is a mixture. */
        ClusterTime time;

        boolean named;
        boolean proved;

        /** The source's log does not lead on from what it holds. */
        boolean cutOff;
    }

    FakeStandby(World world) {
        this.world = world;
        empty();
    }

    void empty() {
        world.groups.forEach(group -> shards.put(group.group.shard(), new Held()));
        routedAt = null;
    }

    void breakALog() {
        Held held = shards.get(world.shardNames().get(world.random.nextInt(2)));
        held.cutOff |= held.hasCopies;
    }

    void requirePromotedTo(ClusterTime time) {
        for (String shard : world.shardNames()) {
            Held held = shards.get(shard);
            Violation.unless(
                    held.named && held.proved && time.equals(held.time) && time.equals(routedAt),
                    world.exactOrFailed,
                    "a promotion to %s succeeded with %s at %s and the routes of %s",
                    time,
                    shard,
                    held.time,
                    routedAt);
        }
    }

    void requireNoCopies() {
        shards.forEach((shard, held) -> Violation.unless(
                !held.hasCopies, world.exactOrFailed, "an abandoned standby left copies on %s", shard));
    }

    Job follower(SimProcess process) {
        return heldLease -> new Follower(heldLease).run(new Shard(process, heldLease), null);
    }

    Job leader(SimProcess process, String operation) {
        FakeTarget target = new FakeTarget(world, process, operation);
        return heldLease -> new StandbyLeader(operation, heldLease, new Site(target, heldLease), target).run(null);
    }

    private final class Shard implements StandbyShard {
        private final SimProcess process;
        private final HeldLease heldLease;
        private final String name;
        private FakeCluster.Rank rank;

        Shard(SimProcess process, HeldLease heldLease) {
            this.process = process;
            this.heldLease = heldLease;
            this.name = heldLease.lease().group().shard();
        }

        @Override
        public void takeOver(StandbyState state) {
            rank = new FakeCluster.Rank(state.since(), heldLease.token());
            request(() -> world.cluster.seal(number(), rank));
        }

        @Override
        public ShardReport.Stand follow(Group source, ClusterTime horizon, boolean leap) {
            if (!horizon.equals(shards.get(name).time)) {
                moveTo(horizon);
            }
            return rest();
        }

        @Override
        public ShardReport.Stand rest() {
            return new ShardReport.Stand(shards.get(name).time, null);
        }

        @Override
        public void startOver() {
            Violation.unless(
                    allowedToLoad.contains(heldLease.lease().job()),
                    FakeStandby.this,
                    "%s gave up its copies unasked",
                    name);
            discard();
        }

        @Override
        public void prepare(StandbyState state) {
            if (state.sourceOf(name).isPresent()) {
                moveTo(state.promotion().time());
            }
        }

        @Override
        public void name(StandbyState state) {
            mayBeRefused();
            change(held -> held.named = true);
        }

        @Override
        public void prove(StandbyState state) {
            mayBeRefused();
            change(held -> held.proved = true);
        }

        @Override
        public void discard() {
            change(held -> shards.put(name, held.named ? held : new Held()));
        }

        private void moveTo(ClusterTime time) {
            if (shards.get(name).cutOff) {
                throw new Obstacle("its log has a gap");
            }
            change(held -> {
                held.hasCopies = true;
                held.time = null;
            });
            mayBeRefused();
            change(held -> held.time = time);
        }

        private void mayBeRefused() {
            new FakeTarget(world, process, "").mayBeRefused();
        }

        private void change(Consumer<Held> change) {
            request(() -> {
                boolean current = world.cluster.isSealedBy(number(), rank);
                if (current) {
                    change.accept(shards.get(name));
                }
                return current;
            });
        }

        private void request(Supplier<Boolean> accepted) {
            if (!process.riskyCall(RISK_OF_A_CHANGE, accepted, () -> new MongoException(World.INJECTED))) {
                throw new Fenced("a newer holder has sealed this shard", heldLease.token());
            }
        }

        private int number() {
            return world.shardNames().indexOf(name);
        }
    }

    private final class Site implements StandbySite {
        private final FakeTarget target;
        private final HeldLease heldLease;

        Site(FakeTarget target, HeldLease heldLease) {
            this.target = target;
            this.heldLease = heldLease;
        }

        @Override
        public void requireSuitable() {
            target.mayBeRefused();
        }

        @Override
        public StandbyState.Sighting look(List<Pairing> known) {
            return target.call(() -> new StandbyState.Sighting(
                    ClusterTime.of(world.now().getEpochSecond() / 2 * 2, 1), pairs(known), null));
        }

        @Override
        public StandbySite.Checked plan(StandbyState state) {
            target.mayBeRefused();
            return target.call(
                    () -> new StandbySite.Checked(pairs(state.source().pairs()), List.of()));
        }

        @Override
        public void requireOffered(ClusterTime time) {
            target.mayBeRefused();
        }

        /** The test for the phase stands in for the fence of commands. */
        @Override
        public void route(StandbyState state) {
            target.mayBeRefused();
            heldLease.renew();
            target.call(() ->
                    routedAt = StandbyState.of(world.control, state.operation()).equals(Optional.of(state))
                            ? state.promotion().time()
                            : routedAt);
        }

        @Override
        public void allowMigrations(StandbyState state) {
            target.mayBeRefused();
        }

        /** Fenced as {@link #route} is. */
        @Override
        public void removeNamed(StandbyState state) {
            target.call(() -> {
                if (StandbyState.of(world.control, state.operation()).equals(Optional.of(state))) {
                    empty();
                }
                return state;
            });
        }

        @Override
        public void forget(Promotion promotion) {}

        private List<Pairing> pairs(List<Pairing> known) {
            return Pairing.extend(
                    known,
                    world.groups.stream().skip(1).map(group -> group.group).toList(),
                    world.shardNames());
        }
    }
}
