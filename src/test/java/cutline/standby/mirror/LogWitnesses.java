package cutline.standby.mirror;

import cutline.archive.LogState;
import cutline.chain.Link;
import cutline.run.RunRef;

/** Shows other packages' tests how a standby judges a log, once compaction has deleted the link that it saw. */
public final class LogWitnesses {
    private LogWitnesses() {}

    public static boolean takeForOneHistory(Link<LogState, RunRef> seen, LogState later) {
        return LogWitness.of(seen, seen.state().settled()).hasHistoryOf(later);
    }
}
