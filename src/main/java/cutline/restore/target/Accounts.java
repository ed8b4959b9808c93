package cutline.restore.target;

import com.google.common.collect.Maps;
import cutline.bson.Fields;
import cutline.mongo.Server;
import cutline.past.ClusterAt;
import cutline.restore.plan.Name;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.BsonValue;

/**
 * Restores the cluster's users and roles. So that the agents can still log in, these stay as they are now: the
 * leader's user, the custom roles that it has, and every other user with one of those roles.
 */
record Accounts(Hosts hosts) {
    private static final String ROLES = "roles";

    void restore(ClusterAt past) {
        String source = past.groups().getFirst().shard();
        SmallTable userTable = new SmallTable(hosts.leading(), new Name(Server.ADMIN, "system.users"), hosts.fence());
        SmallTable roleTable = new SmallTable(hosts.leading(), new Name(Server.ADMIN, "system.roles"), hosts.fence());
        Map<String, BsonDocument> users = byId(userTable.read());
        Map<String, BsonDocument> roles = byId(roleTable.read());
        BsonDocument login = hosts.leading()
                .run(Server.ADMIN, Server.command("connectionStatus"))
                .getDocument("authInfo");
        Set<String> ownUsers = ids(login.getArray("authenticatedUsers"), "user");
        Set<String> ownRoles = customRoles(ids(login.getArray("authenticatedUserRoles"), "role"), roles);

        Map<String, BsonDocument> wantedRoles = byId(past.roles(source));
        wantedRoles.putAll(Maps.filterKeys(roles, ownRoles::contains));
        Map<String, BsonDocument> wantedUsers = byId(past.users(source));
        wantedUsers.putAll(Maps.filterEntries(
                users,
                user -> ownUsers.contains(user.getKey())
                        || ids(user.getValue().getArray(ROLES), "role").stream().anyMatch(ownRoles::contains)));

        set(roleTable, wantedRoles);
        set(userTable, wantedUsers);
        hosts.router().run(Server.ADMIN, Server.command("invalidateUserCache"));
    }

    /** The commands for users and roles take no fence. */
    private static void set(SmallTable table, Map<String, BsonDocument> wanted) {
        if (!wanted.isEmpty() && Catalog.uuid(table.group(), table.name()).isEmpty()) {
            table.create(new BsonDocument());
        }
        table.set(List.copyOf(wanted.values()));
    }

    /** Those of {@code held} that are defined in {@code roles}, and all that they inherit. */
    private static Set<String> customRoles(Set<String> held, Map<String, BsonDocument> roles) {
        Set<String> found = new HashSet<>();
        for (Deque<String> open = new ArrayDeque<>(held); !open.isEmpty(); ) {
            String id = open.pop();
            BsonDocument role = roles.get(id);
            if (role != null && found.add(id)) {
                open.addAll(ids(role.getArray(ROLES), "role"));
            }
        }
        return found;
    }

    private static Set<String> ids(BsonArray references, String nameField) {
        return references.stream()
                .map(BsonValue::asDocument)
                .map(reference -> Fields.text(reference, "db") + "." + Fields.text(reference, nameField))
                .collect(Collectors.toSet());
    }

    private static Map<String, BsonDocument> byId(List<BsonDocument> documents) {
        return new HashMap<>(Maps.uniqueIndex(documents, document -> Fields.text(document, "_id")));
    }
}
