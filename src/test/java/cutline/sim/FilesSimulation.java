package cutline.sim;

import com.google.common.base.Verify;
import cutline.control.Operation;
import cutline.control.Result;
import cutline.sim.ReplicatedData.Documents;
import cutline.sim.ReplicatedData.Kind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.bson.BsonDocument;

/**
 * One seeded run of restores by files on a group of three, with the real holder's steps and the real member's duty. Agents and
 * members are killed and frozen, primaries change, restores are cancelled, files are flawed, and one member's disk rots, is emptied
 * or is put back. In the calm, every member must come back with nothing left in its folder, a restore that waits must stop none,
 * and a member that is slow, or down for one restore or two, must follow without an initial sync.
 */
public final class FilesSimulation {
    private static final Duration STORM = Duration.ofMinutes(2);
    /** The longest pause, freeze or late request. */
    private static final Duration SETTLING = Duration.ofSeconds(60);

    private static final Duration LONGEST_RECOVERY = Duration.ofMinutes(10);
    private static final Duration LONGEST_FREEZE = Duration.ofMinutes(3);
    private static final Duration STALLED_BUT_NOT_LOST = Duration.ofMinutes(4);
    private static final Duration FIRST_PAUSE = Duration.ofSeconds(20);
    private static final Duration BRAKE = Duration.ofSeconds(15);
    private static final Duration SECOND = Duration.ofSeconds(1);

    private final World world;
    private final FakeReplicaSet set;
    private boolean storming = true;
    private boolean lostADisk;
    private boolean agentIsFrozen;
    private Runnable oldDisk;
    private int restores;
    private int startsByTheOperator;

    /** See {@link Simulation.Seeds}. */
    public static final class Seeds implements LongConsumer {
        @Override
        public void accept(long seed) {
            FilesSimulation simulation = new FilesSimulation(seed);
            simulation.world.run(simulation::run);
        }
    }

    /** The storm seldom leaves one verified member beside two that have stalled and still vote. */
    public static final class TwoBuildsStandStill implements LongConsumer {
        @Override
        public void accept(long seed) {
            FilesSimulation simulation = new FilesSimulation(seed);
            simulation.world.run(simulation::stallTwoBuilds);
        }
    }

    /** Nor does it often end a restore just after its arm while a member is away. */
    public static final class EndsAtTheArm implements LongConsumer {
        @Override
        public void accept(long seed) {
            FilesSimulation simulation = new FilesSimulation(seed);
            simulation.set.endsAtTheArm = true;
            simulation.world.run(() -> simulation.missAFailedRestore(simulation.set.members.getLast()));
        }
    }

    /** Or drop the tripwire at the last moment while one is away. */
    public static final class LosesTheTripwire implements LongConsumer {
        @Override
        public void accept(long seed) {
            FilesSimulation simulation = new FilesSimulation(seed);
            simulation.set.losesTheTripwire = true;
            simulation.world.run(() -> simulation.missAFailedRestore(simulation.set.members.getLast()));
        }
    }

    /** Or have the arm meet a drop that an election then rolls back, so that no search finds it. */
    public static final class MissesTheTripwire implements LongConsumer {
        @Override
        public void accept(long seed) {
            FilesSimulation simulation = new FilesSimulation(seed);
            simulation.set.losesTheTripwire = true;
            simulation.set.rollsTheDropBack = true;
            simulation.world.run(() -> simulation.missAFailedRestore(simulation.set.members.getLast()));
        }
    }

    /**
     * The group must recover from a bad block on one member while another exits at the arm of a restore that it has missed. Returns
     * whether that took the operator.
     */
    static boolean needsAStartAfterABadBlock(long seed) {
        FilesSimulation simulation = new FilesSimulation(seed);
        simulation.world.run(simulation::meetABadBlockBesideAnOldDisk);
        return simulation.startsByTheOperator > 0;
    }

    /** Whether a member that meets the ends of two restores at once is synced afresh. */
    static boolean syncsAfterTwoMissedRestores(long seed) {
        FilesSimulation simulation = new FilesSimulation(seed);
        FakeMongod away = simulation.set.members.getLast();
        simulation.world.run(() -> simulation.missTwoRestores(away));
        Verify.verify(away.timesSetAside == 0 || away.fetchedASecondArm, "it was synced for another reason");
        return away.timesSetAside > 0;
    }

    /** Whether a member with a disk from before a restore serves as a secondary, and then exits. */
    static boolean exitsAfterServingFromAnOldDisk(long seed) {
        return exitsAfterServingFromAnOldDisk(seed, Duration.ZERO);
    }

    /** The same, where it has minutes of oplog to replicate first. A supervisor can win the lock at several stops. */
    static boolean goesOnServingFromAnOldDisk(long seed) {
        return exitsAfterServingFromAnOldDisk(seed, Duration.ofMinutes(5));
    }

    private static boolean exitsAfterServingFromAnOldDisk(long seed, Duration catchingUp) {
        FilesSimulation simulation = new FilesSimulation(seed);
        FakeMongod member = simulation.set.members.getLast();
        simulation.world.run(() -> simulation.putBackADiskFromBeforeARestore(member, catchingUp));
        return member.crashesAtAnArm > 0;
    }

    /** Whether such a member shows as healthy for more than a few seconds, while its group cannot spare it. */
    static boolean passesForHealthyWhileNeeded(long seed) {
        FilesSimulation simulation = new FilesSimulation(seed);
        FakeMongod member = simulation.set.members.getLast();
        simulation.world.run(() -> {
            simulation.loseAPeerAsItIsStopped(member);
            simulation.world.sleep(BRAKE);
        });
        return member.showsAsHealthy();
    }

    /** Whether it is left unsynced if its agent finds it in maintenance, as an earlier agent left it. */
    static boolean isLeftInMaintenance(long seed) {
        FilesSimulation simulation = new FilesSimulation(seed);
        FakeMongod member = simulation.set.members.getLast();
        simulation.world.run(() -> {
            simulation.putBackAnOldDisk(member);
            simulation.await("its start", member::serves);
            member.inMaintenance = true;
            Duration began = simulation.world.uptime();
            int lost = member.locksLostToASupervisor;
            simulation.await(
                    "its sync",
                    () -> member.timesSetAside > 0
                            || simulation.world.since(began).compareTo(timeToSync(member.locksLostToASupervisor - lost))
                                    >= 0);
        });
        return simulation.lostADisk && member.timesSetAside == 0;
    }

    /** Its agent pauses after each stop at which the supervisor wins the lock, twice as long each time. */
    private static Duration timeToSync(int locksLost) {
        return SETTLING.plus(FIRST_PAUSE.multipliedBy((1L << locksLost) - 1));
    }

    /** Whether its agent goes through with a stop that it decided on before another member was lost. */
    static boolean isStoppedThoughNeeded(long seed) {
        FilesSimulation simulation = new FilesSimulation(seed);
        FakeMongod member = simulation.set.members.getLast();
        AtomicBoolean stopped = new AtomicBoolean();
        simulation.world.run(() -> {
            String run = simulation.loseAPeerAsItIsStopped(member);
            simulation.world.sleep(SETTLING);
            stopped.set(!run.equals(member.folder.run));
        });
        return stopped.get();
    }

    /** Whether a late member that falls off the oplog as it takes its files comes back, by exactly one sync. */
    static boolean isSyncedAfterFallingOff(long seed) {
        FilesSimulation simulation = new FilesSimulation(seed);
        FakeMongod late = simulation.set.members.getLast();
        simulation.world.run(() -> simulation.wrapTheOplogDuringALateSwap(late));
        return late.timesSetAside == 1;
    }

    /** Whether a group that holds the control rows stays without a primary, once it has lost a second member. */
    static boolean lateMemberWaitsForAPrimary(long seed) {
        FilesSimulation simulation = new FilesSimulation(seed);
        simulation.set.holdsControlRows = true;
        simulation.world.run(simulation::loseAPeerOfALateMember);
        return simulation.set.primary() == null;
    }

    /** Whether the arm stops a member that has joined, with no agent, at some moment after the build began. */
    static boolean stopsAMemberWithoutLeave(long seed) {
        FilesSimulation simulation = new FilesSimulation(seed);
        FakeMongod joined = simulation.set.members.getLast();
        simulation.world.run(() -> simulation.restoreBesideAStranger(joined));
        return joined.crashesAtAnArm > 0;
    }

    /** Whether a late member shows as healthy with what its restore has discarded, for longer than its agent takes to look. */
    static boolean servesDiscardedData(long seed) {
        FilesSimulation simulation = new FilesSimulation(seed);
        AtomicBoolean served = new AtomicBoolean();
        simulation.world.run(() -> served.set(simulation.watchALateMember(simulation.set.members.getLast())));
        return served.get();
    }

    private FilesSimulation(long seed) {
        this.world = new World(seed);
        this.set = new FakeReplicaSet(world, world.config().group, "member");
    }

    private void run() {
        start();
        storm();
        calmDown();
    }

    private void stallTwoBuilds() {
        start();
        set.brakeLasts = BRAKE;
        set.members.stream().skip(1).forEach(member -> member.buildPace = 0);
        world.scheduler.spawn(() -> {
            world.sleep(STALLED_BUT_NOT_LOST);
            set.members.forEach(member -> member.buildPace = 1);
        });
        await(restoreInTheCalm(), this::isAtRest);
    }

    private void missAFailedRestore(FakeMongod away) {
        start();
        set.brakeLasts = BRAKE;
        keepDown(away);
        startRestore();
        await("its end", () -> world.control.operations().running().isEmpty());
        away.buildPace = set.losesTheTripwire ? 0 : 1;
        set.startAfter(away, SECOND);
        requireReturnWithoutASync(away);
    }

    private void restoreBesideAStranger(FakeMongod joined) {
        start();
        joined.buildPace = 0;
        if (world.random.nextBoolean()) {
            set.beforeAShutdown = _ -> joined.mayBeStopped = false;
        } else {
            joined.mayBeStopped = false;
        }
        startRestore();
        String id = world.control.operations().running().orElseThrow().id();
        await(id, () -> isAtRest() && joined.data.liveFrom().equals(id));
    }

    private boolean watchALateMember(FakeMongod late) {
        start();
        set.brakeLasts = BRAKE;
        set.mayLeaveSlowMembers = true;
        boolean down = world.random.nextBoolean();
        if (down) {
            keepDown(late);
        }
        late.buildNeverEnds = !down;
        String id = restoreInTheCalm();
        late.pace = 0.02;
        late.buildPace = 1;
        late.buildNeverEnds = false;
        if (down) {
            set.startAfter(late, SECOND.multipliedBy(5));
        }

        int[] looks = new int[2];
        await("the late member's return", () -> {
            looks[0] = late.showsAsHealthy() && !late.data.liveFrom().equals(id) ? looks[0] + 1 : 0;
            looks[1] = Math.max(looks[0], looks[1]);
            return isAtRest();
        });
        Violation.unless(late.timesSetAside == 0, this, "%s was synced afresh in the calm", late.host);
        return looks[1] > 1;
    }

    private void missTwoRestores(FakeMongod away) {
        start();
        set.brakeLasts = BRAKE;
        keepDown(away);
        restoreInTheCalm();
        restoreInTheCalm();
        away.buildPace = 1;
        set.startAfter(away, SECOND);
        await("its start", away::serves);
        away.fetchAllAtOnce();
        // While the group cannot commit, the agent may not cut the second arm off the member's oplog.
        set.members.stream()
                .filter(member -> !member.equals(away) && !member.equals(set.primary()))
                .forEach(peer -> peer.frozenUntil = world.uptime().plusSeconds(20));
        await("the late member's return", this::isAtRest);
    }

    private void putBackADiskFromBeforeARestore(FakeMongod member, Duration catchingUp) {
        putBackAnOldDisk(member);
        await("a secondary on the old disk", member::serves);
        member.crashesAtAnArm = 0;
        if (catchingUp.isPositive()) {
            world.sleep(catchingUp);
        }
        member.pace = 1;
        await("the member's return", this::isAtRest);
    }

    private void putBackAnOldDisk(FakeMongod member) {
        start();
        set.brakeLasts = BRAKE;
        Runnable disk = member.copyFolder();
        await(restoreInTheCalm(), this::isAtRest);
        replaceDisk(member, disk);
        member.pace = 0;
    }

    private void meetABadBlockBesideAnOldDisk() {
        FakeMongod damaged = set.members.getFirst();
        FakeMongod old = set.members.getLast();
        start();
        set.brakeLasts = BRAKE;
        set.rots = damaged::equals;
        Runnable disk = old.copyFolder();
        restoreInTheCalm();
        set.rots = _ -> false;
        replaceDisk(old, disk);
        await("its arm or its sync", () -> old.exitsAtEachStart() || old.timesSetAside > 0 || isAtRest());
        if (damaged.folder.isDamaged && damaged.serves()) {
            damaged.exitAtABadBlock();
        }
        awaitTheMembersReturn();
        Violation.unless(isAtRest(), this, "the group has not recovered: %s", describe());
    }

    /** Returns the member's run at that moment. */
    private String loseAPeerAsItIsStopped(FakeMongod member) {
        putBackAnOldDisk(member);
        List<String> runs = new ArrayList<>();
        set.beforeAShutdown = _ -> {
            runs.add(member.folder.run);
            set.members.stream()
                    .filter(other -> !other.equals(member) && !other.equals(set.primary()))
                    .limit(1)
                    .forEach(peer -> peer.frozenUntil = world.uptime().plus(Duration.ofDays(1)));
        };
        await("its agent's decision", () -> !runs.isEmpty());
        return runs.getFirst();
    }

    /** The arm has stopped it, and its build ends next. */
    private void leaveBehind(FakeMongod slow) {
        start();
        set.brakeLasts = BRAKE;
        set.mayLeaveSlowMembers = true;
        slow.buildNeverEnds = true;
        restoreInTheCalm();
        await("the arm", () -> slow.crashesAtAnArm > 0 && set.primary() != null);
        slow.buildNeverEnds = false;
    }

    private void wrapTheOplogDuringALateSwap(FakeMongod late) {
        leaveBehind(late);
        set.duringASwap = _ -> {
            await("a write without it", () -> {
                writeAsClient();
                world.sleep(SECOND);
                return !late.holds(set.committed.size(), set.committed) && set.othersHoldAllCommitted(late);
            });
            set.wrapOplog();
        };
        await("the late member's return", this::isAtRest);
    }

    private void loseAPeerOfALateMember() {
        leaveBehind(set.members.getLast());
        keepDown(set.members.getFirst());
        world.sleep(STORM);
    }

    private void keepDown(FakeMongod member) {
        member.buildPace = 0;
        member.shutDown();
        member.frozenUntil = world.uptime().plus(Duration.ofDays(1));
    }

    private void start() {
        world.scheduler.spawn(set::run);
        for (FakeMongod member : set.members) {
            SimAgent.keepRunning(world, world.config(), member.host, true);
        }
        await("a first checkpoint", () -> {
            set.members.forEach(FakeMongod::takeCheckpoint);
            return set.members.stream().allMatch(member -> member.checkpoint > 0);
        });
        world.scheduler.spawn(set::watchLateMembers);
    }

    private void storm() {
        set.mayLeaveSlowMembers = world.random.nextBoolean();
        set.brakeLasts = world.random.nextBoolean() ? BRAKE : Duration.ZERO;
        world.requestFaults = world.random.nextDouble(0.01);
        world.processFaults = world.random.nextDouble(0.002);
        world.lastingErrors = world.random.nextBoolean() ? 0 : world.random.nextDouble(0.2);
        repeat(1, this::writeAsClient);
        repeat(4, this::startRestore);
        repeat(world.random.nextInt(30, 300), this::cancel);
        repeat(world.random.nextInt(10, 100), set::strikeAMember);
        if (world.random.nextBoolean()) {
            repeat(world.random.nextInt(20, 100), () -> loseDisk(set.members.getFirst()));
            set.duringASwap = this::copyDiskInMidSwap;
        }
        if (world.strikes(0.3)) {
            set.members.getFirst().buildPace = 0.02;
            repeat(1, this::syncFromFlawedFiles);
        }
        if (world.strikes(0.3)) {
            set.beforeAShutdown = this::freezeUntilSyncedAfresh;
        }
        if (world.strikes(0.3)) {
            repeat(2, this::leaveCommitsToAStraggler);
        }
        if (world.strikes(0.3)) {
            set.rots = this::rots;
        }
        world.sleep(STORM);
    }

    private void repeat(int longestGapSeconds, Runnable action) {
        Supplier<Duration> gap = () -> world.upToSeconds(longestGapSeconds);
        world.scheduler.spawn(() -> {
            for (world.sleep(gap.get()); storming; world.sleep(gap.get())) {
                action.run();
            }
        });
    }

    private void writeAsClient() {
        if (set.primary() != null) {
            set.append(Kind.OTHER, "");
        }
    }

    private void startRestore() {
        if (world.control.operations().running().isEmpty()) {
            String id = "restore%03d".formatted(restores++);
            if (world.strikes(world.lastingErrors)) {
                set.flawedWriters.add(id);
            }
            world.control
                    .operations()
                    .start(new Operation(id, Operation.Kind.RESTORE, "client", world.now(), new BsonDocument(), null));
        }
    }

    private void cancel() {
        world.control.operations().running().ifPresent(running -> set.switches.putIfAbsent(running.id(), false));
    }

    private void loseDisk(FakeMongod member) {
        if (oldDisk == null || world.strikes(0.2)) {
            oldDisk = member.copyFolder();
        } else {
            replaceDisk(member, world.random.nextBoolean() ? oldDisk : member::emptyFolder);
        }
    }

    private boolean rots(FakeMongod member) {
        boolean rots = storming && member.equals(set.members.getFirst()) && world.strikes(0.5);
        lostADisk |= rots;
        return rots;
    }

    private void copyDiskInMidSwap(FakeMongod member) {
        if (member.equals(set.members.getFirst()) && world.strikes(0.5)) {
            Runnable whole = member.copyFolder();
            Runnable withoutSideFolder = () -> {
                whole.run();
                member.folder.deleteSide();
            };
            oldDisk = world.strikes(0.7) ? whole : withoutSideFolder;
        }
    }

    /** The agent wakes with built files and a decision to stop, beside a member whose restored data is live. */
    private void freezeUntilSyncedAfresh(FakeMongod member) {
        if (storming && member.equals(set.members.getFirst()) && world.strikes(0.5)) {
            agentIsFrozen = true;
            sleepUntil(() -> world.control.operations().running().isEmpty());
            if (member.folder.barrier == null && !member.folder.isLocked()) {
                replaceDisk(member, member::forgetData);
            }
            sleepUntil(member::serves);
            agentIsFrozen = false;
        }
    }

    private void sleepUntil(BooleanSupplier condition) {
        Duration began = world.uptime();
        while (!condition.getAsBoolean() && world.since(began).compareTo(LONGEST_FREEZE) < 0) {
            world.sleep(SECOND);
        }
    }

    /** Only while the others hold all that is committed, so that the loss of a write would be the protocol's. */
    private void replaceDisk(FakeMongod member, Runnable replacement) {
        if (set.othersHoldAllCommitted(member)) {
            lostADisk = true;
            member.kill();
            replacement.run();
            set.startAfter(member, world.upToSeconds(5));
        }
    }

    private void syncFromFlawedFiles() {
        FakeMongod member = set.members.getFirst();
        boolean flawServed = set.members.stream()
                .anyMatch(other -> other.serves() && other.data.staging().containsValue(Documents.ALTERED));
        if (flawServed && member.serves() && !member.data.staging().containsValue(Documents.ALTERED)) {
            replaceDisk(member, member::emptyFolder);
        }
    }

    /** While one member has an arm ahead of it, another stops replicating. */
    private void leaveCommitsToAStraggler() {
        for (FakeMongod straggler : set.members) {
            boolean armAhead =
                    set.committed.stream().skip(straggler.oplog.size()).anyMatch(entry -> entry.kind() == Kind.ARM);
            if (armAhead && !straggler.answers()) {
                set.members.stream().filter(other -> !other.equals(straggler)).forEach(other -> other.pace = 0);
            }
        }
    }

    private void calmDown() {
        storming = false;
        world.requestFaults = 0;
        world.processFaults = 0;
        world.lastingErrors = 0;
        set.members.forEach(member -> member.pace = 1);
        set.members.forEach(member -> member.buildPace = 1);
        await("the end of a freeze", () -> !agentIsFrozen);
        world.sleep(SETTLING);
        awaitTheMembersReturn();
        if (isBeyondHelp()) {
            return;
        }

        set.brakeLasts = BRAKE;
        waitForASlowMember();
        for (FakeMongod member : set.members) {
            member.buildPace = 1;
            member.timesSetAside = 0;
            member.fetchedASecondArm = false;
        }
        if (world.random.nextBoolean()) {
            goOnWithoutASlowMember();
        } else {
            goOnWithoutAMemberThatIsDown();
        }
    }

    private void awaitTheMembersReturn() {
        await("the members' return", () -> {
            startWhatABadBlockHasStopped();
            return isAtRest() || isBeyondHelp();
        });
    }

    private void waitForASlowMember() {
        set.mayLeaveSlowMembers = false;
        set.members.forEach(member -> member.crashesAtAnArm = 0);
        String id = restoreBesideAwaited(set.anyMember());
        await(id, this::isAtRest);
        for (FakeMongod member : set.members) {
            Violation.unless(member.crashesAtAnArm == 0, this, "the arm stopped %s, which was at work", member.host);
            Violation.unless(member.data.liveFrom().equals(id), this, "%s lacks the restored data", member.host);
        }
    }

    private String restoreBesideAwaited(FakeMongod slow) {
        slow.buildPace = 0.05;
        slow.takesFromPeers = true;
        Consumer<FakeMongod> usual = set.duringASwap;
        List<String> early = new ArrayList<>();
        set.duringASwap = usual.andThen(member -> {
            if (slow.takesFromPeers) {
                early.add(member.host);
            }
        });
        String id = restoreInTheCalm();
        set.duringASwap = usual;
        Violation.unless(early.isEmpty(), this, "%s stopped serving a member that was awaited", early);
        return id;
    }

    /** Its build goes on for as long as the restore does, and then a second member may be lost. */
    private void goOnWithoutASlowMember() {
        set.mayLeaveSlowMembers = true;
        FakeMongod slow = set.anyMember();
        slow.buildNeverEnds = true;
        slow.takesFromPeers = true;
        String id = restoreInTheCalm();
        FakeMongod lost = set.anyMember();
        if (!lost.equals(slow) && !set.holdsControlRows) {
            await("the arm", () -> slow.crashesAtAnArm > 0);
            lost.frozenUntil = world.uptime().plus(Duration.ofDays(1));
        }
        slow.buildNeverEnds = false;
        await(
                "a majority with the late member",
                () -> set.primary() != null
                        && slow.serves()
                        && slow.data.liveFrom().equals(id));
        lost.frozenUntil = Duration.ZERO;
        requireReturnWithoutASync(slow);
    }

    private void goOnWithoutAMemberThatIsDown() {
        FakeMongod away = set.anyMember();
        keepDown(away);
        FakeMongod slow = set.members.get((set.members.indexOf(away) + 1) % set.members.size());
        for (int missed = world.random.nextInt(1, 3); missed > 0; missed--) {
            restoreBesideAwaited(slow);
        }
        slow.buildPace = 1;
        away.buildPace = world.random.nextDouble(0.2, 1);
        set.startAfter(away, SECOND);
        if (world.random.nextBoolean()) {
            // As if its agent had not been there for the checkpoint.
            set.brakeLasts = Duration.ZERO;
            await("the arm", () -> away.crashesAtAnArm > 0 || isAtRest());
            set.brakeLasts = BRAKE;
        }
        requireReturnWithoutASync(away);
    }

    private void requireReturnWithoutASync(FakeMongod late) {
        await("the late member's return", this::isAtRest);
        Violation.unless(late.timesSetAside == 0, this, "%s was synced afresh in the calm", late.host);
    }

    private String restoreInTheCalm() {
        startRestore();
        String id = world.control.operations().running().orElseThrow().id();
        await(id, () -> world.control.operations().running().isEmpty());
        Result result = world.control.operations().result(id).orElseThrow();
        Violation.unless(result.done(), this, "%s failed in the calm: %s", id, set.reasons.get(id));
        Violation.unless(
                set.committed.stream()
                        .noneMatch(entry ->
                                entry.kind() == Kind.LOAD && entry.restore().equals(id)),
                this,
                "%s gave its files up in the calm",
                id);
        return id;
    }

    /**
     * As an operator would where there is no supervisor. With another member out for a missed restore, the group commits no
     * write, so neither agent may sync its member afresh. Nobody helps a member that an agent has stopped, or has set aside.
     */
    private void startWhatABadBlockHasStopped() {
        for (FakeMongod member : set.members) {
            if (!set.supervised
                    && member.exitedAtABadBlock
                    && member.folder.isDamaged
                    && set.members.stream().anyMatch(other -> !other.equals(member) && other.exitsAtEachStart())) {
                member.start();
                startsByTheOperator++;
            }
        }
    }

    private boolean isAtRest() {
        return world.control.operations().running().isEmpty() && set.isAtRest();
    }

    /** One member was left behind and another lost its disk: no majority is left, and the agents rightly wait. */
    private boolean isBeyondHelp() {
        return lostADisk
                && set.members.stream().filter(FakeMongod::exitsAtEachStart).count() >= FakeReplicaSet.MAJORITY;
    }

    private void await(String what, BooleanSupplier condition) {
        Duration began = world.uptime();
        while (!condition.getAsBoolean()) {
            if (world.since(began).compareTo(LONGEST_RECOVERY) >= 0) {
                Violation.unless(false, this, "%s is stuck: %s", what, describe());
            }
            world.sleep(SECOND);
        }
    }

    private String describe() {
        return world.control.operations().running().map(Operation::id).orElse("no restore") + " runs; " + set;
    }
}
