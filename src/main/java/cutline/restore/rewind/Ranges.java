package cutline.restore.rewind;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import cutline.bson.ShardKey;
import cutline.past.CollectionAt;
import cutline.past.CollectionAt.Chunk;
import cutline.past.CollectionAt.Sharding;
import cutline.run.Key;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.bson.BsonDocument;

/** The shard-key values that each shard owns of one collection. Splits and merges make no difference to it. */
record Ranges(Map<String, RangeSet<Key>> byShard) {
    static Ranges of(CollectionAt collection) {
        Sharding sharding = collection.sharding();
        return sharding == null
                ? new Ranges(Map.of(collection.parts().getFirst().shard(), TreeRangeSet.create(List.of(Range.all()))))
                : of(sharding.key(), sharding.chunks());
    }

    static Ranges of(BsonDocument pattern, List<Chunk> chunks) {
        ShardKey key = ShardKey.of(pattern);
        Map<String, RangeSet<Key>> byShard = new HashMap<>();
        for (Chunk chunk : chunks) {
            byShard.computeIfAbsent(chunk.shard(), _ -> TreeRangeSet.create())
                    .add(Range.closedOpen(new Key(key.ofBound(chunk.min())), new Key(key.ofBound(chunk.max()))));
        }
        return new Ranges(byShard);
    }

    RangeSet<Key> of(String shard) {
        return byShard.getOrDefault(shard, TreeRangeSet.create());
    }

    /** The shards that own any of {@code values}. */
    Set<String> ownersOf(RangeSet<Key> values) {
        return byShard.keySet().stream()
                .filter(shard -> values.asRanges().stream().anyMatch(of(shard)::intersects))
                .collect(Collectors.toSet());
    }
}
