package cutline.job;

import cutline.base.Failure;
import cutline.base.Fenced;
import cutline.chain.Chain;
import cutline.control.FailedAttempts;
import cutline.control.Holder;
import cutline.control.Lease;
import cutline.store.StoreUnavailable;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One holder's try at a job, from its claim to whatever ends it. It starts no thread. */
public record JobAttempt(Job job, HeldLease heldLease) {
    private static final Logger LOG = LoggerFactory.getLogger(JobAttempt.class);

    /** True if the part was finished. Otherwise the lease has been given up, or left to expire. */
    public boolean run() {
        try {
            runOrFail();
            heldLease.finish();
            return true;
        } catch (Fenced fenced) {
            giveUp(String.valueOf(fenced.getMessage()), lease -> atLeast(lease, fenced.token()));
        } catch (RuntimeException | Error e) {
            String cause = Faults.describe(e);
            UnaryOperator<Lease> count = lease -> {
                Lease counted = lease.failedWith(cause, heldLease.databaseTime());
                return e instanceof StoreUnavailable ? counted.inStoreOutage() : counted;
            };
            if (giveUp(cause, count) && !Faults.isExpected(e)) {
                LOG.error("{} met an unexpected error", heldLease.lease().job(), e);
            }
        }
        return false;
    }

    /** Lets a peer take over at once from a holder whose own thread still waits for the store. */
    public static void giveUpInStoreOutage(HeldLease heldLease, String cause) {
        giveUp(
                heldLease,
                cause,
                lease -> lease.failedWith(cause, heldLease.databaseTime()).inStoreOutage());
    }

    /** False if another thread has given up already. */
    boolean giveUp(String reason, UnaryOperator<Lease> lastChange) {
        return giveUp(heldLease, reason, lastChange);
    }

    private static boolean giveUp(HeldLease heldLease, String reason, UnaryOperator<Lease> lastChange) {
        if (!heldLease.lose(new Fenced(reason, heldLease.token()))) {
            return false;
        }
        try {
            heldLease.release(lastChange);
        } catch (RuntimeException e) {
            LOG.debug("the lease was not released", e);
        }
        heldLease.post("token " + heldLease.token() + " stopped: " + reason);
        return true;
    }

    private void runOrFail() {
        try {
            FailedAttempts earlier = heldLease.lease().failedAttempts();
            if (!heldLease.lease().isStanding()
                    && earlier.areTooMany(heldLease.databaseTime(), job.patienceWith(earlier))) {
                throw new NoProgress(earlier.describe());
            }
            job.run(heldLease);
        } catch (Failure failure) {
            // A holder that was told to stop may fail only because of that.
            heldLease.progressed();
            job.fail(heldLease, failure);
        }
    }

    /** A chain outlives its lease row. If the row was lost, the next claim must still get past the chain's token. */
    private static Lease atLeast(Lease lease, long token) {
        Holder holder = lease.claimed();
        return token == Chain.CLOSED || token <= holder.token()
                ? lease
                : lease.claimedBy(new Holder(holder.host(), holder.run(), token));
    }
}
