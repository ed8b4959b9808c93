package cutline.sim;

import cutline.archive.Archive;
import cutline.archive.Group;
import cutline.base.Clock;
import cutline.base.Records;
import cutline.control.Control;
import cutline.control.Lease;
import cutline.control.MemoryTable;
import cutline.control.Row;
import cutline.control.Silence;
import cutline.restore.protocol.State;
import cutline.retention.Retention;
import cutline.store.MemoryStore;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.bson.BsonDocument;

/** Everything that is real in one simulated run: the time, the database, the store and the luck. */
final class World implements Clock {
    static final String INJECTED = "an injected fault";
    private static final Instant START = Instant.parse("2027-01-05T14:00:00Z");

    final Scheduler scheduler;
    final SplittableRandom random;
    final MemoryTable table = new MemoryTable(this);
    final MemoryStore store;
    /** These two reach the table and the store at once and without faults, for checking. */
    final Control control = new Control(table, new Silence());

    final Archive archive;
    final List<FakeGroup> groups;
    final OnlyTheCurrentHolder onlyTheCurrentHolder = new OnlyTheCurrentHolder(this);
    final OneOperationAtATime oneOperationAtATime = new OneOperationAtATime(this);

    final FakeCluster cluster = new FakeCluster(this);
    final ExactOrFailed exactOrFailed = new ExactOrFailed(this);

    /** The members of each group that takes files. Empty in other runs. */
    final Map<Group, FakeReplicaSet> files = new LinkedHashMap<>();

    /** Null unless the cluster is a standby. */
    FakeStandby standby;

    /** Runs with restores leave compaction out, which keeps them cheap. */
    boolean compacting = true;

    /** The chance that a restore meets an error that no retry would mend. */
    double lastingErrors;

    /** The chance that a request goes astray, and that it pauses, crashes or cuts off its process. */
    double requestFaults;

    double processFaults;

    /** Whether a process that may fail always pauses between reading a chain's tail and sealing it. */
    boolean slowSeals;

    /** The processes, by name, that a story has cut off from the database. */
    final Set<String> cutOff = new HashSet<>();

    /** Whether clients stop at times. If not, every scope counts as in use. */
    boolean fitfulClients;

    /** Whether an agent runs that would forget which times of a rewind can be read. */
    boolean hasOlderAgent;

    /** The store serves reads and takes no writes. */
    boolean storeFull;
    /** The keys that a sweep has deleted. Only the first world of a run is told. */
    final Set<String> swept = new HashSet<>();

    /** The start of its members' host names. Null in runs that have one cluster on one timeline, and check no owner. */
    String context;

    String deployment;
    /** Every process of this cluster has stopped for good. */
    boolean destroyed;

    private final long seed;

    World(long seed) {
        this.seed = seed;
        this.scheduler = new Scheduler();
        this.random = new SplittableRandom(seed);
        this.store = new MemoryStore() {
            @Override
            public <T, R> List<R> each(Collection<T> items, Function<T, R> call) {
                return items.stream().map(call).toList();
            }

            @Override
            public <R> Future<R> ahead(Supplier<R> calls) {
                return CompletableFuture.completedFuture(calls.get());
            }

            @Override
            public synchronized void delete(String key) {
                if (StackWalker.getInstance().walk(World::isSweeping)) {
                    swept.add(key);
                }
                super.delete(key);
            }

            @Override
            protected Instant date() {
                return now();
            }
        };
        this.archive = new Archive(store);
        this.groups = List.of(
                new FakeGroup(this, new Group("c", "config", Group.CONFIG_SHARD, Group.Role.CONFIG)),
                new FakeGroup(this, new Group("a", "east", "east", Group.Role.SHARD)),
                new FakeGroup(this, new Group("b", "west", "west", Group.Role.SHARD)));
    }

    /** A cluster on a snapshot of all of {@code original}'s disks. It has the same store, and nothing runs in it yet. */
    World(World original) {
        this.seed = original.seed;
        this.scheduler = original.scheduler;
        this.random = original.random;
        this.store = original.store;
        this.archive = original.archive;
        this.context = original.context;
        this.deployment = original.deployment;
        this.requestFaults = original.requestFaults;
        this.groups = original.groups.stream()
                .map(group -> new FakeGroup(this, group))
                .toList();
        original.table.list(List.of("")).forEach(row -> table.insert(row.id(), row.value()));
    }

    private static boolean isSweeping(Stream<StackWalker.StackFrame> callers) {
        return callers.anyMatch(caller -> caller.getClassName().equals(Retention.class.getName()));
    }

    /** Whatever the story throws comes out as an {@link AssertionError} that names the seed. */
    void run(Runnable story) {
        try {
            scheduler.run(story);
        } catch (Throwable thrown) {
            throw new AssertionError("seed " + seed + ": " + thrown.getMessage(), thrown);
        }
    }

    static boolean isInjected(RuntimeException e) {
        return INJECTED.equals(e.getMessage());
    }

    @Override
    public Instant now() {
        return START.plus(uptime());
    }

    @Override
    public Duration uptime() {
        return scheduler.now();
    }

    @Override
    public void sleep(Duration duration) {
        scheduler.sleep(duration);
    }

    FakeGroup config() {
        return groups.getFirst();
    }

    boolean areControlRowsDown() {
        return config().isDown()
                || files.values().stream().anyMatch(set -> set.holdsControlRows && set.primary() == null);
    }

    List<String> shardNames() {
        return groups.stream().skip(1).map(group -> group.group.shard()).toList();
    }

    /** The shards that a restore fills. */
    List<String> targets() {
        return files.isEmpty()
                ? shardNames()
                : files.keySet().stream().map(Group::shard).toList();
    }

    boolean strikes(double chance) {
        return random.nextDouble() < chance;
    }

    Duration upToSeconds(int seconds) {
        return Duration.ofMillis(random.nextInt(seconds * 1000));
    }

    void rowWritten(Row<BsonDocument> row) {
        if (row.id().startsWith("lease/")) {
            onlyTheCurrentHolder.leaseWritten(Records.fromDocument(row.value(), Lease.class));
        } else if (row.id().equals(State.rows(control).prefix())) {
            exactOrFailed.stateWritten(Records.fromDocument(row.value(), State.class));
        } else if (row.id().equals("lock")) {
            control.operations().running().ifPresent(oneOperationAtATime::locked);
        }
    }
}
