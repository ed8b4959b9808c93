package cutline.restore.plan;

import com.google.common.collect.Iterables;
import cutline.base.Refused;
import cutline.base.Units;
import cutline.fold.CatalogEntry;
import cutline.fold.IndexSpecs;
import cutline.index.Writable;
import cutline.mongo.Creatable;
import cutline.past.CollectionAt;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.bson.BsonBoolean;
import org.bson.BsonDocument;

/**
 * Chooses the indexes that {@code --defer-indexes} leaves until the cluster is open.
 *
 * @param names empty for the text indexes, and all that a restore by files cannot write
 */
record DeferralChoice(List<String> names) {
    List<Planned> applyTo(List<Planned> collections) {
        List<Planned> chosen = collections.stream().map(this::applyTo).toList();
        Set<String> unmatched = new TreeSet<>(names);
        chosen.forEach(
                collection -> collection.deferred().forEach(spec -> unmatched.remove(CatalogEntry.indexName(spec))));
        if (!unmatched.isEmpty()) {
            throw new Refused(
                    "no index named " + Units.some(unmatched) + " can be deferred. Those that cannot are unique,"
                            + " expire documents, serve a shard key, differ between shards, or belong to a time series");
        }
        return chosen;
    }

    private Planned applyTo(Planned collection) {
        CollectionAt source = collection.source();
        List<BsonDocument> deferred = source.indexes().stream()
                .filter(spec -> isChosen(spec, source) && canWait(spec, source))
                .toList();
        List<BsonDocument> kept = source.indexes().stream()
                .filter(spec -> !deferred.contains(spec))
                .toList();
        return new Planned(
                collection.name(),
                source.withIndexes(kept),
                collection.ranges(),
                deferred.stream()
                        .map(spec -> Creatable.index(spec, source.options()))
                        .toList());
    }

    private boolean isChosen(BsonDocument spec, CollectionAt source) {
        return names.isEmpty()
                ? spec.getDocument("key").containsKey("_fts")
                        || Writable.whyNotIndex(Creatable.index(spec, source.options()))
                                .isPresent()
                : names.contains(CatalogEntry.indexName(spec));
    }

    /** Without it no write is accepted that would be refused for a duplicate, no document outlives its time, and ranges can move. */
    private static boolean canWait(BsonDocument spec, CollectionAt source) {
        CollectionAt.Sharding sharding = source.sharding();
        return !CatalogEntry.indexName(spec).equals(CatalogEntry.ID_INDEX)
                && Stream.of("unique", "prepareUnique")
                        .allMatch(flag -> spec.get(flag, BsonBoolean.FALSE).equals(BsonBoolean.FALSE))
                && !spec.containsKey(IndexSpecs.TTL)
                && !source.isUneven(spec)
                && !source.isTimeSeries()
                && (sharding == null || !mayServe(sharding.key(), spec.getDocument("key")));
    }

    private static boolean mayServe(BsonDocument shardKey, BsonDocument key) {
        return !key.containsKey("_fts")
                && Iterables.elementsEqual(Iterables.limit(key.keySet(), shardKey.size()), shardKey.keySet());
    }
}
