package cutline.backup;

import cutline.archive.Archive;
import cutline.archive.Base;
import cutline.archive.Group;
import cutline.archive.Outcome;
import cutline.control.Control;
import cutline.control.Operation;
import cutline.control.Result;
import cutline.image.ImageCopy;
import cutline.owner.UnprovenCopies;
import java.util.List;

/** Ends a backup: the outcome, then the chains, then the lock. Anyone may do it, and anyone may finish it. */
public record BackupFinisher(Control control, Archive archive) {
    /** Returns the result that stands, which follows an earlier outcome if there was one. */
    public Result end(Outcome proposed) {
        return end(proposed, List.of());
    }

    /** @param allLogged those of its images that a store may lose, as the log gives the same */
    public Result end(Outcome proposed, List<Base> allLogged) {
        Outcome outcome = archive.decide(proposed);
        archive.store().each(groupsThatMayCopy(outcome), group -> {
            ImageCopy.chain(archive, outcome.id(), group).close();
            return group;
        });
        new UnprovenCopies(control, archive).note(outcome, allLogged);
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

    private List<String> groupsThatMayCopy(Outcome outcome) {
        return outcome.isDone()
                ? outcome.bases().stream().map(Base::group).distinct().toList()
                : archive.ledger().read().groups().stream().map(Group::id).toList();
    }
}
