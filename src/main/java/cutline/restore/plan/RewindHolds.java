package cutline.restore.plan;

import com.google.common.collect.Lists;
import cutline.fold.CatalogEntry;
import cutline.past.ClusterAt;
import cutline.past.CollectionAt;
import cutline.past.CollectionAt.Sharding;
import cutline.past.UnevenIndex;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.bson.BsonDocument;
import org.bson.BsonValue;

/** A rewind stops expiry and migrations while it works. Those settings are not the user's, so a copy of such a time gets the earlier ones. */
final class RewindHolds {
    private static final String EXPIRY = "expireAfterSeconds";
    private static final String MIGRATIONS = "permitMigrations";

    private final Map<UUID, CollectionAt> earlier;

    RewindHolds(ClusterAt past) {
        this.earlier = past.beforePartialRestore().stream()
                .flatMap(before -> before.soundCollections().stream())
                .collect(Collectors.toMap(CollectionAt::uuid, Function.identity()));
    }

    CollectionAt takenOff(CollectionAt held) {
        CollectionAt before = earlier.get(held.uuid());
        if (before == null) {
            return held;
        }
        Sharding sharding = held.sharding();
        Sharding shardingBefore = before.sharding();
        return new CollectionAt(
                held.db(),
                held.name(),
                taking(EXPIRY, before.options(), held.options()),
                List.copyOf(Lists.transform(held.indexes(), spec -> withExpiryOf(before, spec))),
                List.copyOf(Lists.transform(held.unevenIndexes(), index -> withExpiryOf(before, index))),
                sharding == null || shardingBefore == null
                        ? sharding
                        : new Sharding(
                                taking(MIGRATIONS, shardingBefore.config(), sharding.config()),
                                sharding.chunks(),
                                sharding.zones()),
                held.parts());
    }

    private static UnevenIndex withExpiryOf(CollectionAt before, UnevenIndex index) {
        List<UnevenIndex.Copy> copies = index.copies().stream()
                .map(copy -> new UnevenIndex.Copy(copy.shard(), withExpiryOf(before, copy.spec())))
                .toList();
        return new UnevenIndex(index.name(), copies, index.asItWas());
    }

    private static BsonDocument withExpiryOf(CollectionAt before, BsonDocument spec) {
        return before.indexesAnywhere().stream()
                .filter(old -> CatalogEntry.indexName(old).equals(CatalogEntry.indexName(spec)))
                .filter(old -> old.containsKey(EXPIRY) && spec.containsKey(EXPIRY))
                .findAny()
                .map(old -> taking(EXPIRY, old, spec))
                .orElse(spec);
    }

    private static BsonDocument taking(String field, BsonDocument from, BsonDocument definition) {
        BsonDocument changed = new BsonDocument();
        changed.putAll(definition);
        BsonValue value = from.get(field);
        if (value == null) {
            changed.remove(field);
        } else {
            changed.put(field, value);
        }
        return changed;
    }
}
