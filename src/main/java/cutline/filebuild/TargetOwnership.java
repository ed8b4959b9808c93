package cutline.filebuild;

import cutline.base.Failure;
import cutline.bson.ShardKey;
import cutline.filebuild.CollectionRequest.OwnedRanges;
import cutline.filebuild.CollectionRequest.Range;
import cutline.fold.Definitions;
import cutline.past.CollectionAt;
import cutline.past.CollectionAt.Chunk;
import cutline.past.CollectionAt.Part;
import cutline.past.CollectionAt.Sharding;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Proves that a group builds exactly the documents that it owns on the target. The fold gives a document only if its
 * shard owned it, so it is enough to compare those shards' ranges with the group's.
 */
final class TargetOwnership {
    private TargetOwnership() {}

    static void require(CollectionRequest request, CollectionAt stored, List<Part> parts) {
        OwnedRanges owned = request.owned();
        if (owned == null) {
            return;
        }
        Sharding sharding = stored.sharding();
        if (sharding == null || !Definitions.sameValue(sharding.key(), owned.shardKey())) {
            throw new Failure(request.name() + " has another shard key on the target than in the backup");
        }
        Set<String> shards = parts.stream().map(Part::shard).collect(Collectors.toSet());
        ShardKey key = ShardKey.of(owned.shardKey());
        NavigableMap<byte[], byte[]> ends = joined(key, owned.ranges());
        for (Chunk chunk : sharding.chunks()) {
            byte[] min = key.ofBound(chunk.min());
            byte[] max = key.ofBound(chunk.max());
            Map.Entry<byte[], byte[]> range = ends.lowerEntry(max);
            boolean touches = range != null && Arrays.compareUnsigned(min, range.getValue()) < 0;
            boolean covers = range != null
                    && Arrays.compareUnsigned(range.getKey(), min) <= 0
                    && Arrays.compareUnsigned(max, range.getValue()) <= 0;
            if (shards.contains(chunk.shard()) ? !covers : touches) {
                throw new Failure("a range of " + request.name()
                        + " would not be restored to the shard that owns it on the target");
            }
        }
    }

    /** Where each stretch of neighbouring ranges ends, by where it starts. */
    private static NavigableMap<byte[], byte[]> joined(ShardKey key, List<Range> ranges) {
        TreeMap<byte[], byte[]> apart = new TreeMap<>(Arrays::compareUnsigned);
        ranges.forEach(range -> apart.put(key.ofBound(range.min()), key.ofBound(range.max())));
        TreeMap<byte[], byte[]> joined = new TreeMap<>(Arrays::compareUnsigned);
        apart.forEach((min, max) -> {
            Map.Entry<byte[], byte[]> last = joined.lastEntry();
            joined.put(last != null && Arrays.equals(last.getValue(), min) ? last.getKey() : min, max);
        });
        return joined;
    }
}
