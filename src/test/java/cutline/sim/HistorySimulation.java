package cutline.sim;

import com.google.common.collect.Sets;
import cutline.archive.ArchiveView;
import cutline.archive.Span;
import cutline.archive.Withdrawal;
import cutline.backup.BackupRequest;
import cutline.backup.Backups;
import cutline.base.ClusterTime;
import cutline.base.Refused;
import cutline.chain.Chain;
import cutline.chain.Sequence;
import cutline.control.Operation;
import cutline.control.Result;
import cutline.control.Rows;
import cutline.control.Settings;
import cutline.owner.Standing;
import cutline.owner.TakeOvers;
import cutline.store.ObjectStore;
import cutline.store.StoreAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/**
 * One seeded run in which a cluster is copied, its disks or its bucket are put back, or a clock jumps. Every time that the
 * store offers must be from one of the real cluster's timelines, and the real cluster must go on backing up. It gets
 * help only on old disks with no deployment name, where it must ask for it.
 */
public final class HistorySimulation {
    static final StoreAddress STORE = new StoreAddress("bucket", "", null);

    private static final String LEDGER = "ledger/";
    private static final int MEMBERS = 2;
    private static final int OLD_DISKS = 2;
    private static final Duration SECOND = Duration.ofSeconds(1);
    /** From a sweep's listing until its first deletion. */
    private static final Duration SWEEP = Duration.ofMillis(1750);

    private static final Duration LONGEST_RECOVERY = Duration.ofMinutes(4);
    /** Longer than the groups' clocks differ, and than a request can be late. */
    private static final Duration DOWNTIME = Duration.ofSeconds(65);

    private final List<World> timelines = new ArrayList<>();
    private World world;
    private int backups;
    private boolean beforeASweep;

    /** Throws {@link AssertionError} if the seed breaks a promise. */
    public static final class Seeds implements LongConsumer {
        @Override
        public void accept(long seed) {
            HistorySimulation simulation = new HistorySimulation(seed);
            simulation.world.run(simulation::run);
        }
    }

    /** The bucket goes back between a merge and the sweep that follows it, which few other seeds meet. */
    public static final class PutBackBeforeASweep implements LongConsumer {
        @Override
        public void accept(long seed) {
            HistorySimulation simulation = new HistorySimulation(seed);
            simulation.beforeASweep = true;
            simulation.world.run(simulation::run);
        }
    }

    private HistorySimulation(long seed) {
        this.world = new World(seed);
    }

    private void run() {
        world.context = "production";
        world.requestFaults = world.random.nextDouble(0.002);
        world.control.settings().put(Rows.ONLY, new Settings(STORE, null, Housekeeping.RETAIN, false, null));
        int story = beforeASweep ? 4 : world.random.nextInt(5);
        if (story == OLD_DISKS && world.strikes(0.5)) {
            world.deployment = "production";
        }
        moveTo(world);
        requireBackup();
        switch (story) {
            case 0 -> copyBesideTheOriginal();
            case 1 -> copyWhileTheOriginalIsDown();
            case OLD_DISKS -> oldDisks();
            case 3 -> clockJump();
            default -> bucketPutBack();
        }
        requireBackup();
        observe(20);
    }

    /** With or without host names of its own. It must not give up standing back when the original later stops. */
    private void copyBesideTheOriginal() {
        World copy = snapshotSoon();
        copy.context = world.strikes(0.5) ? "staging" : world.context;
        observe(15);
        start(copy);
        observe(45);
        requireStandsBack(copy);
        Violation.unless(world.archive.view().window().spans().size() == 1, this, "the copy broke the log");
        restartAfterDowntime();
        requireStandsBack(copy);
    }

    private void copyWhileTheOriginalIsDown() {
        World copy = snapshotSoon();
        boolean sameHosts = world.strikes(0.5);
        copy.context = sameHosts ? world.context : "staging";
        // One that has the whole stored log can be told from the original only by its hosts.
        if (sameHosts || world.strikes(0.5)) {
            observe(10);
            awaitLogBeyond(copy);
        }
        start(copy);
        restartAfterDowntime();
        requireStandsBack(copy);
    }

    /** After a jump, the old disks are behind the store for a while. */
    private void oldDisks() {
        boolean named = world.deployment != null;
        if (named) {
            TakeOvers.nameDeployment(world.archive, world.deployment);
        }
        World old = snapshotSoon();
        if (world.strikes(0.5)) {
            jump(Duration.ofSeconds(150));
        }
        observe(20);
        awaitLogBeyond(old);
        world.destroyed = true;
        observe(DOWNTIME.toSeconds());
        moveTo(old);
        if (!named) {
            takeOverWhenAsked();
        }
    }

    private void awaitLogBeyond(World snapshot) {
        String config = world.config().group.id();
        Duration began = world.uptime();
        while (!world.archive
                .log(config)
                .tail()
                .state()
                .readThrough()
                .isAfter(snapshot.config().committed())) {
            Violation.unless(world.since(began).compareTo(LONGEST_RECOVERY) < 0, this, "the log stands still");
            world.sleep(SECOND);
        }
    }

    private void takeOverWhenAsked() {
        Duration began = world.uptime();
        while (Standing.refusal(world.control)
                .filter(why -> why.contains("init --take-over"))
                .isEmpty()) {
            Violation.unless(world.since(began).compareTo(LONGEST_RECOVERY) < 0, this, "no take-over is asked for");
            world.sleep(SECOND);
        }
        TakeOvers.give(world.control, STORE, world.archive, new FakeLeadingGroup(world));
    }

    private void clockJump() {
        jump(Duration.ofDays(30));
        requireBackup();
        observe(10);
        ClusterTime floor = world.archive.contents().floor();
        Violation.unless(
                !floor.instant().isAfter(world.now().minus(Housekeeping.RETAIN)),
                this,
                "history up to %s has expired at %s",
                floor.describe(),
                world.now());
    }

    private void bucketPutBack() {
        // A request that is lost makes a holder start again from the store, which would hide one that does not look.
        world.requestFaults = 0;
        ObjectStore store = world.store;
        Map<String, byte[]> earlier = store.list("").stream()
                .map(ObjectStore.Listed::key)
                .collect(Collectors.toMap(key -> key, store::require));
        observe(5 + world.random.nextInt(10));
        if (beforeASweep) {
            awaitMerge();
        }
        Set<String> superseded = supersededSpares();
        store.list("").forEach(object -> store.delete(object.key()));
        earlier.forEach(store::putIfAbsent);
        Set<String> holes = awaitRacingSweeps(earlier, superseded);
        world.sleep(Duration.ofSeconds(15).minus(SWEEP));
        requireBackup();
        // Only a sweep that was under way may leave a hole, in its own group. The oplogs still hold all the rest.
        List<Withdrawal> lost = world.archive.view().withdrawn().stream()
                .filter(times -> !times.isForDamage()
                        || !groupsOf(holes).contains(times.cause().group()))
                .toList();
        Violation.unless(lost.isEmpty(), this, "times were lost with the bucket: %s", lost);
    }

    /** Returns the keys that they delete. No other object may change, but for a new holder's plugs in the slots that it finds unused, and its strays. */
    private Set<String> awaitRacingSweeps(Map<String, byte[]> earlier, Set<String> superseded) {
        Set<String> unused = Sets.union(uncommitted(world.archive::log), uncommitted(world.archive::layers));
        world.swept.clear();
        world.sleep(SWEEP);
        Set<String> swept = Set.copyOf(Sets.intersection(world.swept, earlier.keySet()));
        // A chain whose newest link is swept has not used that link's slots.
        Set<String> shortened = groupsOf(Sets.filter(swept, key -> key.contains(Chain.LINKS)));
        earlier.forEach((key, bytes) -> Violation.unless(
                Arrays.equals(bytes, world.store.get(key).orElse(null))
                        || swept.contains(key)
                        || unused.contains(key)
                        || (world.store.get(key).isEmpty() && (superseded.contains(key) || isBeyondAHole(key, swept)))
                        || (key.contains("/slots/") && !Collections.disjoint(shortened, groupsOf(Set.of(key)))),
                this,
                "%s has changed, though no sweep deleted it",
                key));
        return swept;
    }

    /** The spares of the ledger's earlier versions. Whoever wrote the next version may have a delete on its way. */
    private Set<String> supersededSpares() {
        String newest = Sequence.SPARES + world.store.list(LEDGER, 1).getFirst().key();
        return world.store.list(Sequence.SPARES + LEDGER).stream()
                .map(ObjectStore.Listed::key)
                .filter(spare -> !spare.equals(newest))
                .collect(Collectors.toSet());
    }

    /** Whether a sweep took an earlier link of this log that no layer has. The log's holder then reads the oplog again. */
    private boolean isBeyondAHole(String key, Set<String> swept) {
        return world.groups.stream().map(group -> group.group.id()).anyMatch(id -> {
            Chain<?, ?> log = world.archive.log(id);
            return key.startsWith(log.folder() + Chain.LINKS)
                    && LongStream.range(world.archive.layers(id).tail().state().nextLogLink(), log.indexOf(key))
                            .mapToObj(log::linkKey)
                            .anyMatch(swept::contains);
        });
    }

    private Set<String> uncommitted(Function<String, Chain<?, ?>> chainOf) {
        return world.groups.stream()
                .map(group -> chainOf.apply(group.group.id()))
                .flatMap(chain -> chain.tail().reserved().stream().map(chain::slotKey))
                .collect(Collectors.toSet());
    }

    private Set<String> groupsOf(Set<String> keys) {
        return world.groups.stream()
                .map(group -> group.group.id())
                .filter(id -> keys.stream().anyMatch(key -> key.startsWith("groups/" + id + "/")))
                .collect(Collectors.toSet());
    }

    private void awaitMerge() {
        String links = world.archive.layers(world.config().group.id()).folder() + Chain.LINKS;
        List<ObjectStore.Listed> newest = world.store.list(links, 1);
        while (world.store.list(links, 1).equals(newest)) {
            world.sleep(Duration.ofMillis(1));
        }
    }

    /** A backup may be running in the snapshot. */
    private World snapshotSoon() {
        if (world.strikes(0.5)) {
            startBackup(world);
        }
        world.sleep(world.upToSeconds(4));
        return new World(world);
    }

    private void restartAfterDowntime() {
        world.destroyed = true;
        World same = new World(world);
        observe(DOWNTIME.toSeconds());
        moveTo(same);
    }

    private void jump(Duration by) {
        ClusterTime future = ClusterTime.of(world.now().plus(by).getEpochSecond(), 0);
        world.groups.forEach(group -> group.tick(future));
    }

    private void moveTo(World next) {
        world = next;
        timelines.add(next);
        start(next);
    }

    private static void start(World cluster) {
        for (FakeGroup group : cluster.groups) {
            for (int member = 0; member < MEMBERS; member++) {
                SimAgent.keepRunning(cluster, group, cluster.context + "-" + group.group.name() + member, false);
            }
            cluster.scheduler.spawn(() -> {
                for (; !cluster.destroyed; cluster.sleep(cluster.upToSeconds(1))) {
                    group.writeSomething();
                }
            });
        }
    }

    private void requireStandsBack(World copy) {
        Violation.unless(Standing.refusal(copy.control).isPresent(), this, "a copy does not stand back");
        Violation.unless(startBackup(copy).isEmpty(), this, "a copy started a backup");
    }

    /** It is refused for as long as the store's history is in the cluster's future. */
    private void requireBackup() {
        Duration began = world.uptime();
        Optional<String> running = Optional.empty();
        List<ClusterTime> acknowledged = List.of();
        while (true) {
            Violation.unless(
                    world.since(began).compareTo(LONGEST_RECOVERY) < 0,
                    this,
                    "no backup is done: %s",
                    world.control.operations().results().list().stream()
                            .map(row -> row.value().reason())
                            .distinct()
                            .toList());
            Optional<Result> result = running.flatMap(world.control.operations()::result);
            if (result.filter(Result::done).isPresent()) {
                new ExactlyOneTime(world)
                        .checkDone(result.get().id(), result.get().time(), acknowledged);
                return;
            }
            if (running.isEmpty() || result.isPresent()) {
                acknowledged = world.groups.stream().map(FakeGroup::committed).toList();
                running = startBackup(world);
            }
            world.sleep(SECOND);
        }
    }

    private Optional<String> startBackup(World cluster) {
        String id = Operation.id(cluster.now(), "n" + backups++);
        try {
            Backups.start(
                    cluster.control,
                    Backups.operation(id, "client", cluster.now(), new BackupRequest(cluster.strikes(0.3), 0)));
            return Optional.of(id);
        } catch (Refused refused) {
            return Optional.empty();
        }
    }

    private void observe(long seconds) {
        world.sleep(Duration.ofSeconds(seconds));
        ArchiveView view = world.archive.view();
        for (Span span : view.window().spans()) {
            requireOneTimeline(view, span.from());
            requireOneTimeline(view, span.to());
        }
    }

    private void requireOneTimeline(ArchiveView view, ClusterTime time) {
        List<World> earlier = timelines.subList(0, timelines.size() - 1);
        if (earlier.stream().noneMatch(timeline -> new ExactlyOneTime(timeline).holds(view, time))) {
            new ExactlyOneTime(world).check(view, time);
        }
    }
}
