package cutline.owner;

import com.mongodb.MongoException;
import cutline.archive.Group;
import cutline.archive.LogPosition;
import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.base.Parallel;
import cutline.base.Refused;
import cutline.control.FailedAttempts;
import cutline.control.Operation;
import cutline.job.HeldLease;
import cutline.job.Job;
import cutline.owner.OwnerCheck.Verdict;
import cutline.store.StoreUnavailable;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Starts a job only once the store's history is shown to be this cluster's.
 *
 * @param operation null for a standing job
 * @param readsOtherStore whether it is a restore from a store that the operator named
 * @param hasPassed whether the job's own group has a clock that is past a time
 */
public record AdmittedJob(
        Job job,
        OwnerCheck check,
        @Nullable Operation operation,
        boolean readsOtherStore,
        Predicate<ClusterTime> hasPassed)
        implements Job {
    private static final int STORE_PATIENCE_SECONDS = 3;

    @Override
    public void run(HeldLease heldLease) {
        Group group = heldLease.lease().group();
        if (operation != null && operation.kind() == Operation.Kind.RESTORE) {
            admitRestore(operation.id(), group);
        } else {
            requireOwn(check.judge());
            // The store may have become the cluster's with no init, as when its address was given to a copy.
            new CopyFence(check.archive.store()).takeOver();
        }
        if (operation != null && !readsOtherStore && !group.leads()) {
            requireLogInThePast(group);
        }
        heldLease.progressed();
        job.run(heldLease);
    }

    @Override
    public Duration patienceWith(FailedAttempts attempts) {
        return job.patienceWith(attempts);
    }

    @Override
    public void fail(HeldLease heldLease, Failure failure) {
        job.fail(heldLease, failure);
    }

    private void admitRestore(String id, Group group) {
        Optional<Verdict> verdict = ask(check::judge);
        Standing standing = Standing.toward(check.control, check.address);
        if (standing.refusal() == null) {
            verdict.ifPresent(AdmittedJob::requireOwn);
        }
        if (group.leads()
                && (id.equals(standing.staleOperation())
                        || verdict.flatMap(_ -> ask(() -> hasEndedInStore(id))).orElse(false))) {
            throw new Refused("the control tables have gone back to a time when this restore was running, and it may"
                    + " have ended since; check the data, and run it again if you still want it");
        }
        if (standing.refusal() != null && !readsOtherStore) {
            throw new Refused(standing.refusal());
        }
    }

    /** Empty if the cluster's own store is gone, which must not hold up a restore from another. It stays guarded. */
    private <T> Optional<T> ask(Supplier<T> question) {
        if (!readsOtherStore) {
            return Optional.of(question.get());
        }
        try {
            return Optional.of(check.archive.store().ahead(question).get(STORE_PATIENCE_SECONDS, TimeUnit.SECONDS));
        } catch (ExecutionException e) {
            if (e.getCause() instanceof MongoException database) {
                throw database;
            }
            return Optional.empty();
        } catch (TimeoutException e) {
            return Optional.empty();
        } catch (InterruptedException e) {
            throw Parallel.cancelled();
        }
    }

    /** It passes: either the agents decide that the store is the cluster's, or they end the operation. */
    private static void requireOwn(Verdict verdict) {
        if (!verdict.isOwn()) {
            throw new StoreUnavailable(verdict.reason(), null);
        }
    }

    private boolean hasEndedInStore(String restore) {
        return check.archive.ledger().read().dirty().stream()
                .anyMatch(span -> span.operation().equals(restore) && !span.isOpen());
    }

    /** Otherwise what the operation waits to see logged would be there already, from another timeline. */
    private void requireLogInThePast(Group group) {
        Optional.ofNullable(check.archive.log(group.id()).tail().state().position())
                .map(LogPosition::time)
                .filter(hasPassed.negate())
                .ifPresent(end -> {
                    throw new Refused(OwnerCheck.describeAhead(group.name(), end));
                });
    }
}
