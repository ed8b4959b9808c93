package cutline.past;

import cutline.fold.CatalogEntry;
import cutline.oplog.Namespaces;
import java.util.Collection;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.Collectors;
import org.bson.BsonDocument;
import org.jspecify.annotations.Nullable;

/**
 * The databases whose primary is one shard, and which collection each of their names stood for. A name that the config
 * group lists means the UUID given there, whatever the shards call it. Any other means the primary's own collection.
 */
final class PrimaryShardCatalog {

    private final String shard;
    private final DdlInFlight inFlight;
    private final Set<String> databases;
    private final Map<String, Named> collections = new TreeMap<>();

    /** {@code tracked} is its document in {@code config.collections}, if it has one. */
    record Named(
            String db, String name, UUID uuid, @Nullable BsonDocument tracked) {
        String namespace() {
            return db + "." + name;
        }
    }

    private PrimaryShardCatalog(String shard, DdlInFlight inFlight, Set<String> databases) {
        this.shard = shard;
        this.inFlight = inFlight;
        this.databases = databases;
    }

    static PrimaryShardCatalog ofShard(String shard, GroupCatalog catalog, Routing routing) {
        DdlInFlight inFlight = new DdlInFlight(catalog);
        Set<String> databases = new TreeSet<>();
        routing.databases().forEach((name, database) -> {
            if (database.getString("primary").getValue().equals(shard) && !inFlight.isDropped(database)) {
                databases.add(name);
            }
        });
        PrimaryShardCatalog home = new PrimaryShardCatalog(shard, inFlight, databases);
        Set<UUID> tracked = new HashSet<>();
        routing.collections().forEach((namespace, collection) -> {
            tracked.add(Routing.uuid(collection));
            home.add(namespace, Routing.uuid(collection), collection);
        });
        home.addLocal(catalog.entries().stream()
                .filter(entry -> !tracked.contains(entry.uuid()))
                .toList());
        return home;
    }

    static PrimaryShardCatalog ofReplicaSet(String name, GroupCatalog catalog) {
        PrimaryShardCatalog home = new PrimaryShardCatalog(
                name,
                new DdlInFlight(catalog),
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
        int dot = namespace.indexOf('.');
        Named named = new Named(namespace.substring(0, dot), namespace.substring(dot + 1), uuid, tracked);
        if (databases.contains(named.db())
                && Namespaces.isUserCollection(named.db(), named.name())
                && !inFlight.isReplaced(oldNamespace, uuid)) {
            collections.putIfAbsent(namespace, named);
        }
    }
}
