package cutline.restore.schema;

import com.google.common.collect.Maps;
import cutline.bson.Fields;
import cutline.mongo.Access;
import cutline.mongo.Server;
import cutline.past.ClusterAt;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.BsonValue;

/** A cluster's users and roles, each by its {@code DB.NAME}. */
public record AccountTables(Map<String, BsonDocument> users, Map<String, BsonDocument> roles) {
    private static final String ROLES = "roles";

    public static AccountTables of(List<BsonDocument> users, List<BsonDocument> roles) {
        return new AccountTables(byId(users), byId(roles));
    }

    public static AccountTables at(ClusterAt cluster) {
        String leading = cluster.groups().getFirst().shard();
        return of(cluster.users(leading), cluster.roles(leading));
    }

    /**
     * What these live tables become. So that the agents can still log in, their user, their custom roles and every user who
     * has one of those stay as they are. No restore can take such a role away, so none gives it either.
     */
    public AccountTables restoredTo(AccountTables past, Set<String> agentUsers, Set<String> agentRoles) {
        Set<String> kept = customRoles(agentRoles);
        Map<String, BsonDocument> wantedRoles = new HashMap<>(past.roles);
        wantedRoles.putAll(Maps.filterKeys(roles, kept::contains));

        Map<String, BsonDocument> wantedUsers = new HashMap<>();
        past.users.forEach((id, user) -> {
            BsonArray others = user.getArray(ROLES).clone();
            if (!others.removeIf(role -> kept.contains(id(role, "role")))) {
                wantedUsers.put(id, user);
            } else if (!others.isEmpty() || users.containsKey(id)) {
                wantedUsers.put(id, user.clone().append(ROLES, others));
            }
        });
        wantedUsers.putAll(Maps.filterEntries(
                users,
                user -> agentUsers.contains(user.getKey())
                        || ids(user.getValue().getArray(ROLES), "role").stream().anyMatch(kept::contains)));
        return new AccountTables(wantedUsers, wantedRoles);
    }

    /** The users that have any role but Cutline's own, or none. */
    public Set<String> usersOfOthers() {
        Set<String> own = Stream.of(Access.values())
                .map(level -> Server.ADMIN + "." + level.role())
                .collect(Collectors.toSet());
        return new TreeSet<>(Maps.filterValues(
                        users,
                        user -> user.getArray(ROLES).isEmpty() || !own.containsAll(ids(user.getArray(ROLES), "role")))
                .keySet());
    }

    /** Of references such as {@code {role: NAME, db: DB}}. */
    static Set<String> ids(BsonArray references, String nameField) {
        return references.stream().map(reference -> id(reference, nameField)).collect(Collectors.toSet());
    }

    private static String id(BsonValue reference, String nameField) {
        return Fields.text(reference.asDocument(), "db") + "." + Fields.text(reference.asDocument(), nameField);
    }

    /** Those of {@code held} that are defined here, and all that they inherit. */
    private Set<String> customRoles(Set<String> held) {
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

    private static Map<String, BsonDocument> byId(List<BsonDocument> documents) {
        return Maps.uniqueIndex(documents, document -> Fields.text(document, "_id"));
    }
}
