package cutline.restore.verify;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import cutline.bson.Fields;
import cutline.fold.CatalogEntry;
import cutline.fold.Definitions;
import cutline.past.CollectionAt;
import cutline.past.Name;
import cutline.restore.deferred.LackingIndexes;
import cutline.restore.fence.Hosts;
import cutline.restore.plan.DesiredState;
import cutline.restore.schema.TtlRules;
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

/** Compares a live collection's options and indexes on each shard, and its sharding, with the backup's. */
final class DefinitionComparison {
    private final Hosts hosts;
    private final LackingIndexes deferred;
    private final ShardingComparison sharding;
    private final ListMultimap<UUID, TtlRules.Rule> pausedThen = ArrayListMultimap.create();
    private final ListMultimap<UUID, TtlRules.Rule> paused = ArrayListMultimap.create();

    DefinitionComparison(Hosts hosts, DesiredState desired, LackingIndexes deferred, List<TtlPauses.Pause> pausesThen) {
        this.deferred = deferred;
        this.hosts = hosts;
        this.sharding = new ShardingComparison(hosts, desired);
        pausesThen.forEach(pause -> pausedThen.putAll(pause.collection(), pause.rules()));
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

    /** Each is a clause. {@code stored} has the name that the cluster gives it. */
    Set<String> differences(CollectionAt stored, List<CatalogEntry> copies) {
        Set<String> found = new LinkedHashSet<>();
        if (copies.isEmpty()) {
            found.add("no shard lists it");
        }
        CatalogEntry wanted = resumed(
                new CatalogEntry(stored.db(), stored.name(), stored.uuid(), stored.options(), stored.indexes()),
                pausedThen);
        for (CatalogEntry copy : copies) {
            CatalogEntry live = resumed(copy, paused);
            List<String> names = Lists.transform(live.indexes(), CatalogEntry::indexName);
            Definitions.differentOption(wanted.options(), live.options())
                    .ifPresent(option -> found.add("its option " + option + " differs"));
            Definitions.differentIndex(agreed(stored, wanted.indexes()), agreed(stored, live.indexes()))
                    .ifPresent(index -> found.add(
                            "its index " + index + (names.contains(index) ? " is not the backup's" : " is missing")));
        }
        found.addAll(sharding.differences(stored));
        return found;
    }

    /** A rule that a restore has paused counts as set, since otherwise documents would expire during a drill. */
    private static CatalogEntry resumed(CatalogEntry collection, ListMultimap<UUID, TtlRules.Rule> pauses) {
        BsonDocument options = collection.options().clone();
        Map<String, BsonDocument> indexes =
                new HashMap<>(Maps.uniqueIndex(collection.indexes(), CatalogEntry::indexName));
        pauses.get(collection.uuid()).forEach(rule -> resume(rule, options, indexes));
        return new CatalogEntry(
                collection.db(), collection.name(), collection.uuid(), options, List.copyOf(indexes.values()));
    }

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
