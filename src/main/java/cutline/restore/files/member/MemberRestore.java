package cutline.restore.files.member;

import com.google.common.collect.Comparators;
import cutline.archive.Group;
import cutline.base.Clock;
import cutline.base.Failure;
import cutline.base.Refused;
import cutline.control.Control;
import cutline.control.Rows;
import cutline.filebuild.BuildRequest;
import cutline.filebuild.BuiltFiles;
import cutline.restore.files.FileSwapPlan;
import cutline.restore.files.FilesRows;
import cutline.restore.files.MemberReport;
import cutline.restore.files.MemberReport.Outlook;
import cutline.restore.files.MemberReport.Stage;
import cutline.restore.files.RestartPermit;
import cutline.restore.files.member.MemberDisk.Freshness;
import cutline.restore.files.member.MemberServer.Condition;
import cutline.restore.files.member.MemberServer.TripwireDocument;
import cutline.restore.protocol.LostStore;
import cutline.restore.protocol.State;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One member's part in a restore that is running. Each step works out the stage from the member, its folder and the rows,
 * never from the stage before, since a member can be emptied, synced afresh or given an old disk at any time.
 *
 * <pre>
 * CHECKING    its {@link FormatCheck} is running, beside its build
 * BUILDING    it has no files yet
 * BUILT       it has files, and the tripwire is not committed on it, or it needs a {@link SecondReading}
 * READY       it has files and the committed tripwire, and waits for permission to stop
 * RESTARTING  from then until it serves again; see {@link MemberRestart}
 * VERIFIED    its own build had the group's digest, it has no ballast, and it passed {@link FileSwapChecks}
 * UNABLE      it may not be restarted, its build keeps crashing or differs from the group's, its disk damages files, or its restarts did not help
 * UNSUITED    its server's files are not as we write them
 * FAILED      the build or the check failed, a restart would do harm, or its agent ends with it
 * REFUSED     the build found that the target cannot hold the documents
 * </pre>
 */
final class MemberRestore implements AutoCloseable {
    private static final Duration SHORTEST_PAUSE = Duration.ofMillis(10);
    private static final Duration LONGEST_PAUSE = Duration.ofSeconds(1);

    /** So a wait is noticed to be over within this share of its length, at few reads of the control rows. */
    private static final int PAUSES_IN_A_WAIT = 20;

    private final String operation;
    private final Control control;
    private final Group group;
    private final FilesRows rows;
    private final MemberServer server;
    private final MemberDisk disk;
    private final MemberRestart restart;
    private final SwappedFiles swapped;
    private final SecondReading reading;
    private final TripwireCheckpoint checkpoint;
    private final MemberBuild build;
    private final FormatCheckRun format;
    private final MemberReporter reporter;
    private @Nullable BuildRequest request;
    private @Nullable FileSwapPlan plan;
    private boolean checking;
    private boolean agreed;
    private boolean kept;
    private Optional<String> verifiedRun = Optional.empty();

    MemberRestore(
            String operation, MemberLoop.Context context, MemberRestart restart, SwappedFiles swapped, Clock clock) {
        this.operation = operation;
        this.control = context.control();
        this.group = context.group();
        this.rows = new FilesRows(control, operation, group);
        this.server = context.server();
        this.disk = context.disk();
        this.restart = restart;
        this.swapped = swapped;
        this.reading = new SecondReading(operation, disk, clock);
        this.checkpoint = new TripwireCheckpoint(disk, clock);
        this.build = new MemberBuild(operation, disk, clock);
        this.format = new FormatCheckRun(disk);
        this.reporter = new MemberReporter(context.host(), rows, disk, clock);
    }

    String operation() {
        return operation;
    }

    boolean isBuilding() {
        return build.isRunning();
    }

    /** In place of {@link #close}, for a member that goes on after the restore has ended. */
    MemberBuild handOverBuild() {
        reading.close();
        return build;
    }

    /**
     * Returns how long to pause before the next step.
     *
     * @param late whether the holder has gone on without this member
     */
    Duration step(Optional<Condition> member, boolean late) {
        if (request == null) {
            request = rows.buildRequest().value().orElse(null);
        }
        if (request != null) {
            if (!reporter.isFinal()) {
                advance(request, member, late);
            }
            if (!reporter.isIn(Stage.BUILT) && !reporter.isIn(Stage.READY)) {
                reading.close();
            }
            reporter.observe(new Outlook(build.builtFor(), build.timeLeft(), checkpoint.isConfirmed()));
            reporter.sendIfDue();
        }
        return build.isRunning()
                        || (reading.isRunning()
                                && member.filter(Condition::serving).isPresent())
                ? Duration.ZERO
                : Comparators.min(
                        LONGEST_PAUSE,
                        Comparators.max(SHORTEST_PAUSE, reporter.timeInStage().dividedBy(PAUSES_IN_A_WAIT)));
    }

    @Override
    public void close() {
        build.close();
        reading.close();
    }

    /** For a restore that is ending. After an arm its files stay where they are, as the member may still have to take them. */
    void keepBuildIfStoreFailed() {
        BuildRequest asked = request;
        if (asked != null
                && disk.plan(operation)
                        .filter(own -> MissedRestores.mayBeArmed(control, group, own))
                        .isEmpty()
                && State.rows(control)
                        .value(Rows.ONLY)
                        .filter(state -> state.operation().equals(operation))
                        .map(State::verdict)
                        .filter(verdict -> verdict.cleanAt() == null)
                        .map(State.Verdict::reason)
                        .filter(reason -> LostStore.explains(control, operation, asked.store(), reason))
                        .isPresent()) {
            disk.keepForNextTry(operation);
        }
    }

    private void advance(BuildRequest wanted, Optional<Condition> member, boolean late) {
        Optional<String> obstacle = server.obstacle();
        if (obstacle.isPresent()) {
            build.close();
            reporter.enter(Stage.UNABLE, obstacle.get());
            return;
        }
        Optional<String> damage = swapped.trouble();
        if (damage.isPresent() && disk.plan(operation).isPresent() && !disk.hasBuilt(operation)) {
            build.close();
            reporter.end(Stage.UNABLE, damage.get());
            return;
        }
        if (plan == null) {
            plan = rows.swapPlan().value().orElse(null);
        }
        FileSwapPlan swapPlan = plan;
        boolean serving = member.filter(Condition::serving).isPresent();
        reporter.observe(member, swapPlan);
        reporter.observe(restart);
        // Once staging is ready it is too late to load instead.
        checking = swapPlan == null && serving && !format.advance();
        if (format.difference().isPresent()) {
            build.close();
            disk.discard(operation);
            reporter.end(Stage.UNSUITED, format.difference().get());
            return;
        }
        if (swapPlan != null && late && !serving) {
            // It is taken out of service before the switch, and still needs its checkpoint.
            member.filter(now -> !now.syncing()).ifPresent(now -> checkpoint.advance(now, swapPlan.tripwireAt()));
        }
        if (restart.isUnderWay() || (member.isEmpty() && reporter.isIn(Stage.RESTARTING))) {
            reporter.enter(Stage.RESTARTING, "");
        } else if (swapPlan != null
                && member.filter(now -> now.servesAt(swapPlan.tripwireAt())).isPresent()) {
            advanceAtTripwire(wanted, swapPlan, member.orElseThrow());
        } else if (disk.hasBuilt(operation)
                || swapPlan == null
                || serving
                || build.isRunning()
                || (late && member.isEmpty() && disk.plan(operation).isEmpty())) {
            if (prepareFiles(wanted)) {
                reporter.enter(checking ? Stage.CHECKING : Stage.BUILT, "");
                if (swapPlan == null && serving && !checking) {
                    reporter.waitForHolder();
                }
            }
        } else if (!reporter.isIn(Stage.RESTARTING)) {
            // It may have taken its files already, or be copying a member that has.
            reporter.enter(Stage.BUILDING, member.isEmpty() ? "it is down" : "it is syncing or recovering");
        }
    }

    private void advanceAtTripwire(BuildRequest wanted, FileSwapPlan swapPlan, Condition member) {
        Optional<String> run = disk.run();
        TripwireDocument tripwire = reporter.isIn(Stage.VERIFIED) && run.equals(verifiedRun)
                ? TripwireDocument.WITHOUT_BALLAST
                : server.tripwire(operation);
        switch (tripwire) {
            case ABSENT -> {
                // The restore is ending, or loads instead and needs the room.
                build.close();
                keepBuildIfStoreFailed();
                disk.discardBuild(operation);
            }
            case WITHOUT_BALLAST -> {
                // One that was synced from a peer builds too, or a majority could rest on one member's flawed build.
                kept = kept || disk.plan(operation).isPresent();
                if (kept || prepareFiles(wanted)) {
                    verify(swapPlan, run);
                }
            }
            case WITH_BALLAST -> {
                checkpoint.advance(member, swapPlan.tripwireAt());
                if (!prepareFiles(wanted)) {
                    return;
                }
                if (member.hasCommitted(swapPlan.tripwireAt())) {
                    stopWhenPermitted(swapPlan);
                } else {
                    reporter.enter(Stage.BUILT, "");
                }
            }
        }
    }

    /** True once the member has files that its group has agreed on. */
    private boolean prepareFiles(BuildRequest wanted) {
        if (build.isRunning() || !disk.hasBuilt(operation)) {
            agreed = false;
            kept = false;
            if (!buildOn(wanted)) {
                return false;
            }
        }
        if (!agreed && !agree()) {
            return false;
        }
        if (plan != null && !kept) {
            disk.keep(plan);
            kept = true;
        }
        return true;
    }

    private boolean buildOn(BuildRequest wanted) {
        try {
            boolean finished = build.advance(wanted);
            build.requireNoCrashLoop();
            reporter.observe(build.progress());
            reporter.enter(checking ? Stage.CHECKING : Stage.BUILDING, build.note());
            reporter.observe(build.fault());
            return finished;
        } catch (MemberBuild.KeepsCrashing crashing) {
            disk.discard(operation);
            reporter.end(Stage.UNABLE, String.valueOf(crashing.getMessage()));
            reporter.observe(MemberReport.Fault.CRASH);
            return false;
        } catch (Failure failure) {
            reporter.end(
                    failure instanceof Refused ? Stage.REFUSED : Stage.FAILED, String.valueOf(failure.getMessage()));
            return false;
        }
    }

    private boolean agree() {
        Optional<BuiltFiles> own = disk.built(operation);
        agreed = own.isPresent()
                && rows.built().fix(own::get).digest().equals(own.get().digest());
        if (!agreed) {
            disk.discard(operation);
            own.ifPresent(_ -> reporter.end(Stage.UNABLE, "its files differ from those that another member built"));
        }
        return agreed;
    }

    private void stopWhenPermitted(FileSwapPlan swapPlan) {
        if (restart.endsWithItsMember(operation)) {
            // Nor could such an agent bring its member back after the arm.
            reporter.end(
                    Stage.FAILED,
                    "its agent ends whenever mongod does, and so cannot swap its files; run the agent so that it outlives mongod");
            return;
        }
        if (restart.hasGivenUp(operation)) {
            String miss = restart.lastMiss(operation);
            reporter.enter(Stage.UNABLE, miss.isEmpty() ? "none of its restarts has got its files in" : miss);
            return;
        }
        RestartPermit permit = rows.restarts();
        boolean hasTurn = permit.mayStop().contains(reporter.host());
        boolean armed = (!hasTurn || permit.leavesSomeBehind()) && MissedRestores.mayBeArmed(control, group, swapPlan);
        if (!filesAreIntact(permit.leavesSomeBehind() ? Freshness.CHECKED : Freshness.FRESH, hasTurn || armed)) {
            return;
        }
        // The holder is waiting for that peer, which would otherwise have to build the rest itself.
        boolean isNeeded = build.isServingPeer() && permit.favoursServing();
        if (!armed && (!hasTurn || isNeeded || server.isTakingOutput())) {
            reporter.waitForHolder();
        } else if (restart.mayStop(operation) && (!armed || checkpoint.isSettled())) {
            // To go on without it would be no better: the arm restarts a member that lacks the files.
            Optional<String> loss =
                    server.lossByRestart().filter(_ -> !MissedRestores.mayBeArmed(control, group, swapPlan));
            if (loss.isPresent()) {
                reporter.end(Stage.FAILED, "a restart " + loss.get());
                return;
            }
            reporter.enter(Stage.RESTARTING, "");
            if (!permit.together()) {
                reporter.sendIfDue();
            }
            restart.stop(operation, !permit.together());
        }
    }

    /** Files that the disk has damaged are built again, once. */
    private boolean filesAreIntact(Freshness wanted, boolean aboutToStop) {
        SecondReading.Result result = reading.advance(wanted, aboutToStop);
        switch (result) {
            case SecondReading.Intact _ -> reporter.enter(Stage.READY, restart.lastMiss(operation));
            case SecondReading.Reading(long progress) -> {
                reporter.enter(Stage.BUILT, "it is reading its files again");
                reporter.observeFilesCheck(progress);
            }
            case SecondReading.Damaged(String how, boolean again) when again -> reporter.end(Stage.UNABLE, how);
            case SecondReading.Damaged damaged -> reporter.enter(Stage.BUILDING, damaged.how());
        }
        return result instanceof SecondReading.Intact;
    }

    private void verify(FileSwapPlan swapPlan, Optional<String> run) {
        build.close();
        RestartPermit permit = rows.restarts();
        long round = permit.round();
        if (permit.leavesSomeBehind() && disk.hasUncheckedFiles()) {
            // The next member may have its turn meanwhile, but no round is answered.
            if (swapped.trouble().isEmpty()) {
                reporter.observeFilesCheck(swapped.progress());
            }
            round = 0;
        }
        if (reporter.isVerifiedIn(round) && run.equals(verifiedRun)) {
            return;
        }
        Optional<BuiltFiles> built = rows.built().value();
        if (built.isEmpty()) {
            return;
        }
        FileSwapChecks.Verdict verdict = new FileSwapChecks(swapPlan, built.get()).verify(server);
        // What two runs have answered may be of two different disks.
        if (server.tripwire(operation) != TripwireDocument.WITHOUT_BALLAST
                || !disk.run().equals(run)) {
            verifiedRun = Optional.empty();
            return;
        }
        switch (verdict) {
            case FileSwapChecks.Right _ -> {
                verifiedRun = run;
                reporter.verified(round);
            }
            case FileSwapChecks.Wrong(String how) -> reporter.end(Stage.FAILED, how);
            case FileSwapChecks.Gone _ -> {} // The switch has begun, or the restore has failed.
        }
    }
}
