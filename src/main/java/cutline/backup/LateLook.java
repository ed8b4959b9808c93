package cutline.backup;

import cutline.archive.Archive;
import cutline.archive.Base;
import cutline.archive.Group;
import cutline.archive.GroupView;
import cutline.archive.LedgerState;
import cutline.archive.LogState;
import cutline.archive.Outcome;
import cutline.base.Clock;
import cutline.base.ClusterTime;
import cutline.job.HeldLease;
import cutline.job.PollBackoff;
import cutline.selfcheck.AmbiguityCheck;
import org.jspecify.annotations.Nullable;

/**
 * A backup's look at the updates of one group that its log left {@link cutline.archive.Unexamined}. What it finds is noted
 * in the store, where the cut sees that the group needs a new image.
 *
 * @param copied the image that this backup has made of the group, if any
 */
record LateLook(Archive archive, Group group, @Nullable Base copied, HeldLease heldLease, Clock clock) {
    private static final int BACKLOG_SECONDS = 120;

    /**
     * For the group's own holder, so that a backlog, which is seldom examined, is not left to the leader for every group.
     * Returns the time that it has looked through.
     */
    ClusterTime pastBacklog(ClusterTime now) {
        ClusterTime recent = ClusterTime.of(Math.max(0, now.seconds() - BACKLOG_SECONDS), 0);
        PollBackoff backoff = new PollBackoff(heldLease, clock);
        LogState log = archive.log(group.id()).tail().state();
        while (log.openEpoch().isPresent() && log.readThrough().isBefore(recent)) {
            backoff.pause("waiting for the log of " + group.name());
            log = archive.log(group.id()).tail().state();
        }
        if (copied != null && log.settled().isBefore(copied.time())) {
            return ClusterTime.MIN;
        }
        between(log, ClusterTime.MIN, log.settled());
        return log.settled();
    }

    /** Returns whether it had anything to look at. An earlier backup has seen to the times up to its own. */
    boolean between(LogState log, ClusterTime after, ClusterTime time) {
        if (log.unexaminedAfter(after, time).isEmpty()) {
            return false;
        }
        LedgerState ledger = archive.contents();
        ClusterTime since = after.max(ledger.lastDone().map(Outcome::time).orElse(ClusterTime.MIN));
        GroupView view = archive.group(group, ledger);
        heldLease
                .waiting(() -> new AmbiguityCheck(archive, view, copied, time, clock).ofUpdatesAfter(since))
                .forEach(heldLease::post);
        return true;
    }
}
