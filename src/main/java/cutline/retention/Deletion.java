package cutline.retention;

import cutline.archive.Archive;
import cutline.archive.ArchiveView;
import cutline.archive.Base;
import cutline.archive.Coverage;
import cutline.archive.KeptBackup;
import cutline.archive.LedgerState;
import cutline.archive.Outcome;
import cutline.archive.Window;
import cutline.base.ClusterTime;
import cutline.base.Refused;
import java.util.List;
import java.util.Set;

/** Takes one backup out of the ledger, and off the list of kept ones. Its objects are garbage from then on. */
public record Deletion(Archive archive, String id) {
    public LedgerState apply() {
        without(archive.contents());
        // After a lost reply the change is tried again on a ledger that already shows it.
        LedgerState rest = archive.ledger().update(ledger -> isListed(ledger) ? without(ledger) : ledger);
        archive.keptBackups().update(list -> list.without(backup -> backup.id().equals(id)));
        return rest;
    }

    /** The ledger without this backup. Refuses if another backup, or a running operation, needs it. */
    public LedgerState without(LedgerState ledger) {
        if (ledger.undecided().contains(id)) {
            throw new Refused("backup " + id + " is running; cancel it first");
        }
        ArchiveView view = new ArchiveView(archive, ledger);
        if (view.keptBelowFloor().stream().map(KeptBackup::id).anyMatch(id::equals)) {
            requireNoRestore(ledger);
            return ledger;
        }
        Outcome backup = view.backup(id)
                .orElseThrow(
                        () -> new Refused("this store has no backup " + id + "; 'cutline list' shows those it has"));
        LedgerState rest = ledger.withBackups(
                ledger.backups().stream().filter(other -> !other.equals(backup)).toList());
        if (!backup.isDone()) {
            return rest;
        }
        requireNothingRunning(ledger);
        // A base that this backup made unneeded may be about to go, so nothing may fall back on it.
        Set<Base> unneeded = ExpiryRule.unneededBases(view, ledger.floor());
        // Its image may be what ends a withdrawal.
        Window after = new ArchiveView(archive, rest).window();
        requireNoDependents(view.window(), windowWithout(after, backup.bases(), unneeded), rest);
        return ExpiryRule.withoutBases(rest, unneeded);
    }

    private boolean isListed(LedgerState ledger) {
        return ledger.undecided().contains(id) || ledger.backup(id).isPresent();
    }

    private void requireNoRestore(LedgerState ledger) {
        if (!ledger.pins().isEmpty()) {
            throw new Refused(
                    "restore " + ledger.pins().getFirst().operation().split("/", 2)[0] + " may depend on backup " + id
                            + "; wait for it to end, and after a restore by files for the next image");
        }
    }

    private void requireNothingRunning(LedgerState ledger) {
        requireNoRestore(ledger);
        if (!ledger.undecided().isEmpty()) {
            throw new Refused("backup " + ledger.undecided().getFirst() + " is running and may depend on backup " + id
                    + "; wait for it to end");
        }
    }

    private void requireNoDependents(Window before, Window after, LedgerState rest) {
        List<Outcome> good = rest.backups().stream()
                .filter(other -> isRestorable(other, before))
                .toList();
        if (good.isEmpty()) {
            throw new Refused(
                    "backup " + id + " is the last good backup; take another with 'cutline backup --full' first");
        }
        List<String> dependents = good.stream()
                .filter(other -> !isRestorable(other, after))
                .map(Outcome::id)
                .toList();
        if (dependents.size() == 1) {
            throw new Refused(
                    "backup " + dependents.getFirst() + " depends on the images of backup " + id + "; delete it first");
        }
        if (!dependents.isEmpty()) {
            throw new Refused(
                    dependents.size() + " backups, from " + dependents.getFirst() + " to " + dependents.getLast()
                            + ", depend on the images of backup " + id + "; delete them first, or let them expire");
        }
    }

    private static boolean isRestorable(Outcome backup, Window window) {
        ClusterTime time = backup.time();
        return time != null && window.contains(time);
    }

    private static Window windowWithout(Window window, List<Base> deleted, Set<Base> unneeded) {
        List<Coverage> groups = window.groups().stream()
                .map(group -> new Coverage(
                        group.group(),
                        group.epochs(),
                        group.bases().stream()
                                .filter(base -> !deleted.contains(base) && !unneeded.contains(base))
                                .toList()))
                .toList();
        return new Window(groups, window.floor(), window.dirty());
    }
}
