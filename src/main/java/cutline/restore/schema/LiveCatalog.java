package cutline.restore.schema;

import cutline.base.Parallel;
import cutline.bson.Fields;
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
import org.bson.BsonDocument;

/**
 * What a router or a group lists in its user databases.
 *
 * @param views with those of time series, each with its options
 */
public record LiveCatalog(Map<Name, UUID> collections, Map<Name, BsonDocument> views) {
    private record Listed(Name name, BsonDocument entry) {}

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
        LiveCatalog catalog = new LiveCatalog(new TreeMap<>(), new TreeMap<>());
        catalog.add(list(endpoint, name.db(), Fields.of("name", name.collection())));
        return Optional.ofNullable(catalog.collections().get(name));
    }

    /** Empty unless {@code name} is {@code uuid}. */
    public static Optional<BsonDocument> options(Endpoint endpoint, Name name, UUID uuid) {
        return list(endpoint, name.db(), Fields.of("name", name.collection())).stream()
                .map(Listed::entry)
                .filter(entry ->
                        new BsonBinary(uuid).equals(entry.getDocument("info").get("uuid")))
                .map(entry -> entry.getDocument("options"))
                .findAny();
    }

    private static List<Listed> list(Endpoint endpoint, String db, BsonDocument filter) {
        return endpoint.all(db, Fields.of("listCollections", 1, "filter", filter)).stream()
                .map(entry -> new Listed(new Name(db, Fields.text(entry, "name")), entry))
                .toList();
    }

    private void add(List<Listed> listing) {
        for (Listed listed : listing) {
            if (Fields.text(listed.entry(), "type").equals("collection")) {
                collections.put(
                        listed.name(),
                        listed.entry().getDocument("info").getBinary("uuid").asUuid());
            } else {
                views.put(listed.name(), listed.entry().getDocument("options"));
            }
        }
    }
}
