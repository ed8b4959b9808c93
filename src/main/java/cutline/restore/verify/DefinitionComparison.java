package cutline.restore.verify;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import cutline.bson.Fields;
import cutline.fold.CatalogEntry;
import cutline.fold.Definitions;
import cutline.past.CollectionAt;
import cutline.past.Name;
import cutline.restore.deferred.LackingIndexes;
import cutline.restore.fence.Hosts;
import cutline.restore.schema.TtlRules;
import cutline.restore.schema.Zones;
import cutline.restore.ttl.TtlPauses;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.bson.BsonDocument;
import org.bson.BsonInt64;

/** Compares a live collection's options and indexes on each shard, its shard key and its zone ranges with the backup's. */
final class DefinitionComparison {
    private final Hosts hosts;
    private final LackingIndexes deferred;
    private final Map<String, BsonDocument> shardKeys = new HashMap<>();
    private final SetMultimap<String, CollectionAt.Zone> zones = HashMultimap.create();
    private final ListMultimap<UUID, TtlRules.Rule> paused = ArrayListMultimap.create();

    DefinitionComparison(Hosts hosts, LackingIndexes deferred) {
        this.deferred = deferred;
        this.hosts = hosts;
        if (hosts.isSharded()) {
            hosts.config("collections", Fields.of("unsplittable", Fields.of("$ne", true)))
                    .forEach(sharded -> shardKeys.put(Fields.text(sharded, "_id"), sharded.getDocument("key")));
            hosts.config("tags", new BsonDocument()).forEach(tag -> zones.put(Fields.text(tag, "ns"), Zones.zone(tag)));
        }
        new TtlPauses(hosts.control())
                .running()
                .forEach(row ->
                        paused.putAll(row.value().collection(), row.value().rules()));
    }

    /** One from each shard that holds any of it. {@code listIndexes} would ask only one. */
    List<CatalogEntry> copiesOf(Name name) {
        BsonDocument list = Fields.of(
                "aggregate",
                name.collection(),
                "pipeline",
                List.of(Fields.of("$listCatalog", Fields.of())),
                "cursor",
                Fields.of());
        return hosts.router().all(name.db(), list).stream()
                .filter(CatalogEntry::isCollection)
                .map(CatalogEntry::fromListCatalog)
                .toList();
    }

    /** Each is a clause. A replica set has no shard keys to compare. */
    Set<String> differences(CollectionAt stored, List<CatalogEntry> copies) {
        Set<String> found = new LinkedHashSet<>();
        if (copies.isEmpty()) {
            found.add("no shard lists it");
        }
        for (CatalogEntry copy : copies) {
            BsonDocument options = copy.options().clone();
            Map<String, BsonDocument> indexes =
                    new HashMap<>(Maps.uniqueIndex(copy.indexes(), CatalogEntry::indexName));
            paused.get(copy.uuid()).forEach(rule -> resume(rule, options, indexes));
            Definitions.differentOption(stored.options(), options)
                    .ifPresent(option -> found.add("its option " + option + " differs"));
            Definitions.differentIndex(agreed(stored, stored.indexes()), agreed(stored, indexes.values()))
                    .ifPresent(index -> found.add("its index " + index
                            + (indexes.containsKey(index) ? " is not the backup's" : " is missing")));
        }
        CollectionAt.Sharding sharding = hosts.isSharded() ? stored.sharding() : null;
        BsonDocument none = new BsonDocument();
        if (!Definitions.sameValue(
                sharding == null ? none : sharding.key(), shardKeys.getOrDefault(stored.namespace(), none))) {
            found.add("its shard key differs");
        } else if (sharding != null && !Set.copyOf(sharding.zones()).equals(zones.get(stored.namespace()))) {
            found.add("its zone ranges differ");
        }
        return found;
    }

    /** A rule that a restore has paused counts as set, since otherwise documents would expire during a drill. */
    private static void resume(TtlRules.Rule rule, BsonDocument options, Map<String, BsonDocument> indexes) {
        if (rule.index() == null) {
            resume(rule, options);
        } else if (rule.spec() != null) {
            indexes.putIfAbsent(rule.index(), rule.spec());
        } else {
            indexes.computeIfPresent(rule.index(), (_, spec) -> resume(rule, spec.clone()));
        }
    }

    private static BsonDocument resume(TtlRules.Rule rule, BsonDocument definition) {
        return TtlRules.isHeld(TtlRules.seconds(definition))
                ? definition.append(TtlRules.SECONDS, new BsonInt64(rule.seconds()))
                : definition;
    }

    /** Without those in which the backup's own shards differed, as the cluster's shards may be others, and those that were deferred. */
    private List<BsonDocument> agreed(CollectionAt stored, Collection<BsonDocument> indexes) {
        List<String> awaited = Lists.transform(deferred.of(stored), CatalogEntry::indexName);
        return indexes.stream()
                .filter(spec -> !awaited.contains(CatalogEntry.indexName(spec)))
                .filter(spec ->
                        !stored.isUneven(spec) && !CatalogEntry.indexName(spec).equals(CatalogEntry.ID_INDEX))
                .toList();
    }
}
