package cutline.filebuild;

import cutline.base.ClusterTime;
import cutline.store.StoreAddress;

/**
 * What is known of a build as soon as its restore is ordered, seconds before its {@link BuildRequest}.
 *
 * @param shard the member's own, which most likely gets the documents of the backup's shard with that name
 * @param whole whether the restore is of everything
 * @param mayHavePeers whether the member builds with any others of its group
 */
public record BuildNotice(StoreAddress store, ClusterTime time, String shard, boolean whole, boolean mayHavePeers) {}
