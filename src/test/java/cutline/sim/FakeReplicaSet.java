package cutline.sim;

import com.mongodb.MongoException;
import cutline.archive.Group;
import cutline.base.ClusterTime;
import cutline.mongo.OplogSize;
import cutline.restore.files.LateMemberWatch;
import cutline.sim.ReplicatedData.Entry;
import cutline.sim.ReplicatedData.Kind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Three members that replicate, elect and roll back, for restores by files. */
final class FakeReplicaSet {
    static final int MAJORITY = 2;
    private static final Duration TICK = Duration.ofMillis(100);
    private static final Duration SECOND = Duration.ofSeconds(1);
    private static final int TICKS_TO_WAIT = 50;
    private static final Comparator<FakeMongod> FRESHNESS = Comparator.<FakeMongod>comparingInt(member ->
                    member.oplog.isEmpty() ? 0 : member.oplog.getLast().term())
            .thenComparingInt(member -> member.oplog.size());

    final Group group;
    final List<FakeMongod> members;
    final List<Entry> committed = new ArrayList<>();
    final NoMemberServesWrongData invariants = new NoMemberServesWrongData(this);
    /** Otherwise only its agent's start command starts a member that has exited by itself. */
    final boolean supervised;
    /** As on a config shard, where stopping the members takes the control rows away. */
    boolean holdsControlRows;

    /** Whether each decided restore goes on to the switch. */
    final Map<String, Boolean> switches = new HashMap<>();

    final Map<String, String> reasons = new HashMap<>();
    /** The restores whose files are equally wrong on every member. */
    final Set<String> flawedWriters = new HashSet<>();

    /** The restores in which a range of staging has moved away before its documents came. */
    final Set<String> gaveAwayAnEmptyRange = new HashSet<>();
    /** Called when a member's barrier has gone up. */
    Consumer<FakeMongod> duringASwap = _ -> {};

    /** Called on an agent's thread, when it has decided to stop its member. */
    Consumer<FakeMongod> beforeAShutdown = _ -> {};

    /** Called when the primary's oplog has been searched for writes to staging. */
    Runnable afterASearch = () -> {};
    /** How far back a search can begin. */
    Duration searchable = Duration.ofDays(1);
    /** The holder dies just after its arm, and the restore is cancelled. */
    boolean endsAtTheArm;
    /** Something drops it just before the arm. */
    boolean losesTheTripwire;
    /** The server refuses the arm without waiting for a majority to hold that drop. */
    boolean rollsTheDropBack;

    boolean mayLeaveSlowMembers;

    /** For a member with the ballast. With none, it misses its checkpoint unless it is lucky. */
    Duration brakeLasts = Duration.ZERO;

    /** Whether files that go in without a second reading have been damaged. */
    Predicate<FakeMongod> rots = _ -> false;

    /** Counts the times that every fenced command on its way was made void. */
    int revocations;

    private final World world;
    /** By each entry's time. */
    private final List<Duration> appendedAt = new ArrayList<>(List.of(Duration.ZERO));

    private FakeMongod primary;
    private int term;
    private int time;
    private ClusterTime oldest = ClusterTime.MIN;

    /** It joins {@code world}. Its hosts' names begin with {@code prefix}. */
    FakeReplicaSet(World world, Group group, String prefix) {
        this.world = world;
        this.group = group;
        this.members = IntStream.range(0, 3)
                .mapToObj(i -> new FakeMongod(world, this, prefix + i))
                .toList();
        this.supervised = world.random.nextBoolean();
        this.holdsControlRows = world.strikes(0.3);
        world.files.put(group, this);
    }

    void run() {
        while (true) {
            world.sleep(TICK);
            members.forEach(this::tick);
            if (primary() == null && world.strikes(0.2)) {
                elect(anyMember());
            }
        }
    }

    FakeMongod anyMember() {
        return members.get(world.random.nextInt(members.size()));
    }

    /** Null if there is none. */
    FakeMongod primary() {
        if (primary != null
                && (!primary.serves()
                        || members.stream().filter(FakeMongod::answers).count() < MAJORITY)) {
            primary = null;
        }
        return primary;
    }

    void awaitPrimary(SimProcess process) {
        for (int i = 0; i < TICKS_TO_WAIT && primary() == null; i++) {
            process.sleep(TICK);
        }
    }

    /** It wraps only when told to. */
    OplogSize oplogSize() {
        return new OplogSize(oldest, ClusterTime.of(time, 1), 1, 1, Duration.ofDays(1));
    }

    /** Only what is committed last stays. */
    void wrapOplog() {
        oldest = ClusterTime.of(committed.getLast().time(), 1);
    }

    boolean isSearchableFrom(ClusterTime from) {
        return world.since(appendedAt.get(Math.toIntExact(from.seconds()))).compareTo(searchable) <= 0;
    }

    void stepDown() {
        primary = null;
    }

    Entry append(Kind kind, String restore) {
        FakeMongod writer = primary;
        Entry entry = new Entry(++time, term, kind, restore);
        appendedAt.add(world.uptime());
        writer.oplog.add(entry);
        writer.become(writer.data.after(entry));
        return entry;
    }

    /** Waits a while for a majority to hold all that the primary has. */
    boolean commit(SimProcess process) {
        awaitPrimary(process);
        Optional<Entry> entry = process.call(
                () -> Optional.ofNullable(primary()).map(_ -> append(Kind.OTHER, "")), FakeReplicaSet::lost);
        for (int i = 0; i < TICKS_TO_WAIT && entry.isPresent() && !committed.contains(entry.get()); i++) {
            process.sleep(TICK);
        }
        return entry.filter(committed::contains).isPresent();
    }

    static RuntimeException lost() {
        return new MongoException(World.INJECTED);
    }

    void advanceCommitPoint() {
        for (int count = primary.oplog.size(); count > committed.size(); count--) {
            int wanted = count;
            if (primary.oplog.get(count - 1).term() == term
                    && members.stream()
                                    .filter(member -> member.holds(wanted, primary.oplog))
                                    .count()
                            >= MAJORITY) {
                committed.addAll(primary.oplog.subList(committed.size(), count));
            }
        }
    }

    boolean canCommit() {
        return members.stream().filter(FakeMongod::serves).count() >= MAJORITY;
    }

    /** Among the members that can start. */
    boolean isFreshest(FakeMongod member) {
        return members.stream().allMatch(other -> FRESHNESS.compare(member, other) >= 0 || other.exitsAtEachStart());
    }

    boolean othersHoldAllCommitted(FakeMongod member) {
        return members.stream().allMatch(other -> other.equals(member) || other.holds(committed.size(), committed));
    }

    void watchLateMembers() {
        LateMemberWatch watch = new LateMemberWatch(world.control, group, _ -> {});
        while (true) {
            world.sleep(SECOND.multipliedBy(5));
            watch.look(
                    members.stream()
                            .collect(Collectors.toMap(
                                    member -> member.host,
                                    member -> member.timeAt(member.showsAsHealthy() ? member.oplog.size() : 0))),
                    oplogSize());
        }
    }

    void strikeAMember() {
        FakeMongod member = anyMember();
        switch (world.random.nextInt(5)) {
            case 0 -> stepDown();
            case 1 -> member.pace = world.random.nextDouble(0.01, 1);
            case 2 -> member.frozenUntil = world.uptime().plus(world.upToSeconds(60));
            default -> {
                member.kill();
                startAfter(member, world.upToSeconds(world.random.nextBoolean() ? 3 : 60));
            }
        }
    }

    /** The operator starts it once, and again only if the folder was in use. */
    void startAfter(FakeMongod member, Duration delay) {
        member.frozenUntil = supervised ? world.uptime().plus(delay) : Duration.ZERO;
        world.scheduler.spawn(() -> {
            world.sleep(delay);
            while (!member.start()) {
                world.sleep(SECOND);
            }
        });
    }

    boolean isAtRest() {
        return world.control.lateMembers(group).list().isEmpty()
                && members.stream()
                        .allMatch(member -> member.showsAsHealthy()
                                && member.holds(committed.size(), committed)
                                && !member.folder.isDamaged
                                && !member.folder.hasSide());
    }

    @Override
    public String toString() {
        return members.stream()
                .map(member -> member.host + " " + member.state
                        + (member.state == FakeMongod.State.DOWN && member.exitsAtEachStart() ? " by an arm" : "")
                        + (member.folder.hasSide() ? " with a side folder" : ""))
                .collect(Collectors.joining(", "));
    }

    private void tick(FakeMongod member) {
        member.tick();
        if (member.serves() && oldest.isAfter(member.timeAt(member.oplog.size()))) {
            // Once it has looked for a source, a member that is too stale enters that mode by itself.
            member.inMaintenance |= world.strikes(0.05);
        } else if (member.serves() && primary() != null && !member.equals(primary) && world.strikes(member.pace)) {
            member.follow(primary);
        }
        if (member.serves() && world.strikes(0.01)) {
            member.takeCheckpoint();
        }
        if (member.folder.isDamaged && member.serves() && world.strikes(0.005)) {
            member.exitAtABadBlock();
        }
        if (supervised && !member.isFrozen() && world.strikes(0.3)) {
            member.start();
        }
    }

    private void elect(FakeMongod candidate) {
        long votes = members.stream()
                .filter(voter -> voter.answers() && FRESHNESS.compare(candidate, voter) >= 0)
                .count();
        if (candidate.showsAsHealthy() && votes >= MAJORITY) {
            invariants.elected(candidate);
            primary = candidate;
            term++;
            append(Kind.OTHER, "");
        }
    }
}
