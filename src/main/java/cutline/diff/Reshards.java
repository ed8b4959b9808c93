package cutline.diff;

import cutline.base.ClusterTime;
import cutline.bson.RawDocument;
import cutline.bson.ShardKey;
import cutline.fold.Fold;
import cutline.past.CollectionAt;
import cutline.past.CollectionAt.Sharding;
import cutline.run.Cursor;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import org.bson.BsonDocument;

/** When one collection was being resharded, and to which key. A reshard that was aborted counts too. */
final class Reshards {
    private final NavigableMap<ClusterTime, Optional<ShardKey>> comingKeys = new TreeMap<>();

    /** {@code collection} is as it was at {@code start}. */
    Reshards(ClusterTime start, CollectionAt collection, GroupLog config) {
        comingKeys.put(
                start,
                Optional.ofNullable(collection.sharding()).map(Sharding::config).flatMap(Reshards::comingKey));
        for (UUID table : config.named(Set.of("config.collections"))) {
            try (Cursor<Fold.State> states = config.states(table)) {
                states.forEachRemaining(state -> Optional.ofNullable(state.document())
                        .map(RawDocument::of)
                        .filter(entry -> entry.require("uuid").uuid().equals(collection.uuid()))
                        .ifPresent(entry -> comingKeys.put(state.cause().time(), comingKey(entry.decode()))));
            }
        }
    }

    /** Whether a reshard was under way at {@code time} that may send the two documents to different shards. */
    boolean maySeparate(byte[] one, byte[] other, ClusterTime time) {
        return comingKeys
                .floorEntry(time)
                .getValue()
                .filter(key -> !Arrays.equals(key.ofDocument(one), key.ofDocument(other)))
                .isPresent();
    }

    private static Optional<ShardKey> comingKey(BsonDocument entry) {
        BsonDocument none = new BsonDocument();
        return Optional.ofNullable(entry.getDocument("reshardingFields", none)
                        .getDocument("donorFields", none)
                        .get("reshardingKey"))
                .map(key -> ShardKey.of(key.asDocument()));
    }
}
