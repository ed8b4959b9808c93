package cutline.checker;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Preconditions;
import cutline.checker.act.Backups;
import cutline.checker.act.BadDeploys;
import cutline.checker.act.BusyRewinds;
import cutline.checker.act.ConfigRebuilds;
import cutline.checker.act.Delays;
import cutline.checker.act.Drills;
import cutline.checker.act.Erasures;
import cutline.checker.act.Explaining;
import cutline.checker.act.GivenUpIndexes;
import cutline.checker.act.LockedBackups;
import cutline.checker.act.ManyCollections;
import cutline.checker.act.Objectives;
import cutline.checker.act.Openings;
import cutline.checker.act.Restores;
import cutline.checker.act.Searches;
import cutline.checker.act.ShardDrills;
import cutline.checker.act.ShardRebuilds;
import cutline.checker.act.Standby;
import cutline.checker.act.Tenants;
import cutline.checker.act.Timelines;
import cutline.checker.fault.Nemesis;
import cutline.checker.fault.PlannedFaults;
import cutline.checker.fault.StoreKind;
import cutline.checker.record.History;
import cutline.checker.record.LastingFault;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Deals the steps of a run: a fixed opening, which every run finishes, then shuffled decks until time is up. */
record Operator(
        Backups backups,
        Restores restores,
        @Nullable PlannedFaults faults,
        @Nullable Standby standby,
        History history) {
    private static final List<Step> OPENING = List.of(Step.FULL, Step.CONTEST, Step.LOAD, Step.REWIND);

    private static final List<Step> WITH_OWN_FAULT = List.of(
            Step.CUT_OFF_BACKUP,
            Step.LOSE_MAJORITY,
            Step.BLACK_OUT_BACKUP,
            Step.BLACK_OUT_RESTORE,
            Step.FROZEN_PRIMARY_BACKUP,
            Step.FROZEN_PRIMARY_RESTORE,
            Step.FULL_STORE_BACKUP,
            Step.FULL_STORE_RESTORE,
            Step.THROTTLED_RESTORE,
            Step.LATE_COMMANDS,
            Step.FILES_SWAP,
            Step.FILES_SHARED,
            Step.MANY_COLLECTIONS,
            Step.BREAK_UNDO,
            Step.DELETE_IMAGE,
            Step.OLD_BUCKET,
            Step.OLD_DISKS,
            Step.REBUILD,
            Step.REBUILD_MEMBER,
            Step.REBUILD_CONFIG,
            Step.CLOCK_JUMP,
            Step.CLONE);
    /** They reach into the directory server's files or its requests. */
    private static final List<Step> ONLY_ON_S3 = List.of(
            Step.CUT_OFF_BACKUP,
            Step.FILES_SHARED,
            Step.FULL_STORE_BACKUP,
            Step.FULL_STORE_RESTORE,
            Step.REBUILD_CONFIG,
            Step.DELETE_IMAGE,
            Step.OLD_BUCKET);

    private static final List<Step> OF_A_STANDBY =
            List.of(Step.STANDBY_PAUSE, Step.STANDBY_ABANDON, Step.PROMOTE, Step.PROMOTE_EXCLUDING);

    private static final int LONGEST_REST_S = 8;

    enum Step {
        FULL,
        HOURLY,
        CONTEST,
        CANCEL_BACKUP,
        IN_A_ROW,
        CUT_OFF_BACKUP,
        TIDY,
        LOAD,
        REWIND,
        FILES,
        AUTO,
        PART,
        DOCUMENTS,
        CANCEL_RESTORE,
        MOVE_IN_REWIND,
        WRITE_TO_STAGING,
        LOSE_MAJORITY,
        BLACK_OUT_BACKUP,
        BLACK_OUT_RESTORE,
        FROZEN_PRIMARY_BACKUP,
        FROZEN_PRIMARY_RESTORE,
        FULL_STORE_BACKUP,
        FULL_STORE_RESTORE,
        LATE_COMMANDS,
        DELETE_IMAGE,
        OLD_BUCKET,
        OLD_DISKS,
        REBUILD,
        REBUILD_MEMBER,
        REBUILD_CONFIG,
        CLOCK_JUMP,
        CLONE,
        FILES_SWAP,
        FILES_SHARED,
        MANY_COLLECTIONS,
        INDEX_KINDS,
        DEFER_INDEXES,
        CANCEL_INDEXES,
        THROTTLED_RESTORE,
        UNDO,
        CANCEL_UNDO,
        BREAK_UNDO,
        RECENT_REWIND,
        BUSY_REWIND,
        SEARCH,
        FORGET,
        PATTERNS,
        DRILL,
        SHARD_DRILL,
        OPEN,
        NAMES,
        TENANT,
        GOALS,
        EXPLAIN,
        STANDBY_PAUSE,
        STANDBY_ABANDON,
        PROMOTE,
        PROMOTE_EXCLUDING,
        LOCK_KEPT
    }

    /** With {@code only}, every step after the opening is one of those. */
    void work(List<Step> opening, Instant deadline, List<Step> only, Dice dice) {
        List<Step> impossible = Stream.concat(opening.stream(), only.stream())
                .filter(step -> !canTake(step))
                .toList();
        Preconditions.checkArgument(
                impossible.isEmpty(), "%s need --standby, a sandbox or another --store-kind", impossible);
        (opening.isEmpty() && only.isEmpty() ? OPENING : opening).forEach(step -> take(step, dice.split()));
        Deque<Step> deck = new ArrayDeque<>();
        while (Instant.now().isBefore(deadline)) {
            if (deck.isEmpty()) {
                deck.addAll(dice.shuffled(only.isEmpty() ? List.of(Step.values()) : only));
            }
            take(deck.remove(), dice.split());
        }
    }

    private boolean canTake(Step step) {
        if (OF_A_STANDBY.contains(step)) {
            return standby != null;
        }
        if (step == Step.LOCK_KEPT) {
            return standby == null && faults != null && faults.rig().storeKind() == StoreKind.MINIO;
        }
        return faults == null
                ? !WITH_OWN_FAULT.contains(step)
                : faults.rig().storeKind() == StoreKind.S3 || !ONLY_ON_S3.contains(step);
    }

    private void take(Step step, Dice dice) {
        if (!canTake(step)) {
            return;
        }
        sleepUninterruptibly(dice.seconds(2, LONGEST_REST_S));
        history.note("step " + step);
        switch (step) {
            case FULL -> backups.full();
            case HOURLY -> backups.hourly();
            case CONTEST -> backups.contest();
            case CANCEL_BACKUP -> backups.cancelled(dice);
            case IN_A_ROW -> backups.inARow(dice);
            case NAMES -> backups.named(dice);
            case LOCK_KEPT -> new LockedBackups(backups).takeOne();
            case GOALS -> new Objectives(backups).setAndUnset();
            case EXPLAIN -> new Explaining(backups, restores).ask(dice);
            case TIDY -> backups.tidy();
            case LOAD -> restores.loadForSure(dice);
            case REWIND -> restores.whole("rewind", dice);
            case RECENT_REWIND -> restores.ofTheLastSeconds(dice);
            case BUSY_REWIND -> new BusyRewinds(restores).rewind(dice);
            case FILES -> restores.whole("files", dice);
            case INDEX_KINDS -> restores.withEveryKindOfIndex(false, dice);
            case DEFER_INDEXES -> restores.withEveryKindOfIndex(true, dice);
            case CANCEL_INDEXES -> new GivenUpIndexes(restores).cancel(dice);
            case AUTO -> restores.whole("auto", dice);
            case PART -> restores.part(dice);
            case PATTERNS -> restores.byPatterns(dice);
            case DRILL -> new Drills(restores).drill(dice);
            case SHARD_DRILL -> new ShardDrills(restores).proveEveryShard();
            case OPEN -> new Openings(restores).openEverything();
            case TENANT -> new Tenants(restores).undoDeletes(dice);
            case DOCUMENTS -> restores.documents(dice);
            case CANCEL_RESTORE -> restores.cancelled(dice);
            case MOVE_IN_REWIND -> restores.amidChunkMoves(dice);
            case WRITE_TO_STAGING -> restores.withIntruder(dice);
            case UNDO -> deploys().undo(dice);
            case CANCEL_UNDO -> deploys().undoAfterCancel(dice);
            case SEARCH -> new Searches(restores.terminal(), restores.camera(), history).search(dice);
            case FORGET -> new Erasures(restores).forget(dice);
            case STANDBY_PAUSE -> requireNonNull(standby).pause(dice);
            case STANDBY_ABANDON -> requireNonNull(standby).abandon();
            case PROMOTE -> requireNonNull(standby).promote(dice);
            case PROMOTE_EXCLUDING -> requireNonNull(standby).promoteWithoutExcluded(dice);
            default -> takeWithOwnFault(step, requireNonNull(faults), dice);
        }
    }

    private BadDeploys deploys() {
        return new BadDeploys(restores.terminal(), restores.database(), restores.camera(), history);
    }

    private void takeWithOwnFault(Step step, PlannedFaults planned, Dice dice) {
        Nemesis nemesis = planned.nemesis();
        Delays delays = new Delays(backups, restores, restores.clients(), planned);
        Timelines timelines = new Timelines(backups, restores, restores.clients(), planned);
        switch (step) {
            case CUT_OFF_BACKUP -> backups.cutOff(nemesis, dice);
            case LOSE_MAJORITY -> backups.withoutMajority(nemesis, dice);
            case BLACK_OUT_BACKUP -> backups.throughBlackout(nemesis, dice);
            case BLACK_OUT_RESTORE -> restores.throughBlackout(nemesis::blackOutAfter, dice);
            case FROZEN_PRIMARY_BACKUP -> delays.backUpPastFrozenPrimary(dice);
            case FROZEN_PRIMARY_RESTORE -> delays.restoreUnder(LastingFault.Kind.FROZEN_PRIMARY, dice);
            case FULL_STORE_BACKUP -> delays.backUpIntoFullStore(dice);
            case FULL_STORE_RESTORE -> delays.restoreUnder(LastingFault.Kind.FULL_STORE, dice);
            case THROTTLED_RESTORE -> delays.restoreFromThrottledStore(dice);
            case LATE_COMMANDS -> delays.deliverCommandsLate(dice);
            case FILES_SWAP -> delays.restoreByFilesWithoutAMember(dice);
            case FILES_SHARED -> delays.restoreByFilesPastAFailingPeer(dice);
            case MANY_COLLECTIONS -> new ManyCollections(restores, nemesis).restoreAmidFaults(dice);
            case BREAK_UNDO -> deploys().undoPastFailingHolders(nemesis, dice);
            case DELETE_IMAGE -> timelines.deleteImage(dice);
            case OLD_BUCKET -> timelines.putBucketBack(dice);
            case OLD_DISKS -> timelines.putDisksBack(dice);
            case CLOCK_JUMP -> timelines.jumpClock(dice);
            case REBUILD -> new ShardRebuilds(backups, restores, planned).loseAndRebuild(dice);
            case REBUILD_MEMBER -> new ShardRebuilds(backups, restores, planned).loseOneMember(dice);
            case REBUILD_CONFIG -> new ConfigRebuilds(backups, restores, planned).loseAndRebuild(dice);
            case CLONE -> timelines.startClone(dice);
            default -> throw new IllegalArgumentException(step + " needs no fault of its own");
        }
    }
}
