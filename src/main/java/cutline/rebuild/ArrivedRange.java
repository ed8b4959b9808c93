package cutline.rebuild;

import cutline.base.ClusterTime;
import cutline.bson.Fields;
import cutline.bson.ShardKey;
import cutline.fold.CatalogEntry;
import cutline.past.ChunkTable;
import cutline.past.CollectionAt;
import cutline.past.GroupAt;
import cutline.past.StoredGroups;
import cutline.standby.promotion.ShardKeyIndex;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Predicate;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.BsonMaxKey;
import org.bson.BsonValue;

/**
 * A range that migrated to a lost shard after its log ends. The donor's log has its documents.
 *
 * @param at when the donor gave it up
 */
public record ArrivedRange(UUID collection, BsonDocument min, BsonDocument max, String donor, ClusterTime at) {
    static List<ArrivedRange> allIn(GroupAt config, String shard, ClusterTime since, StoredRouting before) {
        List<ArrivedRange> arrived = new ArrayList<>();
        StoredGroups.scan(config, StoredRouting.CHUNKS, chunk -> {
            if (chunk.require("shard").string().equals(shard)) {
                of(chunk.decode(), shard, since, before).ifPresent(arrived::add);
            }
        });
        return arrived;
    }

    /**
     * Empty unless {@code chunk}, a document of {@code config.chunks}, came to {@code shard} after {@code since}.
     *
     * @param before the routing at that time
     */
    static Optional<ArrivedRange> of(BsonDocument chunk, String shard, ClusterTime since, StoredRouting before) {
        UUID collection = chunk.getBinary("uuid").asUuid();
        ClusterTime owned = ClusterTime.MIN;
        for (BsonValue each : chunk.getArray("history", new BsonArray())) {
            String owner = Fields.text(each.asDocument(), "shard");
            if (!owner.equals(shard)) {
                return owned.isAfter(since)
                        ? Optional.of(new ArrivedRange(
                                collection, chunk.getDocument("min"), chunk.getDocument("max"), owner, owned))
                        : Optional.empty();
            }
            owned = ClusterTime.of(each.asDocument().getTimestamp("validAfter"));
        }

        // A merge forgets the history.
        CollectionAt.Sharding then = before.collections().get(collection);
        if (owned.isAfter(since) && then != null && !wasOwned(chunk, shard, then.chunks())) {
            throw Rebuilds.beyondRebuild("a range of " + StoredRouting.nameOf(then) + " moved to " + shard
                    + " and was merged after its log ends");
        }
        return Optional.empty();
    }

    private static boolean wasOwned(BsonDocument chunk, String shard, ChunkTable then) {
        byte[] min = ShardKey.ofBound(chunk.getDocument("min"));
        byte[] max = ShardKey.ofBound(chunk.getDocument("max"));
        return then.stream()
                .filter(other -> !other.shard().equals(shard))
                .noneMatch(other -> Arrays.compareUnsigned(ShardKey.ofBound(other.min()), max) < 0
                        && Arrays.compareUnsigned(min, ShardKey.ofBound(other.max())) < 0);
    }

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
