package cutline.monitor;

import cutline.archive.ArchiveView;
import cutline.archive.KeptBackup;
import cutline.archive.KeptList;
import cutline.archive.Outcome;
import cutline.archive.Withdrawal;
import cutline.base.ClusterTime;
import cutline.base.Units;
import cutline.control.Control;
import cutline.owner.DoneBackups;
import cutline.store.StoreAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * The backups that cannot be restored as was promised, and that no operator has dealt with.
 *
 * @param gone the ids of those that the store should have and lacks
 * @param spoiled the ids of the held and kept ones that a check has withdrawn, wholly or in part
 */
public record Losses(List<String> gone, List<String> spoiled) {
    static final Losses NONE = new Losses(List.of(), List.of());

    static Losses of(Control control, StoreAddress store, ArchiveView view) {
        return new Losses(
                DoneBackups.lostFrom(control, store).stream().map(Outcome::id).toList(), spoiledIn(view));
    }

    private static List<String> spoiledIn(ArchiveView view) {
        List<Withdrawal> withdrawn = view.withdrawnOnRecord();
        if (withdrawn.isEmpty()) {
            return List.of();
        }
        return Stream.concat(
                        view.kept().written().stream().map(KeptBackup::outcome),
                        view.ledger().unexpired().stream()
                                .filter(backup -> backup.heldUntil().isPresent()))
                .filter(backup -> isSpoiled(Objects.requireNonNull(backup.time()), withdrawn, view.kept()))
                .map(Outcome::id)
                .distinct()
                .toList();
    }

    /** An operator accepts wrong history by withdrawing the same. That is no advice for damage, as it would also bar a sound copy. */
    private static boolean isSpoiled(ClusterTime time, List<Withdrawal> withdrawn, KeptList kept) {
        List<Withdrawal> covering = withdrawn.stream()
                .filter(each -> each.contains(time)
                        && (!each.isForDamage() || kept.writtenAt(time).isEmpty()))
                .toList();
        return covering.stream()
                .anyMatch(
                        found -> covering.stream().noneMatch(each -> each.isByOperator() && found.liesIn(each.only())));
    }

    int count() {
        return gone.size() + spoiled.size();
    }

    List<Finding> findings() {
        List<Finding> findings = new ArrayList<>();
        if (!gone.isEmpty()) {
            findings.add(Finding.problem(
                    "The store has lost backups that had not expired, such as " + Units.some(gone) + ".",
                    "See 'Surviving stolen credentials' in docs/store.md, or accept the loss with 'cutline delete "
                            + gone.getFirst() + "'."));
        }
        if (!spoiled.isEmpty()) {
            findings.add(Finding.warning(
                    "Kept backups are withdrawn: " + Units.some(spoiled) + ".",
                    "'cutline list' says why. 'cutline delete' removes one, and the next run of 'copy' follows."));
        }
        return findings;
    }
}
