package cutline.rebuild.config;

import cutline.base.ClusterTime;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.bson.BsonDocument;

/**
 * What one shard can tell of the config group's lost seconds. None of it changes while that group is away.
 *
 * @param collections those that it has, by UUID
 * @param created the UUIDs of those that it has made since the stored log's end
 * @param databases documents of {@code config.databases} that it has seen at any time
 * @param cached the routing that it has seen last of each collection
 * @param commands those that it has led since the stored log's end
 * @param migrations those that it has been the donor of since then
 * @param released the ids of the migrations to it for which it has stopped blocking writes since then
 * @param halfCached the collections whose cache it had not finished writing when its primary changed
 */
record Witness(
        String shard,
        Map<UUID, String> collections,
        Set<UUID> created,
        List<BsonDocument> databases,
        List<CollectionRouting> cached,
        List<Command> commands,
        List<Migration> migrations,
        Set<UUID> released,
        Set<UUID> halfCached) {

    /**
     * A DDL command.
     *
     * @param row as much of its row in {@link cutline.oplog.Namespaces#DDL_COORDINATORS} as is known
     * @param time when it was first seen
     */
    record Command(String kind, String namespace, BsonDocument row, ClusterTime time, boolean hasEnded) {
        String describe() {
            return kind + " on " + namespace;
        }
    }

    /** One that was not aborted. {@code min} and {@code max} are bounds of the shard key. */
    record Migration(
            UUID id,
            UUID collection,
            BsonDocument min,
            BsonDocument max,
            String recipient,
            ClusterTime began,
            boolean isCommitted) {}
}
