package cutline.rebuild;

import cutline.archive.GroupView;
import cutline.archive.LogPosition;
import cutline.base.ClusterTime;
import cutline.base.Refused;
import cutline.control.Control;
import cutline.control.Rows;

/**
 * Where a lost shard's own entries end in the store.
 *
 * @param settled the last time to which the cluster can be restored
 * @param read the last entry. The shard comes back as it was then, without the transactions that were still prepared
 */
public record LogEnd(ClusterTime settled, ClusterTime read) {
    /** A rebuild that was cancelled has moved the log on, and has left a row with the true end. */
    static LogEnd of(Control control, GroupView shard) {
        LogPosition position = positionOf(shard);
        return Anchor.isAt(position)
                ? rows(control)
                        .value(shard.group().id())
                        .orElseThrow(() -> new Refused(
                                "an earlier rebuild of " + shard.group().shard()
                                        + " has left no record of what was lost; restore the whole cluster"))
                : new LogEnd(shard.log().settled(), position.time());
    }

    public static LogPosition positionOf(GroupView shard) {
        LogPosition position = shard.log().position();
        if (position == null || shard.coverage().baseFor(shard.log().settled()).isEmpty()) {
            throw new Refused(
                    Refused.Kind.TIME,
                    shard.group().shard() + " has not been copied since its log began or last had a gap, so the store"
                            + " lacks its latest state; restore the whole cluster to a time that 'cutline list' shows");
        }
        return position;
    }

    /** Named by the group's id. */
    static Rows<LogEnd> rows(Control control) {
        return new Rows<>(control.table(), "rebuild/log-end/", LogEnd.class);
    }
}
