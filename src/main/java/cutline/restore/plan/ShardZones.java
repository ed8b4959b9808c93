package cutline.restore.plan;

import com.google.common.collect.Range;
import com.google.common.collect.RangeMap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.TreeMultimap;
import com.google.common.collect.TreeRangeMap;
import cutline.bson.ShardKey;
import cutline.past.CollectionAt;
import cutline.past.CollectionAt.Sharding;
import cutline.past.ShardAt;
import cutline.run.Key;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.bson.BsonDocument;

/**
 * One shard of the backup, as zones concern it.
 *
 * @param member the zones that it was in
 * @param held the zones of which it had ranges that are restored; the balancer may not yet have made the two agree
 */
public record ShardZones(String name, Set<String> member, Set<String> held) {
    public static List<ShardZones> of(List<ShardAt> shards, List<CollectionAt> restored) {
        SetMultimap<String, String> held = TreeMultimap.create();
        for (CollectionAt collection : restored) {
            Sharding sharding = collection.sharding();
            if (sharding != null && !sharding.zones().isEmpty()) {
                RangeMap<Key, String> zones = TreeRangeMap.create();
                sharding.zones().forEach(zone -> zones.put(range(zone.min(), zone.max()), zone.name()));
                sharding.chunks()
                        .forEach(chunk -> held.putAll(
                                chunk.shard(),
                                zones.subRangeMap(range(chunk.min(), chunk.max()))
                                        .asMapOfRanges()
                                        .values()));
            }
        }
        return shards.stream()
                .map(shard -> new ShardZones(shard.name(), new TreeSet<>(shard.zones()), held.get(shard.name())))
                .toList();
    }

    private static Range<Key> range(BsonDocument min, BsonDocument max) {
        return Range.closedOpen(new Key(ShardKey.ofBound(min)), new Key(ShardKey.ofBound(max)));
    }
}
