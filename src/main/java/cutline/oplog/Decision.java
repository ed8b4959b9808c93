package cutline.oplog;

import cutline.base.ClusterTime;
import org.jspecify.annotations.Nullable;

/**
 * How a prepared transaction ends. Once a majority of its coordinator's group holds that, it never changes.
 *
 * @param prepared the time of its prepare entry on this group, which names it in this group's oplog
 * @param commitTime when it takes effect; null if it is aborted
 */
public record Decision(ClusterTime prepared, @Nullable ClusterTime commitTime) {}
