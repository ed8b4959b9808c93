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
record Accounts(Hosts hosts, Runnable stillLeading) {
    private static final String ROLES = "roles";

    void restore(ClusterAt past) {
        String source = past.groups().getFirst().shard();
        SmallTable userTable = new SmallTable(hosts.leading(), new Name(Server.ADMIN, "system.users"), stillLeading);
        Map<String, BsonDocument> users = byId(userTable.read());
        Map<String, BsonDocument> roles = byId(hosts.leading().find(Server.ADMIN, "system.roles", new BsonDocument()));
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

        setRoles(roles, wantedRoles);
        userTable.set(List.copyOf(wantedUsers.values()));
        hosts.router().run(Server.ADMIN, Server.command("invalidateUserCache"));
    }

    /** Changed roles first lose what they inherit, so that no order of updates meets a cycle or a missing role. */
    private void setRoles(Map<String, BsonDocument> present, Map<String, BsonDocument> wanted) {
        Map<String, BsonDocument> changed =
                Maps.filterEntries(wanted, role -> !role.getValue().equals(present.get(role.getKey())));
        changed.forEach((id, role) -> run(
                present.containsKey(id) ? "updateRole" : "createRole",
                role,
                Fields.of("privileges", List.of(), ROLES, List.of())));
        for (BsonDocument role : changed.values()) {
            BsonDocument definition = Fields.of("privileges", role.getArray("privileges"), ROLES, role.getArray(ROLES));
            definition.put("authenticationRestrictions", role.getArray("authenticationRestrictions", new BsonArray()));
            run("updateRole", role, definition);
        }
        Maps.filterKeys(present, id -> !wanted.containsKey(id))
                .values()
                .forEach(role -> run("dropRole", role, new BsonDocument()));
    }

    /** It is not retried, as these commands fail when repeated; a successor looks afresh at what is left to do. */
    private void run(String verb, BsonDocument role, BsonDocument fields) {
        BsonDocument command = Fields.of(verb, role.getString("role"));
        command.putAll(fields);
        stillLeading.run();
        hosts.leading().configureOnce(Fields.text(role, "db"), command);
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
