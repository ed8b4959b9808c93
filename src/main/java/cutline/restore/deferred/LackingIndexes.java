package cutline.restore.deferred;

import com.google.common.base.Suppliers;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import cutline.base.ClusterTime;
import cutline.base.Records;
import cutline.control.RowCopies;
import cutline.fold.CatalogEntry;
import cutline.past.ClusterAt;
import cutline.past.CollectionAt;
import cutline.past.Heirs;
import cutline.restore.plan.Planned;
import cutline.store.ObjectStore;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.bson.BsonDocument;

/** The indexes that were deferred at one time in a store, and that its collections therefore lack. */
public final class LackingIndexes {
    private final ListMultimap<UUID, Deferral> byCollection = ArrayListMultimap.create();

    /** @param rows the cluster's own, which may know of an end that the store has yet to hear of */
    LackingIndexes(ClusterAt past, List<Deferral> stored, List<Deferral> rows) {
        Set<String> ofThatCluster = stored.stream().map(Deferral::id).collect(Collectors.toSet());
        List<Deferral> open = Stream.concat(rows.stream(), stored.stream())
                .collect(Collectors.toMap(
                        Deferral::id, each -> each, (one, other) -> one.endedAt() == null ? other : one))
                .values()
                .stream()
                .filter(deferral -> deferral.covers(past.time()))
                .toList();
        Supplier<Heirs> heirs = Suppliers.memoize(
                () -> new Heirs(past, open.stream().map(Deferral::since).reduce(past.time(), ClusterTime::min)));
        for (Deferral deferral : open) {
            List<UUID> lacking = ofThatCluster.contains(deferral.id()) && hasMovedOn(past, deferral)
                    ? heirs.get().of(deferral.collection(), deferral.name())
                    : List.of(deferral.collection());
            lacking.forEach(collection -> byCollection.put(collection, deferral));
        }
    }

    public static LackingIndexes at(ClusterAt past, ObjectStore store) {
        return new LackingIndexes(past, deferralsIn(store), List.of());
    }

    public static List<Deferral> deferralsIn(ObjectStore store) {
        return RowCopies.ofDeferrals(store).read().stream()
                .map(copy -> Records.fromDocument(copy.value(), Deferral.class))
                .toList();
    }

    public List<BsonDocument> of(CollectionAt collection) {
        return beyond(collection, List.of());
    }

    /** With those that the restore itself defers. */
    public List<BsonDocument> after(Planned collection) {
        return beyond(collection.source(), collection.deferred());
    }

    /** As it would be once they were built. */
    public CollectionAt addTo(CollectionAt collection) {
        return collection.withIndexesEverywhere(of(collection));
    }

    private List<BsonDocument> beyond(CollectionAt collection, List<BsonDocument> more) {
        Map<String, BsonDocument> lacking = new LinkedHashMap<>();
        Stream.concat(
                        more.stream(),
                        byCollection.get(collection.uuid()).stream().flatMap(each -> each.indexes().stream()))
                .forEach(spec -> lacking.putIfAbsent(CatalogEntry.indexName(spec), spec));
        collection.indexes().forEach(spec -> lacking.remove(CatalogEntry.indexName(spec)));
        return List.copyOf(lacking.values());
    }

    /** A collection can get another name or UUID. Until an agent has seen that, only the log leads to it. */
    private static boolean hasMovedOn(ClusterAt past, Deferral deferral) {
        return past.collection(deferral.name().db(), deferral.name().collection())
                .filter(named -> named.uuid().equals(deferral.collection()))
                .isEmpty();
    }
}
