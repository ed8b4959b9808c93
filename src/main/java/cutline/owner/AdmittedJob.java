package cutline.owner;

import cutline.archive.Archive;
import cutline.archive.Group;
import cutline.archive.LogPosition;
import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.base.Refused;
import cutline.control.Operation;
import cutline.job.Hold;
import cutline.job.Job;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Starts a job only once the store's history is shown to be this cluster's.
 *
 * @param operation null for a standing job
 * @param readsOtherStore whether it is a restore from a store that the operator named
 * @param freshTime writes a no-op in the job's own group
 */
public record AdmittedJob(
        Job job,
        OwnerCheck check,
        @Nullable Operation operation,
        boolean readsOtherStore,
        Supplier<ClusterTime> freshTime)
        implements Job {

    @Override
    public void run(Hold hold) {
        OwnerCheck.Verdict verdict = check.judge();
        if (operation != null) {
            admit(operation, verdict, hold.lease().group());
        } else if (!verdict.isOwn()) {
            throw new IllegalStateException(verdict.reason());
        }
        hold.progressed();
        job.run(hold);
    }

    @Override
    public void fail(Hold hold, Failure failure) {
        job.fail(hold, failure);
    }

    private void admit(Operation running, OwnerCheck.Verdict verdict, Group group) {
        Standing standing = Standing.toward(check.control, check.address);
        if (!verdict.isOwn()) {
            if (standing.refusal() == null || running.kind() == Operation.Kind.BACKUP) {
                throw new IllegalStateException(verdict.reason());
            }
            if (!readsOtherStore) {
                throw new Refused(standing.refusal());
            }
            return;
        }
        if (running.kind() == Operation.Kind.RESTORE
                && group.leads()
                && (running.id().equals(standing.staleOperation()) || hasEndedIn(check.archive, running))) {
            throw new Refused("the control tables have gone back to a time when this restore was running, and it may"
                    + " have ended since; check the data, and run it again if you still want it");
        }
        if (!group.leads() && !readsOtherStore) {
            requireLogInThePast(group);
        }
    }

    private static boolean hasEndedIn(Archive archive, Operation restore) {
        return archive.ledger().read().dirty().stream()
                .anyMatch(span -> span.operation().equals(restore.id()) && !span.isOpen());
    }

    /** Otherwise what the operation waits to see logged would be there already, from another timeline. */
    private void requireLogInThePast(Group group) {
        Optional.ofNullable(check.archive.log(group.id()).tail().state().position())
                .map(LogPosition::time)
                .filter(end -> !freshTime.get().isAfter(end))
                .ifPresent(end -> {
                    throw new Refused(OwnerCheck.describeAhead(group.name(), end));
                });
    }
}
