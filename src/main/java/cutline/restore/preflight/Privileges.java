package cutline.restore.preflight;

import cutline.base.Parallel;
import cutline.base.Refused;
import cutline.base.Units;
import cutline.bson.Fields;
import cutline.mongo.Access;
import cutline.mongo.Endpoint;
import cutline.mongo.ErrorCodes;
import cutline.mongo.Rejected;
import cutline.mongo.Server;
import cutline.past.Name;
import cutline.restore.fence.Hosts;
import cutline.restore.plan.DesiredState;
import cutline.restore.plan.Planned;
import cutline.restore.plan.Request;
import cutline.restore.schema.LiveCatalog;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.BsonValue;

/**
 * Compares the privileges that this release's roles have for changing a cluster with those that the agents really
 * have. Roles that an earlier release installed, or that were made by hand, can lack one that only the last step needs.
 */
public final class Privileges {
    private static final String VIEWS = "system.views";
    private static final String BUCKETS = "system_buckets";
    private static final String COLLECTION = "collection";
    private static final String RESOURCE = "resource";
    private static final String ACTIONS = "actions";

    /** Without it a rewind waits for a migration that it would abort. */
    private static final String ONLY_SAVES_TIME = "killop";

    /** Without these, sharded collections are renamed one by one. Roles from release 0.3.1 lack them. */
    private static final List<BsonDocument> FOR_RENAMES_TOGETHER = Stream.of(
                    "{resource: {db: 'config', collection: 'collections'}, actions: ['insert', 'remove']}",
                    "{resource: {db: 'config', collection: 'chunks'}, actions: ['update']}",
                    "{resource: {db: 'config', collection: 'placementHistory'}, actions: ['insert']}",
                    "{resource: {db: 'config', collection: 'cache.collections'}, actions: ['remove']}",
                    "{resource: {db: 'config', collection: ''}, actions: ['createIndex']}",
                    "{resource: {db: '', collection: ''}, actions: ['getShardVersion']}")
            .map(BsonDocument::parse)
            .toList();

    private final Access level;
    private final List<BsonDocument> needed;

    /** What only views, time series, stored scripts or restarts need is asked for only if the restore will meet one. */
    Privileges(Access level, Request.Method method, DesiredState desired, LiveCatalog live) {
        Set<String> met = Stream.of(
                        desired.collections().stream().map(Planned::name),
                        desired.scripts().keySet().stream(),
                        live.collections().keySet().stream().filter(desired.scope()::covers),
                        Stream.concat(desired.views().keySet().stream(), live.views().keySet().stream())
                                .filter(desired.scope()::covers)
                                .map(view -> new Name(view.db(), VIEWS)))
                .flatMap(names -> names)
                .flatMap(name -> name.holdsBuckets() ? Stream.of(BUCKETS, VIEWS) : Stream.of(name.collection()))
                .collect(Collectors.toSet());
        this.level = level;
        this.needed = beyondBackups(level)
                .filter(privilege -> !FOR_RENAMES_TOGETHER.contains(privilege))
                .filter(privilege -> isNeeded(privilege.getDocument(RESOURCE), met))
                .filter(privilege -> method == Request.Method.FILES || !isForRestarts(privilege))
                .toList();
    }

    /** Only what a restore by files needs and a load does not. */
    Privileges(Access level) {
        this.level = level;
        this.needed = beyondBackups(level).filter(Privileges::isForRestarts).toList();
    }

    private static Stream<BsonDocument> beyondBackups(Access level) {
        return level.definitions().stream()
                .skip(Access.BACKUP.definitions().size())
                .flatMap(role -> role.getArray("privileges").stream().map(BsonValue::asDocument));
    }

    private static boolean isForRestarts(BsonDocument privilege) {
        return actions(privilege).anyMatch("shutdown"::equals);
    }

    /** For an agent: what its own login may do on one group. */
    void requireOfLogin(Endpoint group, String groupName) {
        heldByLogin(group).ifPresent(held -> require(held, "the agents' MongoDB user on " + groupName));
    }

    /** Whether this agent's login has what that takes, on every group. */
    public static boolean allowRenamesTogether(Hosts hosts) {
        return Parallel.map(Hosts.GROUPS_AT_ONCE, hosts.allGroups(), Privileges::heldByLogin).stream()
                .flatMap(Optional::stream)
                .allMatch(held -> lacking(FOR_RENAMES_TOGETHER, held).isEmpty());
    }

    /** Empty if there is no login. */
    private static Optional<BsonArray> heldByLogin(Endpoint group) {
        BsonDocument login = group.run(Server.ADMIN, Fields.of("connectionStatus", 1, "showPrivileges", true))
                .getDocument("authInfo");
        return login.getArray("authenticatedUsers").isEmpty()
                ? Optional.empty()
                : Optional.of(login.getArray("authenticatedUserPrivileges"));
    }

    /** For a command, which has a login of its own: the installed role, if that login may read it. */
    void requireOfInstalledRole(Endpoint cluster) {
        BsonArray roles = new BsonArray();
        BsonDocument ask = Fields.of("rolesInfo", level.role(), "showPrivileges", true);
        Rejected.unless(() -> roles.addAll(cluster.run(Server.ADMIN, ask).getArray("roles")), ErrorCodes.UNAUTHORIZED);
        roles.forEach(role -> require(role.asDocument().getArray("inheritedPrivileges"), "the role " + level.role()));
    }

    private void require(BsonArray held, String who) {
        List<String> lacking = lacking(needed, held);
        if (!lacking.isEmpty()) {
            throw new Refused(who + " lacks " + Units.some(lacking) + ", which this restore needs; run this release's"
                    + " 'cutline roles --level " + level + "' for the agents' user");
        }
    }

    private static List<String> lacking(List<BsonDocument> needed, BsonArray held) {
        List<String> lacking = new ArrayList<>();
        for (BsonDocument privilege : needed) {
            BsonDocument resource = privilege.getDocument(RESOURCE);
            Set<String> granted = held.stream()
                    .map(BsonValue::asDocument)
                    .filter(grant -> covers(grant.getDocument(RESOURCE), resource))
                    .flatMap(Privileges::actions)
                    .collect(Collectors.toSet());
            actions(privilege)
                    .filter(action -> !action.equals(ONLY_SAVES_TIME))
                    .filter(action -> !granted.contains(action) && !granted.contains("anyAction"))
                    .forEach(action -> lacking.add(action + " on " + resource.toJson()));
        }
        return lacking;
    }

    private static boolean isNeeded(BsonDocument resource, Set<String> met) {
        if (resource.containsKey(BUCKETS)) {
            return met.contains(BUCKETS);
        }
        String collection = part(resource, COLLECTION);
        return !part(resource, "db").isEmpty()
                || collection.isEmpty()
                || !collection.startsWith("system.")
                || met.contains(collection);
    }

    /** An empty name stands for any, but not for a system collection, nor for the {@code config} or {@code local} database. */
    private static boolean covers(BsonDocument held, BsonDocument wanted) {
        if (held.containsKey("anyResource")) {
            return true;
        }
        if (wanted.containsKey("cluster") || wanted.containsKey("anyResource")) {
            return held.equals(wanted);
        }
        String kind = wanted.containsKey(BUCKETS) ? BUCKETS : COLLECTION;
        if (!held.containsKey(kind)) {
            return false;
        }
        String db = part(wanted, "db");
        String name = part(wanted, kind);
        if (!part(held, kind).isEmpty()) {
            return part(held, kind).equals(name) && List.of("", db).contains(part(held, "db"));
        }
        return !name.startsWith("system.")
                && (part(held, "db").equals(db)
                        || (part(held, "db").isEmpty()
                                && !Set.of(Server.CONFIG, "local").contains(db)));
    }

    private static String part(BsonDocument resource, String field) {
        return resource.isString(field) ? Fields.text(resource, field) : "";
    }

    private static Stream<String> actions(BsonDocument privilege) {
        return privilege.getArray(ACTIONS).stream()
                .map(action -> action.asString().getValue());
    }
}
