package cutline.rebuild;

import cutline.base.ClusterTime;
import java.util.List;
import org.bson.BsonDocument;

/**
 * A transaction that healthy shards have committed, and whose part on the lost shard is not in the store.
 *
 * @param time when it took effect
 * @param documents those that it wrote on the healthy shards
 */
public record TornTransaction(ClusterTime time, BsonDocument session, long number, List<Written> documents) {
    /** @param key as {@code {_id: value}} */
    public record Written(String namespace, BsonDocument key) {}
}
