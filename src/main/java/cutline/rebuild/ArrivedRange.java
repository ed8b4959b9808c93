package cutline.rebuild;

import cutline.base.ClusterTime;
import cutline.bson.ShardKey;
import cutline.fold.CatalogEntry;
import cutline.standby.promotion.ShardKeyIndex;
import java.util.Arrays;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Predicate;
import org.bson.BsonDocument;
import org.bson.BsonMaxKey;

/**
 * A range that migrated to a lost shard after its log ends. The donor's log has its documents.
 *
 * @param at when the donor gave it up
 */
public record ArrivedRange(UUID collection, BsonDocument min, BsonDocument max, String donor, ClusterTime at) {
    /** The command by which a server that has {@code stored} finds these documents. Empty if it has no index for that. */
    public Optional<BsonDocument> findIn(CatalogEntry stored, BsonDocument shardKey) {
        return ShardKeyIndex.of(stored, shardKey).map(index -> index.find(min, isLast() ? null : max));
    }

    /** Tests a document's shard key. */
    public Predicate<byte[]> keys() {
        byte[] from = ShardKey.ofBound(min);
        byte[] to = ShardKey.ofBound(max);
        boolean isLast = isLast();
        return key -> Arrays.compareUnsigned(from, key) <= 0 && (isLast || Arrays.compareUnsigned(key, to) < 0);
    }

    /** The last range also takes a key that is all MaxKey. */
    private boolean isLast() {
        return max.values().stream().allMatch(value -> value instanceof BsonMaxKey);
    }
}
