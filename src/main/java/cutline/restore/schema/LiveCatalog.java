package cutline.restore.schema;

import cutline.base.Parallel;
import cutline.bson.Fields;
import cutline.bson.RawDocument;
import cutline.mongo.Endpoint;
import cutline.mongo.Server;
import cutline.oplog.Namespaces;
import cutline.past.Name;
import cutline.restore.fence.Hosts;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Predicate;
import org.bson.BsonBinary;
import org.bson.BsonBoolean;
import org.bson.BsonDocument;

/**
 * What a router or a group lists in its user databases.
 *
 * @param views with those of time series, each with its options
 */
public record LiveCatalog(Map<Name, UUID> collections, Map<Name, BsonDocument> views) {
    /** Databases are listed side by side, and a batch would otherwise take up to 16 MB. */
    private static final int IN_A_BATCH = 100;

    public static List<String> databases(Endpoint endpoint) {
        return endpoint
                .run(Server.ADMIN, Fields.of("listDatabases", 1, "nameOnly", true))
                .getArray("databases")
                .stream()
                .map(database -> Fields.text(database.asDocument(), "name"))
                .filter(Namespaces::isUserDatabase)
                .toList();
    }

    /** What clients see. */
    public static LiveCatalog read(Hosts hosts, Predicate<String> databases) {
        return read(hosts.router(), databases(hosts), databases);
    }

    public static LiveCatalog read(Endpoint group, Predicate<String> databases) {
        return read(group, databases(group), databases);
    }

    /** Empty ones too. A router's own list takes a round trip to one shard after another. */
    public static List<String> databases(Hosts hosts) {
        return hosts.isSharded()
                ? hosts.config("databases", new BsonDocument()).stream()
                        .map(database -> Fields.text(database, "_id"))
                        .toList()
                : databases(hosts.leading());
    }

    private static LiveCatalog read(Endpoint endpoint, List<String> present, Predicate<String> wanted) {
        List<String> chosen = present.stream().filter(wanted).toList();
        LiveCatalog catalog = new LiveCatalog(new TreeMap<>(), new TreeMap<>());
        Parallel.map(Hosts.SIDE_BY_SIDE, chosen, db -> list(endpoint, db, new BsonDocument()))
                .forEach(catalog::add);
        return catalog;
    }

    public static boolean holds(Endpoint endpoint, Name name, UUID uuid) {
        return options(endpoint, name, uuid).isPresent();
    }

    public static Optional<UUID> uuid(Endpoint endpoint, Name name) {
        return Optional.ofNullable(list(endpoint, name.db(), Fields.of("name", name.collection()))
                .collections()
                .get(name));
    }

    /** Empty unless {@code name} is {@code uuid}. */
    public static Optional<BsonDocument> options(Endpoint endpoint, Name name, UUID uuid) {
        return endpoint.all(name.db(), listing(Fields.of("name", name.collection()))).stream()
                .filter(entry ->
                        new BsonBinary(uuid).equals(entry.getDocument("info").get("uuid")))
                .map(entry -> entry.getDocument("options"))
                // Buckets are always clustered, which the listing of a viewless time series leaves out.
                .map(options -> options.containsKey("timeseries")
                        ? options.append("clusteredIndex", BsonBoolean.TRUE)
                        : options)
                .findAny();
    }

    /** It decodes no collection's options: together, large validators would take more than an agent's heap. */
    private static LiveCatalog list(Endpoint endpoint, String db, BsonDocument filter) {
        return Endpoint.retrying(() -> {
            LiveCatalog catalog = new LiveCatalog(new TreeMap<>(), new TreeMap<>());
            endpoint.scan(db, listing(filter), entry -> catalog.add(db, RawDocument.of(entry)));
            return catalog;
        });
    }

    private static BsonDocument listing(BsonDocument filter) {
        return Fields.of("listCollections", 1, "filter", filter, "cursor", Fields.of("batchSize", IN_A_BATCH));
    }

    private void add(String db, RawDocument listed) {
        BsonDocument entry = listed.decodeFor(List.of("name", "type", "info"));
        Name name = new Name(db, Fields.text(entry, "name"));
        // A viewless time series has the same type as the view of one.
        if (entry.getDocument("info").containsKey("uuid")) {
            collections.put(name, entry.getDocument("info").getBinary("uuid").asUuid());
        } else {
            views.put(name, listed.decode().getDocument("options"));
        }
    }

    private void add(LiveCatalog other) {
        collections.putAll(other.collections);
        views.putAll(other.views);
    }
}
