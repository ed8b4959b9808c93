package cutline.sim;

import com.google.common.collect.Sets;
import com.mongodb.MongoException;
import cutline.base.ClusterTime;
import cutline.past.Name;
import cutline.sim.Contents.Stored;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.UnaryOperator;

/** The data that restores change, with its whole history, a write block, and elections that roll changes back. */
final class FakeCluster {
    private static final int NAMES = 4;

    private final World world;
    private final NavigableMap<ClusterTime, Change> history = new TreeMap<>();
    private final Map<String, Contents> wanted = new HashMap<>();
    private final Map<Integer, Rank> fences = new HashMap<>();
    private ClusterTime newest = ClusterTime.MIN;

    /** While it is set, no later change is durable. */
    private ClusterTime stuckAt;

    private int term;
    private int counter;
    boolean blocked;
    private final Map<UUID, ClusterTime> blockRequests = new HashMap<>();
    private final NavigableMap<ClusterTime, Boolean> blockChanges = new TreeMap<>(Map.of(ClusterTime.MIN, false));

    /** {@code restore} is null for a client's change, and {@code written} unless it wrote a collection's documents. */
    record Change(Contents result, String restore, UUID written) {}

    /** As a rewind ranks its workers. */
    record Rank(ClusterTime horizon, long token) {
        boolean outranks(Rank other) {
            return horizon.equals(other.horizon) ? token > other.token : horizon.isAfter(other.horizon);
        }
    }

    FakeCluster(World world) {
        this.world = world;
        history.put(ClusterTime.MIN, new Change(Contents.NOTHING, null, null));
    }

    /** Later than every time so far, in every group. */
    ClusterTime tick() {
        for (FakeGroup group : world.groups) {
            newest = group.tick(newest);
        }
        return newest;
    }

    Contents now() {
        return history.lastEntry().getValue().result();
    }

    Contents at(ClusterTime time) {
        return history.floorEntry(time).getValue().result();
    }

    NavigableMap<ClusterTime, Change> history() {
        return history;
    }

    /** Stands in for the fold, which has an invariant of its own. */
    void want(String restore, ClusterTime time) {
        wanted.put(restore, at(time));
    }

    Contents wantedBy(String restore) {
        return wanted.get(restore);
    }

    boolean hasRestores() {
        return !wanted.isEmpty();
    }

    UUID newUuid() {
        return new UUID(0, ++counter);
    }

    void change(String restore, UUID written, UnaryOperator<Contents> change) {
        Contents before = now();
        Contents after = change.apply(before);
        if (!after.equals(before)) {
            ClusterTime time = tick();
            history.put(time, new Change(after, restore, written));
            if (restore != null && !after.visible().equals(before.visible())) {
                world.exactOrFailed.liveDataChanged(restore, time);
            }
        }
    }

    /** A client writes, creates, drops or redefines something. An {@code intruder} only writes, but past the block. */
    void serveClient(boolean intruder) {
        Name name = new Name("db", "c" + world.random.nextInt(NAMES));
        Stored stored = now().collections().get(name);
        if (blocked && !(intruder && stored != null)) {
            return;
        }
        if (stored == null) {
            change(null, null, contents -> contents.with(name, Stored.empty(newUuid())));
        } else if (intruder || world.strikes(0.7)) {
            change(
                    null,
                    stored.uuid(),
                    contents -> contents.with(name, stored.with(world.random.nextInt(2), ++counter)));
        } else if (world.strikes(0.5)) {
            change(null, null, contents -> contents.without(name));
        } else if (world.control.operations().running().isEmpty()) {
            // Nothing proves that a view was left alone while a stale leader had lifted the block.
            change(null, null, contents -> contents.withView(++counter));
        }
    }

    Optional<String> writeSince(ClusterTime time, Set<UUID> collections) {
        return history.tailMap(time, false).entrySet().stream()
                .filter(change -> change.getValue().written() != null
                        && collections.contains(change.getValue().written()))
                .map(change -> "a write at " + change.getKey())
                .findFirst();
    }

    boolean block(boolean wanted, UUID request) {
        blockRequests.put(request, tick());
        if (blocked != wanted) {
            blocked = wanted;
            blockChanges.put(tick(), wanted);
        }
        return blocked;
    }

    Optional<ClusterTime> lastBlockChangeSince(UUID request) {
        ClusterTime blockChanged = blockChanges.lastKey();
        return Optional.ofNullable(blockRequests.get(request))
                .map(arrival -> blockChanged.isAfter(arrival) ? blockChanged : ClusterTime.MIN);
    }

    List<UUID> writtenByClientsSince(ClusterTime time) {
        return history.tailMap(time, false).values().stream()
                .filter(change -> change.restore() == null && change.written() != null)
                .map(Change::written)
                .toList();
    }

    /** The collections that clients have written to, created or dropped. */
    Set<Name> changedByClientsIn(ClusterTime after, ClusterTime through) {
        Set<Name> names = new TreeSet<>();
        history.subMap(after, false, through, true).forEach((time, change) -> {
            if (change.restore() == null) {
                Contents before = history.lowerEntry(time).getValue().result();
                Sets.symmetricDifference(
                                before.collections().entrySet(),
                                change.result().collections().entrySet())
                        .forEach(collection -> names.add(collection.getKey()));
            }
        });
        return names;
    }

    /** At any moment, as a stale leader may lift the block again. */
    boolean wasBlockedIn(ClusterTime from, ClusterTime through) {
        return blockChanges.floorEntry(from).getValue()
                || blockChanges.subMap(from, false, through, true).containsValue(true);
    }

    boolean seal(int shard, Rank rank) {
        return fences.merge(shard, rank, (old, _) -> old.outranks(rank) ? old : rank)
                .equals(rank);
    }

    boolean isSealedBy(int shard, Rank rank) {
        return rank.equals(fences.get(shard));
    }

    /** A seal that only shuts workers out has no token. */
    boolean isSealedByAWorker() {
        return fences.values().stream().anyMatch(rank -> rank.token() != 0);
    }

    int term() {
        return term;
    }

    boolean isDurable(ClusterTime time) {
        return stuckAt == null || !time.isAfter(stuckAt);
    }

    /** Throws, as the server does, if the primary of {@code sentIn} was replaced first. */
    void awaitMajority(SimProcess process, int sentIn) {
        while (stuckAt != null && term == sentIn) {
            process.sleep(Duration.ofMillis(500));
        }
        if (term != sentIn) {
            throw new MongoException(World.INJECTED);
        }
    }

    /** The secondaries fall behind. Then they catch up, or one of them is elected and what it lacks is lost. */
    void loseReplicationFor(Duration length) {
        if (stuckAt == null) {
            stuckAt = tick();
            world.scheduler.spawn(() -> {
                world.sleep(length);
                if (world.strikes(0.7)) {
                    history.tailMap(stuckAt, false).clear();
                    term++;
                }
                stuckAt = null;
            });
        }
    }
}
