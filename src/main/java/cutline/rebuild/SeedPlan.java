package cutline.rebuild;

import cutline.archive.Group;
import cutline.base.ClusterTime;
import cutline.store.StoreAddress;
import java.util.List;
import java.util.Map;
import org.bson.BsonDocument;

/**
 * What every member needs besides the store, so that all make the same data folder.
 *
 * @param groups the config group, and then the lost shard
 * @param replicaSet the document for {@code local.system.replset}
 * @param copied by name, the tables of {@code config} that are alike on every shard, and are not in the store
 */
public record SeedPlan(
        StoreAddress store,
        List<Group> groups,
        Anchor anchor,
        BsonDocument replicaSet,
        Map<String, List<BsonDocument>> copied,
        List<ArrivedRange> arrived) {
    /** The time of the mended log that the members build. */
    public ClusterTime built() {
        return anchor.previous().time();
    }

    public Group shard() {
        return groups.getLast();
    }
}
