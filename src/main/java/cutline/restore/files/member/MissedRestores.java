package cutline.restore.files.member;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import cutline.archive.Group;
import cutline.base.ClusterTime;
import cutline.base.Refused;
import cutline.control.Control;
import cutline.control.LateMember;
import cutline.restore.files.ArmNotice;
import cutline.restore.files.FileSwapPlan;
import cutline.restore.files.FilesRows;
import cutline.restore.files.member.MemberDisk.Locked;
import cutline.restore.files.member.MemberServer.Condition;
import cutline.restore.files.member.MemberServer.TripwireDocument;
import cutline.wiredtiger.swap.OplogTail;
import cutline.wiredtiger.swap.UnfinishableChange;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings back a member that a restore went on without. The armed tripwire makes it exit rather than serve the wrong data.
 *
 * <ol>
 *   <li>If it has built files, or gets them by {@link LateRestore}, it takes them once it has the tripwire.
 *   <li>If it has crashed and cannot take them, it is started once more, since the arm may never have landed.
 *   <li>If it is still awaited and lacks only the checkpoint, it replicates the restore again, twice at most.
 *   <li>Otherwise, its files are set aside and it syncs afresh. They are deleted once it is a secondary.
 * </ol>
 *
 * A member whose swap cannot be finished has its files set aside too. One that was shut down cleanly is left alone: someone wants it down.
 */
final class MissedRestores {
    private static final Logger LOG = LoggerFactory.getLogger(MissedRestores.class);
    private static final Duration LOCK_WAIT = Duration.ofSeconds(2);

    /** Under a supervisor the lock is free only for a moment, after each start has replayed the brake. */
    private static final Duration LOCK_WAIT_BETWEEN_STARTS = Duration.ofSeconds(20);

    /** The one that crashed, and the one that is starting. */
    private static final int USUAL_SILENT_RUNS = 2;

    private static final int MOST_CUTS = 2;

    /** What may yet help a member whose last checkpoint has this time. */
    interface Prospects {
        boolean areFilesComing(ClusterTime checkpoint);

        /** The restore that still waits for the member, and whose files need a later checkpoint. */
        Optional<LateMember> needingLaterCheckpoint(ClusterTime checkpoint);
    }

    private enum NextAction {
        NONE,
        /** It has new files or an empty folder. */
        RESTART,
        TRY_ONCE_MORE
    }

    /** A crash for which nothing is left to do. */
    private record HandledCrash(String run, ArmNotice notice) {}

    private final Control control;
    private final Group group;
    private final MemberServer server;
    private final MemberDisk disk;
    private final MemberRestart restart;
    private final FreshSync sync;
    private @Nullable HandledCrash handled;
    private @Nullable String firstCrash;
    private Optional<String> silentRun = Optional.empty();
    private int silentRuns;
    private final Multiset<String> cuts = HashMultiset.create();
    private volatile @Nullable String trouble;

    MissedRestores(MemberLoop.Context context, MemberRestart restart) {
        this.control = context.control();
        this.group = context.group();
        this.server = context.server();
        this.disk = context.disk();
        this.restart = restart;
        this.sync = new FreshSync(server, disk);
    }

    static boolean mayBeArmed(Control control, Group group, FileSwapPlan plan) {
        return FilesRows.armNotice(control, group)
                .filter(notice -> !plan.tripwireAt().isAfter(notice.tripwireAt()))
                .isPresent();
    }

    /** Why the member is down, if a restore is the reason. */
    Optional<String> trouble() {
        return Optional.ofNullable(trouble);
    }

    /** Takes or discards the files of restores that have ended. Returns those that it discarded. */
    List<String> takeOrDiscardFiles(List<String> ended, Optional<Condition> member) {
        List<String> useless =
                ended.stream().filter(operation -> !takeLate(operation, member)).toList();
        // Reading the rows takes time, in which a disk from the middle of a swap may have been put back.
        if (disk.isBarred()) {
            return List.of();
        }
        useless.forEach(disk::discard);
        return useless;
    }

    void noteAnswer() {
        silentRuns = 0;
    }

    void noteServing() {
        trouble = null;
        firstCrash = null;
        disk.discardAside();
    }

    /** For a member that does not answer. */
    void recoverIfCrashed(Prospects prospects) {
        Optional<String> run = disk.run();
        if (run.isPresent() && !run.equals(silentRun)) {
            silentRun = run;
            silentRuns++;
        }
        Optional<ArmNotice> notice = run.flatMap(_ -> FilesRows.armNotice(control, group));
        if (notice.isEmpty() || new HandledCrash(run.orElseThrow(), notice.get()).equals(handled)) {
            return;
        }
        disk.createSideFolder();
        NextAction action = NextAction.NONE;
        boolean keepsExiting = silentRuns > USUAL_SILENT_RUNS && !restart.isUnderWay();
        Optional<Locked> locked = disk.lock(keepsExiting ? LOCK_WAIT_BETWEEN_STARTS : LOCK_WAIT);
        if (locked.isPresent()) {
            try (Locked folder = locked.get()) {
                action = disk.run()
                        .map(crashed -> recover(folder, new HandledCrash(crashed, notice.get()), prospects))
                        .orElse(NextAction.NONE);
            }
        }
        switch (action) {
            case RESTART -> {
                noteAnswer();
                restart.start();
            }
            case TRY_ONCE_MORE -> server.start();
            case NONE -> {}
        }
        disk.tidy();
    }

    /** For a member that cannot start, as its swap has begun and the rest of it is gone. */
    void recoverFromBrokenSwap() {
        disk.createSideFolder();
        Optional<Locked> locked = disk.lock(LOCK_WAIT);
        if (locked.isEmpty()) {
            return;
        }
        try (Locked folder = locked.get()) {
            if (!finishOrSetAside(folder)) {
                return;
            }
        }
        restart.start();
    }

    /** Whether the member can now start. */
    private boolean finishOrSetAside(Locked folder) {
        try {
            folder.finishBegun();
            return true;
        } catch (UnfinishableChange broken) {
            String cannotStart = "its member cannot start, as " + broken.getMessage();
            Optional<String> obstacle =
                    server.obstacle().or(() -> whyNotOurs(folder)).or(sync::whyNot);
            if (obstacle.isPresent()) {
                report(cannotStart + ". " + obstacle.get());
                return false;
            }
            sync.begin(folder);
            report(cannotStart + "; it is being synced afresh, and its old files are kept until then");
            return true;
        }
    }

    private Optional<String> whyNotOurs(Locked folder) {
        String advice = "; while the other members are healthy, empty its data folder and start it";
        try {
            return folder.groupId().equals(Optional.of(group.id()))
                    ? Optional.empty()
                    : Optional.of("Its files are another replica set's" + advice);
        } catch (Refused unreadable) {
            return Optional.of("Its files cannot be read" + advice);
        }
    }

    /** Whether the member may still need these files. */
    boolean takeLate(String operation, Optional<Condition> member) {
        Optional<FileSwapPlan> plan =
                disk.plan(operation).filter(kept -> disk.hasBuilt(operation) && mayBeArmed(control, group, kept));
        if (plan.isEmpty()) {
            return false;
        }
        ClusterTime tripwireAt = plan.get().tripwireAt();
        if (member.filter(now -> now.servesAt(tripwireAt)).isPresent()) {
            if (server.tripwire(operation) != TripwireDocument.WITH_BALLAST) {
                return false;
            }
        } else if (member.filter(this::isWithdrawn).isEmpty()) {
            return true;
        }
        if (!tripwireAt.isAfter(member.orElseThrow().committed())
                && server.obstacle().isEmpty()
                && restart.mayStop(operation)) {
            restart.stop(operation, true);
        }
        return true;
    }

    /** Its tripwire cannot be read then. The checks under the lock still decide whether the files go in. */
    private boolean isWithdrawn(Condition member) {
        return !member.syncing()
                && disk.withdrawnUntil()
                        .filter(until -> until.isAfter(member.applied()))
                        .isPresent()
                && server.isInMaintenance();
    }

    private NextAction recover(Locked folder, HandledCrash crash, Prospects prospects) {
        if (disk.isBarred() || !hasMissed(folder, crash.notice())) {
            handled = crash;
            return NextAction.NONE;
        }
        String missed = "its member missed restore " + crash.notice().operation();
        disk.noteStop(crash.run());
        if (restart.adopt(folder)) {
            handled = crash;
            return NextAction.RESTART;
        }
        disk.forgetStop();
        if (prospects.areFilesComing(folder.checkpointTime())) {
            return NextAction.NONE;
        }
        if (firstCrash == null || firstCrash.equals(crash.run())) {
            firstCrash = crash.run();
            handled = crash;
            report(missed + " and is down; once it is started, it will take its files or be synced afresh");
            return NextAction.TRY_ONCE_MORE;
        }
        Optional<LateMember> waiting = prospects
                .needingLaterCheckpoint(folder.checkpointTime())
                .filter(late -> cuts.count(late.operation()) < MOST_CUTS && restart.canFetchAgain(late.tripwireAt()));
        if (waiting.isPresent()) {
            // A sync would wait for the same write, and must not be the one to see it succeed.
            if (!sendThroughBrakeAgain(folder, waiting.get(), crash)) {
                report(
                        missed
                                + " and exits at each start. It may hold acknowledged writes, so it goes back only once the other members can commit a write without it");
                return NextAction.NONE;
            }
            handled = crash;
            report(missed + " and its checkpoint, and replicates it again");
            return NextAction.RESTART;
        }
        Optional<String> obstacle = sync.whyNot();
        if (obstacle.isPresent()) {
            report(missed + " and exits at each start. " + obstacle.get());
            return NextAction.NONE;
        }
        sync.begin(folder);
        handled = crash;
        report(missed + ", and is being synced afresh; its old files are kept in its data folder until then");
        return NextAction.RESTART;
    }

    /** Without its oplog's tail it starts, and gets another chance of a checkpoint. */
    private boolean sendThroughBrakeAgain(Locked folder, LateMember late, HandledCrash crash) {
        String operation = late.operation();
        if (restart.tailAfter(late.tripwireAt()) == OplogTail.KEEP) {
            return false;
        }
        cuts.add(operation);
        disk.noteStop(crash.run());
        folder.cutOplog(operation, late.tripwireAt());
        return true;
    }

    private boolean hasMissed(Locked folder, ArmNotice notice) {
        try {
            ClusterTime checkpoint = folder.checkpointTime();
            // With no checkpoint it is in an initial sync, which it begins again by itself.
            return checkpoint.isAfter(ClusterTime.MIN)
                    && !folder.hasUnstartedSwap()
                    && folder.groupId().equals(Optional.of(group.id()))
                    && (notice.tripwireAt().isAfter(checkpoint) || folder.hasBallast(notice.operation()));
        } catch (Refused unreadable) {
            return false;
        }
    }

    private void report(String what) {
        if (!what.equals(trouble)) {
            LOG.warn(what);
        }
        trouble = what;
    }
}
