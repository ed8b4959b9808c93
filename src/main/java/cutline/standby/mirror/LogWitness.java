package cutline.standby.mirror;

import cutline.archive.Archive;
import cutline.archive.GroupView;
import cutline.archive.LogState;
import cutline.base.ClusterTime;
import cutline.chain.Link;
import cutline.run.RunRef;

/**
 * The newest link of the source's log that a mirror has seen. If the source's disks and bucket are put back together, its log
 * goes on unbroken with another history, and only this shows it.
 */
public record LogWitness(String store, long link, ClusterTime readThrough, long storedBytes) {
    /** It never stands again, whatever the log comes to hold. */
    static final LogWitness LOST = new LogWitness("", -1, ClusterTime.MIN, 0);

    static LogWitness of(String store, Link<LogState, RunRef> link) {
        return new LogWitness(
                store, link.index(), link.state().readThrough(), link.state().storedBytes());
    }

    /** A link that compaction has deleted cannot tell, and counts as standing. Nor can a copy, which goes on with links of its own. */
    boolean standsIn(String address, Archive source, GroupView view) {
        if (!address.equals(store)) {
            return !equals(LOST);
        }
        return source.log(view.group().id())
                .readableLink(link)
                .map(found -> equals(of(store, found)))
                .orElse(link < view.layers().nextLogLink());
    }
}
