package cutline.restore.schema;

import cutline.mongo.ErrorCodes;
import cutline.mongo.Rejected;
import cutline.mongo.Server;
import cutline.past.ClusterAt;
import cutline.past.Name;
import cutline.restore.fence.Hosts;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.bson.BsonDocument;

/** Restores the cluster's users and roles, as far as {@link AccountTables#restoredTo} allows. */
public record Accounts(Hosts hosts) {
    public void restore(ClusterAt past) {
        restore(AccountTables.at(past));
    }

    public void restore(AccountTables past) {
        SmallTable userTable = new SmallTable(hosts.leading(), new Name(Server.ADMIN, "system.users"), hosts.fence());
        SmallTable roleTable = new SmallTable(hosts.leading(), new Name(Server.ADMIN, "system.roles"), hosts.fence());
        BsonDocument login = hosts.leading()
                .run(Server.ADMIN, Server.command("connectionStatus"))
                .getDocument("authInfo");
        AccountTables wanted = AccountTables.of(userTable.read(), roleTable.read())
                .restoredTo(
                        past,
                        AccountTables.ids(login.getArray("authenticatedUsers"), "user"),
                        AccountTables.ids(login.getArray("authenticatedUserRoles"), "role"));

        ensureSchemaVersion();
        set(roleTable, wanted.roles());
        set(userTable, wanted.users());
        // A router that still has the agents' earlier role refuses, and then notices by itself within 30 s.
        Rejected.unless(
                () -> hosts.router().run(Server.ADMIN, Server.command("invalidateUserCache")), ErrorCodes.UNAUTHORIZED);
    }

    /**
     * Before 8.3, initial sync refuses users unless {@code admin.system.version} gives their schema. The agents may not write there,
     * but any command for accounts does. This one finds nothing to drop, however late it comes.
     */
    private void ensureSchemaVersion() {
        hosts.leadingPrimary().configure("cutline-" + UUID.randomUUID(), Server.command("dropAllRolesFromDatabase"));
    }

    /** The commands for users and roles take no fence. */
    private static void set(SmallTable table, Map<String, BsonDocument> wanted) {
        if (!wanted.isEmpty() && LiveCatalog.uuid(table.group(), table.name()).isEmpty()) {
            table.create(new BsonDocument());
        }
        table.set(List.copyOf(wanted.values()));
    }
}
