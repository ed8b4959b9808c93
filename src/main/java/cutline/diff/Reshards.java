package cutline.diff;

import cutline.base.ClusterTime;
import cutline.bson.RawDocument;
import cutline.bson.ShardKey;
import cutline.fold.Fold;
import cutline.fold.Folded;
import cutline.past.ChunkTable;
import cutline.past.CollectionAt;
import cutline.past.CollectionAt.Sharding;
import cutline.past.GroupAt;
import cutline.run.Cursor;
import cutline.run.KeyRange;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import org.bson.BsonDocument;

/** When one collection was being resharded, and to which key. A reshard that was aborted counts too. */
final class Reshards {
    private final NavigableMap<ClusterTime, Optional<Coming>> coming = new TreeMap<>();
    private final Map<UUID, Optional<ChunkTable>> chunks = new ConcurrentHashMap<>();

    /** The collection that a reshard makes. */
    private record Coming(UUID uuid, ShardKey key) {}

    /** {@code collection} is as it was at {@code start}. */
    Reshards(ClusterTime start, CollectionAt collection, GroupLog config) {
        coming.put(
                start,
                Optional.ofNullable(collection.sharding()).map(Sharding::config).flatMap(Reshards::comingOf));
        for (UUID table : config.named(Set.of("config.collections"))) {
            try (Cursor<Fold.State> states = config.states(table)) {
                states.forEachRemaining(state -> Optional.ofNullable(state.document())
                        .map(RawDocument::of)
                        .filter(entry -> entry.require("uuid").uuid().equals(collection.uuid()))
                        .ifPresent(entry -> coming.put(state.cause().time(), comingOf(entry.decode()))));
            }
        }
    }

    /** Whether a reshard was under way at {@code time} that may send the two documents to different shards. */
    boolean maySeparate(byte[] one, byte[] other, ClusterTime time, ClusterLog log) {
        Coming next = coming.floorEntry(time).getValue().orElse(null);
        if (next == null) {
            return false;
        }
        byte[] oneKey = next.key().ofDocument(one);
        byte[] otherKey = next.key().ofDocument(other);
        return !Arrays.equals(oneKey, otherKey)
                && chunks.computeIfAbsent(next.uuid(), uuid -> chunksOf(uuid, time, log))
                        .map(table -> !table.shardOf(oneKey).equals(table.shardOf(otherKey)))
                        .orElse(true);
    }

    /** They do not change while the reshard runs. */
    private static Optional<ChunkTable> chunksOf(UUID collection, ClusterTime time, ClusterLog log) {
        GroupLog config = log.groups().getFirst();
        GroupAt then = log.at(time).group(config.group().shard());
        ChunkTable.Builder found = new ChunkTable.Builder();
        for (UUID table : config.named(Set.of("config.chunks"))) {
            try (Cursor<Folded> rows = then.documents(KeyRange.of(table))) {
                rows.map(row -> RawDocument.of(row.bytes()))
                        .filter(chunk -> chunk.require("uuid").uuid().equals(collection))
                        .forEachRemaining(found::add);
            }
        }
        return found.build();
    }

    private static Optional<Coming> comingOf(BsonDocument entry) {
        BsonDocument none = new BsonDocument();
        BsonDocument fields = entry.getDocument("reshardingFields", none);
        return Optional.ofNullable(fields.getDocument("donorFields", none).get("reshardingKey"))
                .map(key -> new Coming(fields.getBinary("uuid").asUuid(), ShardKey.of(key.asDocument())));
    }
}
