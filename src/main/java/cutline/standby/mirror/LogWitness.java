package cutline.standby.mirror;

import cutline.archive.LogState;
import cutline.archive.Term;
import cutline.base.ClusterTime;
import cutline.chain.Chain;
import cutline.chain.Link;
import cutline.run.RunRef;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What a mirror has seen of the source's log, on its way to {@code time}. If the source's disks and bucket are put back
 * together, its log goes on unbroken with another history, and only this shows it.
 *
 * @param link with the next two, the log's newest link
 * @param term null if the source's release lists none
 */
public record LogWitness(
        long link,
        ClusterTime readThrough,
        long storedBytes,
        ClusterTime time,
        @Nullable Term term) {

    /** It never stands again, whatever the log comes to hold. */
    static final LogWitness LOST = new LogWitness(0, ClusterTime.MAX, 0, ClusterTime.MAX, null);

    static LogWitness of(Link<LogState, RunRef> link, ClusterTime time) {
        LogState log = link.state();
        return new LogWitness(
                link.index(),
                log.readThrough(),
                log.storedBytes(),
                time,
                log.termAt(time).orElse(null));
    }

    /** Whether {@code log} has the very link. Compaction soon deletes it, and a copy of the store goes on with its own. */
    boolean hasLinkIn(Chain<LogState, RunRef> log) {
        return log.readableLink(link).filter(found -> equals(of(found, time))).isPresent();
    }

    /** A log that no longer lists the term, or never did, shows nothing either way. */
    boolean isRefutedBy(LogState log) {
        return time.isAfter(log.readThrough())
                || (term != null && log.termAt(time).isPresent() && !hasHistoryOf(log));
    }

    /** Whether {@code log} shows that it was read from the same oplog, up to this time. */
    boolean hasHistoryOf(LogState log) {
        return term != null && log.termAt(time).equals(Optional.of(term));
    }
}
