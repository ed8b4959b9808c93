package cutline.retention;

import com.google.common.collect.Streams;
import cutline.archive.Archive;
import cutline.archive.ArchiveView;
import cutline.archive.Base;
import cutline.archive.KeptBackup;
import cutline.archive.KeptList;
import cutline.archive.Outcome;
import cutline.archive.Pin;
import cutline.archive.Window;
import cutline.base.ClusterTime;
import cutline.past.UnfinishedDrops;
import java.time.Instant;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Brings the list of kept backups up to date. A backup is chosen only when the floor is about to pass it, so that no base is
 * stored for a time that the log still gives. The floor then waits until its bases are written.
 *
 * @param nextFloor where the floor would go
 * @param dueBefore backups before it are chosen. It is {@code nextFloor}, or later if they are to be locked
 */
record Keeping(ArchiveView view, ClusterTime nextFloor, ClusterTime dueBefore, Instant now) {
    /** It reads nothing more, and counts no base that {@code list} lacks. */
    KeptList next(KeptList list) {
        KeptList current = list.asOf(now);
        KeptList rest = current.without(backup -> !backup.isWritten() && !standsAsChosen(backup))
                .expiring(backup -> !current.expiryOf(backup).isAfter(now) && !isPinned(backup));
        for (Outcome backup : view.ledger().unexpired()) {
            rest = considering(rest, backup);
        }
        return rest;
    }

    /** As high as the floor may go. The next backup to be kept can need the log from before its time. */
    ClusterTime floor() {
        return new Keeping(view, ClusterTime.MAX, ClusterTime.MAX, now)
                .next(view.kept()).unwritten().stream()
                        .limit(1)
                        .map(backup -> UnfinishedDrops.earliestNeededBy(view, backup))
                        .reduce(nextFloor, ClusterTime::min);
    }

    /** Adds the bases of each backup for which every group has finished its own. */
    static KeptList withFinishedBases(Archive archive, KeptList list) {
        KeptList result = list;
        for (KeptBackup backup : list.unwritten()) {
            List<Base> bases = archive
                    .store()
                    .each(
                            backup.groups(),
                            group -> archive.keptBase(backup.id(), group.id())
                                    .tail()
                                    .state()
                                    .bases())
                    .stream()
                    .flatMap(List::stream)
                    .toList();
            if (bases.size() == backup.groups().size()) {
                result = result.withBases(backup.id(), bases);
            }
        }
        return result;
    }

    /** For the events. */
    static List<String> changes(KeptList before, KeptList after) {
        Stream<String> kept = after.written().stream()
                .filter(backup -> !before.backups().contains(backup))
                .map(backup -> "backup " + backup.id() + " is kept until " + after.expiryOf(backup));
        Stream<String> gone = before.backups().stream()
                .filter(backup -> after.backup(backup.id()).isEmpty())
                .map(backup -> backup.isWritten()
                        ? "kept backup " + backup.id() + " has expired"
                        : "backup " + backup.id() + " could not be kept");
        Stream<String> policy = Stream.of(after.policy())
                .filter(Predicate.not(before.policy()::equals))
                .map(shorter -> "beyond the log the store now keeps " + shorter.describe());
        return Streams.concat(policy, kept, gone).toList();
    }

    private KeptList considering(KeptList list, Outcome outcome) {
        ClusterTime time = outcome.time();
        if (time == null
                || !time.isBefore(dueBefore)
                || hasHadItsTurn(list, outcome, time)
                || !canKeep(outcome, time)) {
            return list;
        }
        boolean isOnlyHeld = outcome.heldUntil().isPresent() && !view.window().contains(time);
        KeptBackup backup = new KeptBackup(
                outcome.withBases(List.of()),
                isOnlyHeld ? List.of() : list.periodsOf(time),
                windowFor(outcome).groupsAt(time));
        return list.expiryOf(backup).isAfter(now) ? list.choosing(backup) : list;
    }

    /** A held backup can come into the window after a later one was chosen. */
    private static boolean hasHadItsTurn(KeptList list, Outcome backup, ClusterTime time) {
        return backup.heldUntil().isPresent() ? list.backup(backup.id()).isPresent() : !time.isAfter(list.lastChosen());
    }

    /** A damaged one that is held is then chosen anew, for no period. */
    private boolean standsAsChosen(KeptBackup backup) {
        return canKeep(backup.outcome(), backup.time())
                && (backup.firstOf().isEmpty()
                        || view.withdrawnOnRecord().stream()
                                .noneMatch(each -> each.isForDamage() && each.contains(backup.time())));
    }

    private boolean canKeep(Outcome backup, ClusterTime time) {
        boolean isSalvaged = backup.heldUntil().isPresent();
        return windowFor(backup).contains(time)
                && view.withdrawnOnRecord().stream()
                        .filter(each -> !(isSalvaged && each.isForDamage()))
                        .noneMatch(each ->
                                each.endsKeptBackupAt(time) || (each.isForMissingData() && each.contains(time)));
    }

    /** No other can stand in for a held backup. What is withdrawn of it stays so, and the rest can be restored. */
    private Window windowFor(Outcome backup) {
        return backup.heldUntil().isPresent()
                ? view.asLogged().ignoringWithdrawals().window()
                : view.window();
    }

    private boolean isPinned(KeptBackup backup) {
        return view.ledger().pins().stream().map(Pin::time).anyMatch(backup.time()::equals);
    }
}
