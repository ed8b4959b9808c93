package cutline.sim;

import com.mongodb.MongoException;
import cutline.base.Clock;
import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.past.Name;
import cutline.restore.plan.Scope;
import cutline.restore.protocol.Target;
import cutline.sim.ReplicatedData.Kind;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** The {@link FakeCluster} as one process reaches it for {@code restore}. Reads see what no majority holds yet. */
record FakeTarget(World world, SimProcess process, String restore) implements Target {
    /** Faults gather where a restore changes something, because that is where its races are. */
    private static final int RISK_OF_A_CHANGE = 12;

    @Override
    public int parallelism() {
        return 1;
    }

    @Override
    public boolean writesBlocked() {
        return call(() -> world.cluster.blocked);
    }

    @Override
    public void blockWrites(boolean blocked, UUID request) {
        awaitMajority();
        process.riskyCall(RISK_OF_A_CHANGE, () -> world.cluster.block(blocked, request), FakeTarget::lost);
    }

    @Override
    public Optional<Delivery> delivery(UUID request) {
        return call(() -> world.cluster.lastBlockChangeSince(request).map(change -> new Delivery(true, change)));
    }

    @Override
    public ClusterTime leadingTime() {
        return now();
    }

    /** The fake route sends no fenced command. */
    @Override
    public void revokeCommands() {}

    @Override
    public void resumeExpiry() {}

    @Override
    public void beginDeferredIndexes(Clock clock) {}

    @Override
    public ClusterTime now() {
        return call(world.cluster::tick);
    }

    @Override
    public Set<String> removedOf(List<String> shards) {
        return Set.of();
    }

    @Override
    public List<String> terms() {
        return call(() -> List.of("term " + world.cluster.term()));
    }

    @Override
    public void awaitMajority() {
        world.cluster.awaitMajority(process, call(world.cluster::term));
    }

    @Override
    public Map<Name, UUID> collections(Predicate<String> databases) {
        Map<Name, UUID> uuids = new TreeMap<>();
        read().collections().forEach((name, stored) -> uuids.put(name, stored.uuid()));
        return uuids;
    }

    @Override
    public List<Name> encrypted(Predicate<String> databases) {
        return List.of();
    }

    @Override
    public Optional<Name> anyIn(Scope scope) {
        return collections(scope::touches).keySet().stream()
                .filter(scope::covers)
                .findFirst();
    }

    @Override
    public void rename(Name from, UUID incoming, Name to, UUID outgoing) {
        mayBeRefused();
        write(
                null,
                now -> now.holds(from, incoming)
                                && (outgoing == null ? now.get(to).isEmpty() : now.holds(to, outgoing))
                        ? now.without(from).with(to, now.get(from).orElseThrow())
                        : now);
    }

    @Override
    public void drop(Name name, UUID uuid) {
        mayBeRefused();
        write(null, now -> now.holds(name, uuid) ? now.without(name) : now);
    }

    @Override
    public Map<UUID, UUID> movedSince(ClusterTime time, Set<UUID> collections) {
        return Map.of();
    }

    @Override
    public Optional<String> stagingChangeSince(ClusterTime time, Set<UUID> collections) {
        return Optional.empty();
    }

    @Override
    public Optional<String> indexChangeSince(ClusterTime time, Set<UUID> collections) {
        return Optional.empty();
    }

    @Override
    public Optional<String> clientWriteSince(ClusterTime time) {
        return call(() -> world.cluster.writtenByClientsSince(time).stream()
                .map(uuid -> "a write to " + uuid)
                .findFirst());
    }

    /** The fake route always blocks writes in the end, and puts back no single documents. */
    @Override
    public Optional<String> clientWriteSince(ClusterTime time, Set<UUID> collections) {
        return Optional.empty();
    }

    @Override
    public Optional<String> clientTransactionSince(ClusterTime time, Set<UUID> collections) {
        return Optional.empty();
    }

    @Override
    public boolean hasOpenTransactionOn(Predicate<String> databases, Predicate<Name> collections) {
        return false;
    }

    @Override
    public void readmitConfigMembers() {}

    @Override
    public boolean isInUseSince(ClusterTime time, Set<UUID> collections) {
        return !world.fitfulClients
                || call(() ->
                        !world.cluster.changedByClientsIn(time, ClusterTime.MAX).isEmpty());
    }

    @Override
    public boolean isRedefinedSince(ClusterTime time, Predicate<Name> names) {
        return false;
    }

    @Override
    public Optional<ClusterTime> closeTicket(String operation) {
        return Optional.empty();
    }

    @Override
    public boolean privilegedClientWroteSince(ClusterTime time) {
        return false;
    }

    @Override
    public List<String> privilegedClients() {
        return List.of();
    }

    @Override
    public Optional<String> shardWithTransactionPreparedFor(Duration span) {
        return call(Optional::empty);
    }

    @Override
    public void shutOutWorkers(ClusterTime time) {
        for (int shard = 0; shard < world.shardNames().size(); shard++) {
            int sealed = shard;
            call(() -> world.cluster.seal(sealed, new FakeCluster.Rank(time, 0)));
        }
    }

    @Override
    public Optional<String> writeSince(ClusterTime time, Set<UUID> collections) {
        return call(() -> world.cluster.writeSince(time, collections));
    }

    @Override
    public void clearStagingTraces(Predicate<Name> staging) {
        for (FakeReplicaSet set : world.files.values()) {
            SimStagedGroup group = new SimStagedGroup(world, set, process, restore);
            for (String operation : group.onPrimary(
                    primary -> new TreeSet<>(primary.data.staging().keySet()))) {
                if (staging.test(FakeMemberDisk.staging(operation))) {
                    group.commit(_ -> set.append(Kind.DROP_STAGING, operation));
                }
            }
        }
    }

    Contents read() {
        return call(world.cluster::now);
    }

    /** Takes effect at once, and returns when a majority holds it. */
    void write(UUID documentsOf, UnaryOperator<Contents> change) {
        int term = process.riskyCall(
                RISK_OF_A_CHANGE,
                () -> {
                    mayLoseReplication(RISK_OF_A_CHANGE);
                    world.cluster.change(restore, documentsOf, change);
                    return world.cluster.term();
                },
                FakeTarget::lost);
        world.cluster.awaitMajority(process, term);
    }

    @Override
    public void dropTripwire(String operation) {
        for (FakeReplicaSet set : world.files.values()) {
            set.switches.putIfAbsent(operation, false);
            new SimStagedGroup(world, set, process, operation).commit(_ -> set.append(Kind.DROP_TRIPWIRE, operation));
        }
    }

    void mayLoseReplication(int risk) {
        if (world.strikes(world.requestFaults * risk)) {
            world.cluster.loseReplicationFor(world.upToSeconds(20));
        }
    }

    <T> T call(Supplier<T> request) {
        return process.call(request, FakeTarget::lost);
    }

    /** As when an object is damaged, or a server refuses a command for good. */
    void mayBeRefused() {
        if (world.strikes(world.lastingErrors)) {
            throw new Failure("a lasting error");
        }
    }

    private static RuntimeException lost() {
        return new MongoException(World.INJECTED);
    }
}
