package cutline.mongo;

import cutline.bson.Fields;
import cutline.oplog.Namespaces;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.bson.BsonRegularExpression;
import org.bson.BsonValue;

/** What Cutline has put into a cluster, with the command that removes each thing. */
public final class Installation {
    private static final List<String> ROLES =
            Stream.of(Access.values()).map(Access::role).toList();

    /** @param kind a collection, a user or a role */
    public record Item(String kind, String db, String name, Server server, String command) {
        public void remove() {
            server.run(db, Fields.of(command, name, "writeConcern", Fields.of("w", "majority")));
        }

        public String describe() {
            return kind + " " + db + "." + name;
        }
    }

    private Installation() {}

    /** A group's own collections, then its users and roles. A user who has other roles too only loses Cutline's. */
    public static List<Item> inGroup(Server primary) {
        List<Item> items = new ArrayList<>(collections(primary, Server.ADMIN, "^cutline\\."));
        for (BsonValue value : primary.run(Server.ADMIN, Fields.of("usersInfo", Fields.of("forAllDBs", true)))
                .getArray("users")) {
            BsonDocument user = value.asDocument();
            List<BsonValue> held = user.getArray("roles").getValues();
            if (!held.isEmpty() && held.stream().allMatch(Installation::isOwnRole)) {
                items.add(new Item("user", Fields.text(user, "db"), Fields.text(user, "user"), primary, "dropUser"));
            }
        }
        primary.run(Server.ADMIN, Fields.of("rolesInfo", ROLES.reversed())).getArray("roles").stream()
                .map(role ->
                        new Item("role", Server.ADMIN, Fields.text(role.asDocument(), "role"), primary, "dropRole"))
                .forEach(items::add);
        return items;
    }

    /** What a restore left when its agents were stopped before they had cleaned up. */
    public static List<Item> staging(Server router) {
        String pattern = "^" + Namespaces.STAGING_PREFIX.replace(".", "\\.");
        return router.run(Server.ADMIN, Fields.of("listDatabases", 1, "nameOnly", true)).getArray("databases").stream()
                .map(database -> Fields.text(database.asDocument(), "name"))
                .filter(Namespaces::isUserDatabase)
                .flatMap(db -> collections(router, db, pattern).stream())
                .filter(item -> Namespaces.isStaging(item.name()))
                .toList();
    }

    private static boolean isOwnRole(BsonValue role) {
        return Fields.text(role.asDocument(), "db").equals(Server.ADMIN)
                && ROLES.contains(Fields.text(role.asDocument(), "role"));
    }

    private static List<Item> collections(Server server, String db, String pattern) {
        BsonDocument named = Fields.of("name", new BsonRegularExpression(pattern));
        List<Item> items = new ArrayList<>();
        for (String name : server.client().getDatabase(db).listCollectionNames().filter(named)) {
            items.add(new Item("collection", db, name, server, "drop"));
        }
        return items;
    }
}
