package cutline.backup;

import cutline.archive.Archive;
import cutline.archive.Base;
import cutline.archive.Group;
import cutline.archive.Outcome;
import cutline.control.Control;
import cutline.control.Operation;
import cutline.control.Result;
import cutline.control.Rows;
import cutline.image.ImageCopy;
import cutline.owner.DoneBackups;
import cutline.owner.StoreRecords;
import cutline.owner.UnprovenCopies;
import cutline.selfcheck.Renames;
import java.util.List;
import java.util.Optional;

/** Ends a backup: the outcome, then the chains, then the lock. Anyone may do it, and anyone may finish it. */
public record BackupFinisher(Control control, Archive archive) {
    /** Returns the result that stands, which follows an earlier outcome if there was one. */
    public Result end(Outcome proposed) {
        return end(proposed, List.of());
    }

    /** @param allLogged those of its images that a store may lose, as the log gives the same */
    public Result end(Outcome proposed, List<Base> allLogged) {
        // A failure must reach the store even when the control tables are out of reach.
        if (proposed.isDone()) {
            doneBackups().ifPresent(DoneBackups::giveBack);
        }
        Outcome outcome = archive.decide(proposed);
        archive.store().each(groupsThatMayCopy(outcome), group -> {
            ImageCopy.chain(archive, outcome.id(), group).close();
            return group;
        });
        if (outcome.isDone()) {
            // The store may be lost or put back as soon as the result is out.
            new UnprovenCopies(control, archive).note(outcome, allLogged);
            followRenames(outcome);
            new StoreRecords(control, archive).reconcile();
            doneBackups().ifPresent(DoneBackups::compare);
        }
        return control.operations().finish(resultOf(outcome));
    }

    /** The same, for a backup that may not have had a leader to enter it in the ledger. */
    public Result fail(Outcome failed) {
        archive.begin(failed.id());
        return end(failed);
    }

    public static Result resultOf(Outcome outcome) {
        return new Result(
                outcome.id(),
                Operation.Kind.BACKUP,
                outcome.isDone(),
                outcome.time(),
                outcome.reason(),
                outcome.bytesRead(),
                outcome.bytesStored());
    }

    private Optional<DoneBackups> doneBackups() {
        return control.settings().value(Rows.ONLY).map(settings -> new DoneBackups(control, settings.store(), archive));
    }

    /** A new image ends its group's findings, so all the names in their times are now known. */
    private void followRenames(Outcome outcome) {
        List<String> copied = groupsThatMayCopy(outcome);
        if (!copied.isEmpty() && !archive.withdrawals().read().isEmpty()) {
            archive.ledger().read().groups().stream()
                    .filter(group -> copied.contains(group.id()))
                    .forEach(group -> new Renames(archive, group).follow());
        }
    }

    private List<String> groupsThatMayCopy(Outcome outcome) {
        return outcome.isDone()
                ? outcome.bases().stream().map(Base::group).distinct().toList()
                : archive.ledger().read().groups().stream().map(Group::id).toList();
    }
}
