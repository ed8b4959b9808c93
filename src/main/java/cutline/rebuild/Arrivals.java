package cutline.rebuild;

import com.google.common.collect.Maps;
import com.google.common.collect.Range;
import com.google.common.collect.RangeMap;
import com.google.common.collect.TreeRangeMap;
import cutline.base.ClusterTime;
import cutline.bson.Fields;
import cutline.bson.ShardKey;
import cutline.past.CollectionAt;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.BsonMaxKey;
import org.bson.BsonMinKey;
import org.bson.BsonValue;

/**
 * Finds the {@link ArrivedRange}s by replaying the writes to {@code config.chunks}. Today's chunks cannot tell, as a merge forgets
 * their history.
 */
final class Arrivals {
    private final StoredRouting now;
    private final Map<UUID, RangeMap<Bound, Owner>> owners = new TreeMap<>();
    /** By donor, and then by namespace. */
    private final Map<String, Map<String, ClusterTime>> lastGiven = new HashMap<>();

    private record Owner(String shard, Optional<Migration> by) {}

    private record Migration(String donor, ClusterTime at) {}

    @SuppressWarnings("ArrayRecordComponent")
    private record Bound(byte[] place, BsonDocument document) implements Comparable<Bound> {
        @Override
        public int compareTo(Bound other) {
            return Arrays.compareUnsigned(place, other.place);
        }
    }

    Arrivals(StoredRouting now) {
        this.now = now;
    }

    /** Give it each chunk that changed as it was at first, and then as each write left it, oldest first. */
    void replay(BsonDocument chunk) {
        UUID collection = chunk.getBinary("uuid").asUuid();
        CollectionAt.Sharding sharding = now.collections().get(collection);
        if (sharding == null) {
            return;
        }
        Range<Bound> keys = Range.closedOpen(
                bound(chunk.getDocument("min"), sharding.key()), bound(chunk.getDocument("max"), sharding.key()));
        String shard = Fields.text(chunk, "shard");
        migrationOf(chunk)
                .ifPresent(move -> lastGiven
                        .computeIfAbsent(move.donor(), _ -> new TreeMap<>())
                        .merge(StoredRouting.nameOf(sharding).visible().toString(), move.at(), ClusterTime::max));
        RangeMap<Bound, Owner> known = owners.computeIfAbsent(collection, _ -> TreeRangeMap.create());
        known.merge(
                keys,
                new Owner(shard, migrationOf(chunk)),
                (earlier, later) -> earlier.shard().equals(shard) ? earlier : later);
    }

    /** Those that came to {@code shard} after {@code since} and are still there, each from the last shard to have had it. */
    List<ArrivedRange> at(String shard, ClusterTime since) {
        List<ArrivedRange> arrived = new ArrayList<>();
        owners.forEach((collection, known) -> known.asMapOfRanges()
                .forEach((keys, owner) -> owner.by()
                        .filter(last -> owner.shard().equals(shard) && last.at().isAfter(since))
                        .ifPresent(last -> arrived.add(new ArrivedRange(
                                collection,
                                keys.lowerEndpoint().document(),
                                keys.upperEndpoint().document(),
                                last.donor(),
                                last.at())))));
        return arrived;
    }

    /** The collections of which {@code shard} gave a range away after {@code since}, with whatever it had written there. */
    List<String> givenAway(String shard, ClusterTime since) {
        return List.copyOf(Maps.filterValues(lastGiven.getOrDefault(shard, Map.of()), at -> at.isAfter(since))
                .keySet());
    }

    /** The write that commits a migration leaves the donor in the history. */
    private static Optional<Migration> migrationOf(BsonDocument chunk) {
        BsonArray history = chunk.getArray("history", new BsonArray());
        return history.size() < 2
                ? Optional.empty()
                : Optional.of(new Migration(
                        Fields.text(history.get(1).asDocument(), "shard"),
                        ClusterTime.of(history.getFirst().asDocument().getTimestamp("validAfter"))));
    }

    /** In terms of today's shard key, which may be longer. */
    private static Bound bound(BsonDocument then, BsonDocument key) {
        BsonValue rest =
                then.values().stream().allMatch(BsonMaxKey.class::isInstance) ? new BsonMaxKey() : new BsonMinKey();
        BsonDocument today = new BsonDocument();
        key.keySet().forEach(field -> today.put(field, then.get(field, rest)));
        return new Bound(ShardKey.ofBound(today), today);
    }
}
