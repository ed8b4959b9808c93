package cutline.restore.plan;

import com.google.common.collect.Lists;
import cutline.base.Refused;
import cutline.bson.RawDocument;
import cutline.fold.CatalogEntry;
import cutline.fold.Definitions;
import cutline.past.ClusterAt;
import cutline.past.CollectionAt;
import cutline.past.CollectionAt.Chunk;
import cutline.past.Name;
import cutline.past.UnevenIndex;
import cutline.past.ViewAt;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.bson.BsonDocument;
import org.bson.BsonInt64;
import org.bson.BsonValue;

/**
 * What the target must hold within a restore's scope, under the target's names. Every holder works out the same one.
 *
 * @param collections in order of name
 * @param views without those of time series
 * @param scripts each database's {@code system.js}
 * @param primaryShards for each database, where to create it if the target lacks it
 */
public record DesiredState(
        ClusterAt past,
        Scope scope,
        Placement placement,
        List<Planned> collections,
        Map<Name, ViewAt> views,
        Map<Name, CollectionAt> scripts,
        Map<String, String> primaryShards) {
    public static final String SCRIPTS = "system.js";

    public static DesiredState of(ClusterAt past, Scope scope, Placement placement, boolean targetIsSharded) {
        Map<String, String> sourcePrimaries = new HashMap<>();
        past.databases().forEach(database -> sourcePrimaries.put(database.name(), database.primaryShard()));
        Map<String, String> primaries = new TreeMap<>();
        Map<Name, Planned> collections = new TreeMap<>();
        Map<Name, CollectionAt> scripts = new TreeMap<>();
        Map<Name, ViewAt> views = new TreeMap<>();
        RewindHolds holds = new RewindHolds(past);
        for (CollectionAt collection :
                past.collections((db, name) -> scope.place(new Name(db, name)).isPresent())) {
            scope.place(new Name(collection.db(), collection.name())).ifPresent(name -> {
                primaries.put(name.db(), placement.targetOf(sourcePrimaries.getOrDefault(collection.db(), "")));
                if (name.collection().equals(SCRIPTS)) {
                    scripts.put(name, collection);
                } else {
                    List<Chunk> ranges = targetIsSharded ? ranges(collection, placement) : List.of();
                    collections.put(name, new Planned(name, holds.takenOff(collection), ranges));
                }
            });
        }
        for (ViewAt view : past.viewsIn(scope::readsFrom)) {
            scope.place(new Name(view.db(), view.name())).ifPresent(name -> {
                primaries.put(name.db(), placement.targetOf(sourcePrimaries.getOrDefault(view.db(), "")));
                views.put(name, view);
            });
        }
        return new DesiredState(past, scope, placement, List.copyOf(collections.values()), views, scripts, primaries);
    }

    /** The same, with every time series named as the target would create it. */
    public DesiredState withSeries(boolean viewless) {
        Map<Name, Planned> named = new TreeMap<>();
        for (Planned each : collections) {
            Name ofSeries = viewless ? each.name().visible() : each.name().buckets();
            Name name = each.source().isTimeSeries() ? ofSeries : each.name();
            boolean taken = named.put(name, new Planned(name, each.source(), each.ranges())) != null;
            if (taken || (!name.equals(each.name()) && views.containsKey(name))) {
                throw new Refused(
                        Refused.Ground.PART_TO_LEAVE_OUT,
                        "at that time " + name + " stood beside the buckets of a time series of that name,"
                                + " and the target cannot hold both; leave it out with --except");
            }
        }
        return new DesiredState(past, scope, placement, List.copyOf(named.values()), views, scripts, primaryShards);
    }

    /**
     * The time series that get a view, by its name. Buckets that were left without one get none. Nor do any if that name is
     * taken, or is read by a view with another collation.
     */
    public Map<Name, Planned> timeSeriesViews() {
        Map<Name, Planned> series = new TreeMap<>();
        collections.stream()
                .filter(collection -> collection.name().holdsBuckets())
                .filter(collection -> !past.lacksItsView(collection.source()))
                .forEach(collection -> series.put(collection.name().visible(), collection));
        collections.forEach(collection -> series.remove(collection.name()));
        views.forEach((name, view) -> {
            series.remove(name);
            for (String source : ViewSources.of(view.options())) {
                series.computeIfPresent(
                        new Name(name.db(), source),
                        (_, read) -> Definitions.sameValue(
                                        Definitions.collation(read.source().options()),
                                        Definitions.collation(view.options()))
                                ? read
                                : null);
            }
        });
        return series;
    }

    /** The parts of the backup that {@code shard} takes, given that it holds the collection at all. */
    public List<CollectionAt.Part> partsFor(Planned collection, String shard) {
        return collection.source().parts().stream()
                .filter(part -> !collection.isSharded()
                        || placement.targetOf(part.shard()).equals(shard))
                .toList();
    }

    /** Whether each shard's documents get {@code index} back just as they had it. Those that meet on one shard may not. */
    public boolean keepsOnEachShard(Planned collection, UnevenIndex index) {
        return index.asItWas()
                && !index.name().equals(CatalogEntry.ID_INDEX)
                && index.copies().stream()
                        .allMatch(copy ->
                                collection
                                        .source()
                                        .heldBy(partsFor(collection, placement.targetOf(copy.shard())))
                                        .indexes()
                                        .stream()
                                        .anyMatch(spec ->
                                                CatalogEntry.indexName(spec).equals(index.name())
                                                        && Definitions.sameIndex(spec, copy.spec())));
    }

    /** The same without the indexes that {@code request} defers. */
    public DesiredState deferring(Request request) {
        List<String> names = request.deferIndexes();
        return names == null
                ? this
                : new DesiredState(
                        past,
                        scope,
                        placement,
                        new DeferralChoice(names).applyTo(collections),
                        views,
                        scripts,
                        primaryShards);
    }

    public Planned collection(Name name) {
        return collections.get(Collections.binarySearch(Lists.transform(collections, Planned::name), name));
    }

    private static List<Chunk> ranges(CollectionAt collection, Placement placement) {
        CollectionAt.Sharding sharding = collection.sharding();
        if (sharding == null) {
            return List.of();
        }
        BsonDocument key = sharding.key();
        return Lists.transform(
                sharding.chunks().placed(placement::targetOf),
                range -> new Chunk(withLongHashes(range.min(), key), withLongHashes(range.max(), key), range.shard()));
    }

    /** {@code moveRange} takes any number as a hashed field's bound, but the commands that lay out staging take only a long. */
    private static BsonDocument withLongHashes(BsonDocument bound, BsonDocument key) {
        if (key.keySet().stream()
                .noneMatch(field -> key.isString(field) && bound.isNumber(field) && !bound.isInt64(field))) {
            return bound;
        }
        BsonDocument same = RawDocument.of(bound).decode();
        same.replaceAll((field, value) -> {
            BsonValue whole = key.isString(field) && value.isNumber()
                    ? new BsonInt64(value.asNumber().longValue())
                    : value;
            return Definitions.sameValue(whole, value) ? whole : value;
        });
        return same;
    }
}
