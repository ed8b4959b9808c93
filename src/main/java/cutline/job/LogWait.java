package cutline.job;

import cutline.archive.Archive;
import cutline.base.ClusterTime;

/** A job's wait for its own group's stored log. */
public final class LogWait {
    private LogWait() {}

    /** It also returns if the log's epoch ends first. */
    public static void untilSettled(AgentContext context, Archive archive, ClusterTime time, HeldLease heldLease) {
        PollBackoff backoff = new PollBackoff(heldLease, context.clock());
        while (archive.log(context.group().id()).tail().state().isBehind(time)) {
            backoff.pause("waiting for the log of " + context.group().name());
        }
    }
}
