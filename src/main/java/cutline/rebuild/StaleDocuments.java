package cutline.rebuild;

import com.google.common.collect.Multimaps;
import cutline.bson.Fields;
import cutline.bson.RawDocument;
import cutline.bson.ShardKey;
import cutline.bson.SortKey;
import cutline.fold.CatalogEntry;
import cutline.mongo.Endpoint;
import cutline.past.CollectionAt;
import cutline.past.GroupAt;
import cutline.past.StoredGroups;
import cutline.run.Key;
import cutline.run.KeyRange;
import cutline.run.Version;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import org.bson.BsonDocument;

/** What a lost shard held in the ranges that have arrived since, and their donors did not: old orphans, and clones deleted later. */
public record StaleDocuments(List<Id> ids) {
    /** @param id as {@code {_id: value}} */
    public record Id(UUID collection, BsonDocument id) {
        Key key() {
            return Key.of(collection, SortKey.ofId(RawDocument.of(id)));
        }
    }

    /** Asks {@code server}, which holds the shard as at {@link SeedPlan#built}. */
    public static StaleDocuments on(Endpoint server, SeedPlan plan, StoredGroups stored, StoredRouting routing) {
        GroupAt shard = stored.at(plan.shard().shard(), plan.built());
        List<Id> stale = new ArrayList<>();
        Multimaps.index(plan.arrived(), ArrivedRange::collection).asMap().forEach((uuid, ranges) -> {
            CollectionAt.Sharding sharding = routing.collections().get(uuid);
            Optional<CatalogEntry> entry = shard.collection(uuid);
            if (sharding == null || entry.isEmpty()) {
                return;
            }
            Set<Key> donated = donated(stored, plan, uuid);
            ShardKey key = ShardKey.of(sharding.key());
            for (ArrivedRange range : ranges) {
                Predicate<byte[]> inRange = range.keys();
                BsonDocument find = range.findIn(entry.get(), sharding.key())
                        .orElse(Fields.of("find", entry.get().name()));
                server.scan(entry.get().db(), find, document -> {
                    if (inRange.test(key.ofDocument(document))
                            && !donated.contains(Key.of(uuid, SortKey.ofId(document)))) {
                        stale.add(new Id(uuid, RawDocument.of(document).decodeFor(List.of("_id"))));
                    }
                });
            }
        });
        return new StaleDocuments(stale);
    }

    private static Set<Key> donated(StoredGroups stored, SeedPlan plan, UUID collection) {
        Set<Key> keys = new HashSet<>();
        stored.notes(plan.shard().shard(), KeyRange.of(collection), plan.built().previous(), version -> {
            if (version.kind() == Version.Kind.INSERT && version.time().equals(plan.built())) {
                keys.add(version.key());
            }
        });
        return keys;
    }
}
