package cutline.past;

import com.google.common.collect.Iterables;
import cutline.base.Parallel;
import cutline.fold.CatalogEntry;
import cutline.oplog.Namespaces;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.bson.BsonValue;

/** Finds the databases, collections and views that users saw, from the catalogs of the databases' primary shards. */
record Listing(GroupsAt groups, Predicate<String> listsDatabase) {
    List<DatabaseAt> databases() {
        groups.readHomes();
        return groups.shards().stream()
                .map(ShardAt::name)
                .flatMap(shard -> groups.home(shard).databases().stream()
                        .filter(listsDatabase)
                        .map(name -> new DatabaseAt(name, shard)))
                .sorted(Comparator.comparing(DatabaseAt::name))
                .toList();
    }

    /** A collection that the groups contradict each other about is a failure if it is {@code required}, and otherwise left out. */
    List<CollectionAt> collections(BiPredicate<String, String> required) {
        return collections((db, _) -> listsDatabase.test(db), required);
    }

    List<CollectionAt> collections(BiPredicate<String, String> wanted, BiPredicate<String, String> required) {
        // Listing the databases reads every catalog.
        Assembly assembly = new Assembly(groups, _ -> {});
        List<CollectionAt> collections = new ArrayList<>();
        for (String shard :
                databases().stream().map(DatabaseAt::primaryShard).distinct().toList()) {
            PrimaryShardCatalog home = groups.home(shard);
            for (PrimaryShardCatalog.Named named :
                    Iterables.filter(home.collections(), each -> wanted.test(each.db(), each.name()))) {
                try {
                    collections.add(assembly.describe(named, home, List.of()));
                } catch (CatalogConflict conflict) {
                    if (required.test(named.db(), named.name())) {
                        throw conflict;
                    }
                }
            }
        }
        collections.sort(Comparator.comparing(CollectionAt::namespace));
        return collections;
    }

    /** It describes none, so none is missed for a conflict. */
    Stream<Name> collectionNames() {
        return databases().stream()
                .map(DatabaseAt::primaryShard)
                .distinct()
                .flatMap(shard -> groups.home(shard).collections().stream())
                .map(named -> new Name(named.db(), named.name()));
    }

    Optional<CollectionAt> collectionHolding(String db, String name, List<BsonValue> ids) {
        Assembly assembly = new Assembly(groups, parts -> groups.readParts(parts, ids));
        if (!ids.isEmpty()) {
            groups.readName(db, name);
        }
        return homeOf(db)
                .flatMap(home -> home.collection(db + "." + name)
                        .or(() -> home.collection(db + "." + Namespaces.BUCKETS_PREFIX + name))
                        .map(named -> assembly.describe(named, home, ids)));
    }

    Optional<String> ddlInFlight(String db, String name) {
        return homeOf(db).flatMap(home -> home.ddlInFlight(db, name));
    }

    List<ViewAt> views() {
        return Parallel.flatMap(GroupsAt.AT_ONCE, databases(), database -> views(database.name()))
                .toList();
    }

    boolean hasItsViews(String db) {
        return groups.primaryShard(db)
                .flatMap(shard -> groups.catalog(shard).entry(db + ".system.views"))
                .filter(CatalogEntry::isLost)
                .isEmpty();
    }

    List<ViewAt> views(String db) {
        return definitions(db)
                .filter(view -> !view.isOfTimeSeries() && !Namespaces.isStaging(view.name()))
                .toList();
    }

    List<ViewAt> viewsOfTimeSeries(String db) {
        return definitions(db).filter(ViewAt::isOfTimeSeries).toList();
    }

    private Stream<ViewAt> definitions(String db) {
        return homeOf(db).stream().flatMap(home -> home.views(db).stream());
    }

    private Optional<PrimaryShardCatalog> homeOf(String db) {
        return groups.primaryShard(db).map(groups::home);
    }
}
