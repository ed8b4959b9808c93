package cutline.past;

import com.google.common.collect.Maps;
import cutline.archive.Withdrawal;
import cutline.base.ClusterTime;
import cutline.fold.CatalogEntry;
import cutline.oplog.Namespaces;
import cutline.past.DdlInFlight.Unfinished;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.jspecify.annotations.Nullable;

/**
 * The databases whose primary is one shard, and which collection each of their names stood for. A name that the config
 * group lists means the UUID given there, whatever the shards call it. Any other means the primary's own collection.
 */
final class PrimaryShardCatalog {

    private final String shard;
    private final GroupsAt groups;
    private final DdlInFlight inFlight;
    private final Set<String> databases;
    private final Map<String, Named> collections = new TreeMap<>();

    /**
     * @param tracked its document in {@code config.collections}, if it has one
     * @param ddlStart that of the {@link Unfinished} command which has hold of it, if any
     */
    record Named(
            String db,
            String name,
            UUID uuid,
            @Nullable BsonDocument tracked,
            @Nullable ClusterTime ddlStart) {
        String namespace() {
            return db + "." + name;
        }
    }

    private PrimaryShardCatalog(String shard, GroupsAt groups, Set<String> databases) {
        this.shard = shard;
        this.groups = groups;
        this.inFlight = new DdlInFlight(shard, groups);
        this.databases = databases;
    }

    static PrimaryShardCatalog ofShard(String shard, GroupsAt groups) {
        Set<String> databases = new TreeSet<>();
        groups.routing().databases().forEach((name, database) -> {
            if (database.getString("primary").getValue().equals(shard)) {
                databases.add(name);
            }
        });
        PrimaryShardCatalog home = new PrimaryShardCatalog(shard, groups, databases);
        Set<UUID> tracked = new HashSet<>();
        groups.routing().collections().forEach((namespace, collection) -> {
            tracked.add(Routing.uuid(collection));
            home.add(namespace, Routing.uuid(collection), collection);
        });
        Map<String, BsonDocument> forgotten = home.forgottenByUnfinished();
        forgotten.values().forEach(collection -> tracked.add(Routing.uuid(collection)));
        home.addLocal(home.localEntries().stream()
                .filter(entry -> !tracked.contains(entry.uuid()))
                .toList());
        // Last, as a client's write makes a new collection of that name, which must be in a restorable time too.
        forgotten.forEach((namespace, collection) -> {
            if (!home.collections.containsKey(Withdrawal.visible(namespace))) {
                home.add(namespace, Routing.uuid(collection), collection);
            }
        });
        return home;
    }

    static PrimaryShardCatalog ofReplicaSet(String name, GroupsAt groups) {
        GroupCatalog catalog = groups.catalog(name);
        PrimaryShardCatalog home = new PrimaryShardCatalog(
                name,
                groups,
                catalog.entries().stream()
                        .map(CatalogEntry::db)
                        .filter(Namespaces::isUserDatabase)
                        .collect(Collectors.toCollection(TreeSet::new)));
        home.addLocal(catalog.entries());
        return home;
    }

    Optional<String> ddlInFlight(String db, String collection) {
        return inFlight.commandOn(db, collection);
    }

    Set<String> databases() {
        return databases;
    }

    /** The shard that held a collection which the config group did not list. */
    String shardOfUntracked(Named collection) {
        return inFlight.dataShard(collection.namespace()).orElse(shard);
    }

    Collection<Named> collections() {
        return collections.values();
    }

    Optional<Named> collection(String namespace) {
        return Optional.ofNullable(collections.get(namespace));
    }

    /** Whether it may name collections that their shards had dropped. */
    boolean holdsAny() {
        return !inFlight.unfinished().isEmpty();
    }

    /** See {@link DdlInFlight#halfDropped}. One that has nothing left is as good as gone. */
    Stream<String> halfDropped() {
        return inFlight.halfDropped().stream()
                .filter(db -> !views(db).isEmpty()
                        || collections().stream().anyMatch(left -> left.db().equals(db)));
    }

    /** Those of time series and of staging too. */
    List<ViewAt> views(String db) {
        return databases.contains(db)
                ? groups.holding(startOf(command -> command.drops(db)))
                        .catalog(shard)
                        .views(db)
                : List.of();
    }

    private @Nullable ClusterTime startOf(Predicate<Unfinished> wanted) {
        return inFlight.unfinished().stream()
                .filter(wanted)
                .map(Unfinished::start)
                .findAny()
                .orElse(null);
    }

    /** The documents of {@code config.collections} that a {@code dropDatabase} has deleted so far. */
    private Map<String, BsonDocument> forgottenByUnfinished() {
        Map<String, BsonDocument> forgotten = new TreeMap<>();
        for (Unfinished command : inFlight.unfinished()) {
            if (databases.stream().anyMatch(command::drops)) {
                forgotten.putAll(Maps.filterKeys(
                        groups.holding(command.start()).routing().collections(),
                        namespace -> command.drops(Name.parse(namespace).db())));
            }
        }
        return forgotten;
    }

    /** The shard's own collections, as if the unfinished commands had done nothing. */
    private List<CatalogEntry> localEntries() {
        List<CatalogEntry> entries = new ArrayList<>(groups.catalog(shard).entries());
        for (Unfinished command : inFlight.unfinished()) {
            entries.removeIf(entry -> command.renames(entry.namespace()));
            groups.holding(command.start()).catalog(shard).entries().stream()
                    .filter(entry -> command.drops(entry.db()) || command.renames(entry.namespace()))
                    .forEach(entries::add);
        }
        return entries;
    }

    private void addLocal(Collection<CatalogEntry> entries) {
        for (CatalogEntry entry : entries) {
            boolean temporary = entry.isTemporary() && !inFlight.isRenamed(entry.uuid());
            if (!temporary && !inFlight.isIncomplete(entry.uuid())) {
                add(entry.namespace(), entry.uuid(), null);
            }
        }
    }

    /** The first claim to a name stands. A later one is the old copy of a resharded collection, about to go. */
    private void add(String oldNamespace, UUID uuid, @Nullable BsonDocument tracked) {
        String namespace = inFlight.finalNamespace(oldNamespace);
        Name name = Name.parse(namespace);
        ClusterTime ddlStart = startOf(command -> command.drops(name.db()) || command.renames(namespace));
        Named named = new Named(name.db(), name.collection(), uuid, tracked, ddlStart);
        if (databases.contains(named.db())
                && Namespaces.isUserCollection(named.db(), named.name())
                && !inFlight.isReplaced(oldNamespace, uuid)) {
            collections.putIfAbsent(namespace, named);
        }
    }
}
