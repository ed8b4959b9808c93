package cutline.restore.files;

import cutline.archive.Archive;
import cutline.archive.Fill;
import cutline.archive.Group;
import cutline.archive.GroupView;
import cutline.archive.LedgerState;
import cutline.base.Clock;
import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.base.Units;
import cutline.job.HeldLease;
import cutline.job.PollBackoff;
import cutline.run.RunReader;
import java.time.Duration;

/** One group's proof that its stored log has the {@link Fill}s of its arm. Without them later backups would lack the documents. */
record LoggedFills(Archive own, HeldLease heldLease, Clock clock) {
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    /** The arm came after {@code tripwireAt}, and no later than {@code armedBy}. */
    void await(ClusterTime tripwireAt, ClusterTime armedBy) {
        Group group = heldLease.lease().group();
        LedgerState ledger = heldLease.waiting(own::contents);
        Duration began = clock.uptime();
        PollBackoff backoff = new PollBackoff(heldLease, clock);
        while (!heldLease.waiting(() -> isProved(own.group(group, ledger), tripwireAt, armedBy))) {
            if (clock.since(began).compareTo(PATIENCE) > 0) {
                throw new Failure("the log has not reached the present in " + Units.span(PATIENCE)
                        + "; see 'cutline status', or pass --method load --no-undo");
            }
            backoff.pause("waiting for the log of " + group.name());
        }
    }

    private boolean isProved(GroupView stored, ClusterTime tripwireAt, ClusterTime armedBy) {
        boolean behind = stored.log().isBehind(armedBy);
        if (!behind && stored.coverage().baseFor(armedBy).isEmpty()) {
            return true; // With no image to build on, the next one is copied from the members.
        }
        ClusterTime settled = stored.log().settled();
        if (settled.isAfter(tripwireAt)
                && Fill.Logged.in(stored, heldLease.lease().job(), tripwireAt, new RunReader(own.store())).stream()
                        .anyMatch(fill -> !fill.at().isAfter(settled))) {
            return true;
        }
        if (!behind) {
            throw new Failure("the log does not say where the restored documents came from, so later backups would"
                    + " lack them; upgrade its agents, or pass --method load");
        }
        return false;
    }
}
