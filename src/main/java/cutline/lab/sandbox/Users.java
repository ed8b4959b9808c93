package cutline.lab.sandbox;

import com.mongodb.ConnectionString;
import cutline.mongo.Access;
import cutline.mongo.Connector;
import java.util.List;
import org.bson.Document;

/** The users of a local cluster that demands logins. Each has the cluster's key as its password. */
final class Users {
    /** Has {@code root}, and so passes MongoDB's write block. */
    static final String ADMINISTRATOR = "sandbox";
    /** May do nearly all that {@code root} may, but the write block stops it, as it must stop an application. */
    static final String APPLICATION = "application";

    private static final List<Access> CUTLINE_LEVELS = List.of(Access.OPERATOR, Access.BACKUP, Access.RESTORE);
    private static final String APPLICATION_ROLE = """
            {createRole: 'application',
             roles: ['readWriteAnyDatabase', 'dbAdminAnyDatabase', 'userAdminAnyDatabase', 'clusterAdmin', 'backup',
                     'directShardOperations'],
             privileges: [
               {resource: {anyResource: true}, actions: ['find', 'insert', 'update', 'remove', 'createCollection',
                 'dropCollection', 'collMod', 'createIndex', 'dropIndex', 'bypassDocumentValidation', 'dbHash', 'validate']},
               {resource: {cluster: true}, actions: ['applyOps', 'useUUID', 'forceUUID']}]}""";

    private Users() {}

    /** The user who has this one of Cutline's roles, and no other. */
    static String at(Access level) {
        return "cutline-" + level;
    }

    static void createAdministrator(Node primary, String password) {
        create(primary, ADMINISTRATOR, password, "root");
    }

    static void createApplication(Node primary, String password) {
        primary.admin(Document.parse(APPLICATION_ROLE));
        create(primary, APPLICATION, password, APPLICATION);
    }

    static void createCutlineUsers(Node primary, String password) {
        CUTLINE_LEVELS.forEach(level -> grant(primary, at(level), level, password));
    }

    /** What {@code cutline roles} does, for one group. */
    static void grant(Node primary, String user, Access level, String password) {
        String asMember = "mongodb://__system:" + password + "@" + primary.address() + "/?authSource=local";
        try (Connector connector = new Connector(new ConnectionString(asMember))) {
            level.grant(connector.asGiven(), user, password);
        }
    }

    private static void create(Node primary, String user, String password, String role) {
        primary.admin(new Document("createUser", user).append("pwd", password).append("roles", List.of(role)));
    }
}
