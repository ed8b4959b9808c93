package cutline.restore.rewind;

import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import cutline.archive.Group;
import cutline.base.Units;
import cutline.bson.Fields;
import cutline.diff.ClusterAtHorizon;
import cutline.diff.CollectionPair;
import cutline.fold.CatalogEntry;
import cutline.mongo.ValidatorSyntax;
import cutline.past.ClusterAt;
import cutline.past.CollectionAt;
import cutline.past.CollectionAt.Sharding;
import cutline.past.Name;
import cutline.restore.plan.DesiredState;
import cutline.restore.plan.Planned;
import cutline.restore.schema.Balancing;
import cutline.restore.schema.BuildBudget;
import cutline.restore.schema.TtlRules;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Collectors;
import org.bson.BsonDocument;

/** Tells from the two catalogs which collections can be rewound where they are, and why the others are loaded anew. */
public final class RewindPlanner {
    /** From here on a shard of a whole rewind looks keys up only once writes are blocked, as that takes 20 s or more. */
    public static final int MANY_KEYS = 250_000;

    private final DesiredState desired;
    private final boolean keepTtlPaused;
    private final boolean shardsChanged;
    private final boolean shardsChangedBeforeTheRestore;
    private final Set<Name> wantedNames;
    private final Set<Name> seriesNames;
    private final Set<Name> missingViews;
    /** Only the shards that the restore began with, and that have stayed, survey and rewrite. */
    private final Set<String> rewinding;

    private final BuildBudget builds = new BuildBudget();
    private final List<CollectionPair> kept = new ArrayList<>();
    private final Map<Name, String> reloaded = new TreeMap<>();

    public RewindPlanner(DesiredState desired, ClusterAtHorizon present, boolean keepTtlPaused) {
        this.desired = desired;
        this.keepTtlPaused = keepTtlPaused;
        this.shardsChanged = present.shardsChangedSince(desired.past().time());
        this.shardsChangedBeforeTheRestore = present.shardsChangedBetween(
                desired.past().time(), desired.placement().targets());
        this.rewinding = present.cluster().groups().stream()
                .map(Group::shard)
                .filter(desired.placement().targets()::contains)
                .collect(Collectors.toSet());
        this.wantedNames = desired.collections().stream()
                .map(collection -> collection.name().visible())
                .collect(Collectors.toSet());
        Map<UUID, CollectionAt> live = new HashMap<>();
        present.cluster().soundCollections().forEach(collection -> live.put(collection.uuid(), collection));
        this.seriesNames = live.values().stream()
                .filter(CollectionAt::isTimeSeries)
                .map(series -> new Name(series.db(), series.visibleName()))
                .collect(Collectors.toSet());
        this.missingViews = missingViews(desired, present.cluster());
        for (Planned wanted : desired.collections()) {
            CollectionAt now = live.get(wanted.source().uuid());
            if (now == null) {
                reloaded.put(wanted.name(), "it was dropped or replaced");
            } else {
                CollectionPair candidate = new CollectionPair(wanted.name(), wanted.source(), now, present.cluster());
                obstacle(candidate).ifPresentOrElse(why -> reloaded.put(wanted.name(), why), () -> kept.add(candidate));
            }
        }
    }

    public List<CollectionPair> kept() {
        return kept;
    }

    public Map<Name, String> reloaded() {
        return reloaded;
    }

    private Optional<String> obstacle(CollectionPair collection) {
        if (collection.isRenamed() && !canTakeItsNameBack(collection)) {
            return Optional.of("it was renamed to " + collection.name());
        }
        if (collection.now().isTimeSeries()
                && missingViews.contains(collection.wantedName().visible())) {
            return Optional.of("it is a time series that has lost its view");
        }
        if (!rewinding.containsAll(collection.shards())) {
            return Optional.of("a part of it is on a shard that has just joined");
        }
        if (!lastingOptions(collection.then()).equals(lastingOptions(collection.now()))) {
            return Optional.of("its options changed");
        }
        if (!shardKey(collection.then()).equals(shardKey(collection.now()))) {
            return Optional.of("its shard key changed");
        }
        if (!collection.then().unevenIndexes().isEmpty()) {
            return Optional.of("its shards differed in an index");
        }
        if (collection.then().indexes().stream().anyMatch(spec -> TtlRules.isBuiltLast(collection.then(), spec))) {
            return Optional.of("it is a time series with a TTL index, whose expiry cannot be held");
        }
        // No time is long enough for every date, and collMod cannot make a TTL index plain.
        if (keepTtlPaused && TtlRules.hasTtlIndex(collection.then())) {
            return Optional.of("its TTL index must stay paused");
        }
        // A late drop of the newer index would remove the rebuilt one, as the server knows both by one name.
        return collection.shards().stream()
                .flatMap(shard -> IndexChanges.of(collection, shard).redefined().stream())
                .findFirst()
                .map(index -> "its index " + index + " was redefined")
                .or(() -> obstacleOfMoves(collection))
                .or(() -> obstacleOfBuilds(collection));
    }

    /** In place, an index is built after the rewrite, with writes blocked. A load builds it beforehand. */
    private Optional<String> obstacleOfBuilds(CollectionPair collection) {
        Map<String, List<BsonDocument>> missing = Maps.filterValues(
                Maps.toMap(
                        collection.shards(),
                        shard -> IndexChanges.of(collection, shard).missing()),
                specs -> !specs.isEmpty());
        if (missing.isEmpty()) {
            return Optional.empty();
        }
        SetMultimap<String, String> moves = collection.then().movesTo(collection.now());
        // A view, so that the first shard with too much spares asking the store about the others.
        Map<String, Duration> prices = Maps.transformEntries(
                missing,
                (shard, specs) -> BuildBudget.priceOf(specs, bytesOnceRewound(collection.then(), shard, moves)));
        List<String> names = missing.values().stream()
                .flatMap(List::stream)
                .map(CatalogEntry::indexName)
                .distinct()
                .toList();
        return builds.trySpend(prices)
                ? Optional.empty()
                : Optional.of("building its index " + Units.some(names) + " in place would hold up writes");
    }

    /** At most: what the shard held, and all of each shard that has given it a range since. */
    private long bytesOnceRewound(CollectionAt then, String shard, SetMultimap<String, String> moves) {
        return then.parts().stream()
                .filter(part -> part.shard().equals(shard) || moves.containsEntry(part.shard(), shard))
                .mapToLong(desired.past()::estimateBytes)
                .sum();
    }

    private Optional<String> obstacleOfMoves(CollectionPair collection) {
        if (collection.then().movesTo(collection.now()).isEmpty()) {
            // The write block does not stop the balancer, and after a late move the load would hold up writes.
            return (shardsChangedBeforeTheRestore || collection.hasCollation()) && mayBeMoved(collection)
                    ? Optional.of("the balancer may move its ranges, and then it could not be rewound")
                    : Optional.empty();
        }
        if (collection.now().sharding() == null) {
            return Optional.of("it moved to another shard");
        }
        if (shardsChanged) {
            return Optional.of("its ranges moved, and a shard joined or left");
        }
        // Ids from two shards could be equal under the collation, which keys do not show.
        return collection.hasCollation() ? Optional.of("its ranges moved, and it has a collation") : Optional.empty();
    }

    /** Only the server makes a time series' view, along with new buckets. */
    private static Set<Name> missingViews(DesiredState desired, ClusterAt present) {
        Set<Name> wanted = desired.timeSeriesViews().keySet();
        Set<Name> there = wanted.stream()
                .map(Name::db)
                .distinct()
                .flatMap(db -> present.viewsOfTimeSeries(db).stream())
                .map(view -> new Name(view.db(), view.name()))
                .collect(Collectors.toSet());
        return Sets.difference(wanted, there);
    }

    private static boolean mayBeMoved(CollectionPair collection) {
        Sharding sharding = collection.now().sharding();
        return sharding != null
                && !Balancing.isPinned(sharding.config())
                && !Fields.flag(sharding.config(), "noBalance", false)
                && collection.present().isBalancing();
    }

    /**
     * Renames run side by side, so none may wait for a name that another frees. No {@link Placeholders placeholder} can take
     * the name of a time series.
     */
    private boolean canTakeItsNameBack(CollectionPair collection) {
        Name name = collection.name();
        return desired.scope().covers(name)
                && name.db().equals(collection.wantedName().db())
                && !collection.now().isTimeSeries()
                && !wantedNames.contains(name)
                && !seriesNames.contains(collection.wantedName());
    }

    private static Map<String, ?> lastingOptions(CollectionAt collection) {
        return Maps.transformEntries(
                Maps.filterKeys(
                        collection.options(),
                        option -> !TtlRules.SECONDS.equals(option)
                                // The server derives it, or not, by the form of the series.
                                && !(collection.isTimeSeries() && option.equals(ValidatorSyntax.OPTION))),
                (option, value) -> new BsonDocument(option, value).toJson());
    }

    /** As text, because the order of its fields counts. */
    private static String shardKey(CollectionAt collection) {
        Sharding sharding = collection.sharding();
        return sharding == null ? "" : sharding.key().toJson() + sharding.unique();
    }
}
