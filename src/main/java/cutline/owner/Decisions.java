package cutline.owner;

import cutline.archive.Archive;
import cutline.archive.Group;
import cutline.control.ClusterErasures;
import cutline.control.Control;
import java.time.Instant;
import java.util.Collection;

/**
 * What was decided about a store's history and is in no oplog, so that the cluster has a copy: withdrawals, exclusions, the keep
 * policy, erasures, and which full copies may differ from the log. A copy of the store, or a bucket that was put back, lacks the
 * later ones. Whoever is about to give a store new times joins the two sides first.
 *
 * <p>What a restore leaves for the store must instead be in order with the log: see {@link cutline.control.DirtySpans} and
 * {@link cutline.control.RowCopies}.
 */
public record Decisions(Control control, ClusterErasures erasures) {
    /** Gives each side what it lacks of the cluster's decisions, and of those about {@code groups}. Anyone may call it at any time. */
    public void join(Archive archive, Collection<Group> groups, Instant now) {
        new StoreRecords(control, archive).reconcile();
        if (groups.stream().anyMatch(Group::leads)) {
            erasures.copyTo(archive);
        }
        groups.forEach(group -> new UnprovenCopies(control, archive).reconcile(group, now));
    }
}
