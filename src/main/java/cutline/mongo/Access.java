package cutline.mongo;

import com.google.common.base.Ascii;
import com.google.common.io.Resources;
import com.mongodb.MongoCommandException;
import cutline.base.Refused;
import cutline.bson.Fields;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.BsonString;
import org.bson.BsonValue;
import org.jspecify.annotations.Nullable;

/** How much a MongoDB user may do through Cutline. Each level is a role of {@code roles.json}, and includes those before it. */
public enum Access {
    OPERATOR("cutlineOperator", "replSetGetStatus"),
    BACKUP("cutlineBackup", "appendOplogNote"),
    RESTORE("cutlineRestore", "bypassWriteBlockingMode"),
    ACCOUNTS("cutlineAccounts", "createRole"),
    /** The server lets only a user who may do anything create a collection with a given UUID. */
    STANDBY("cutlineStandby", "anyAction");

    private static final List<Integer> ALREADY_EXISTS = List.of(ErrorCodes.ROLE_EXISTS, ErrorCodes.USER_EXISTS);
    private static final String EXTERNAL = "$external";

    private final String role;
    /** An action that this level has and the one before it lacks. */
    private final String tellingAction;

    Access(String role, String tellingAction) {
        this.role = role;
        this.tellingAction = tellingAction;
    }

    public String role() {
        return role;
    }

    /** What {@code createRole} takes for this level and those that it includes, in the order to create them. */
    public List<BsonDocument> definitions() {
        try {
            String json = Resources.toString(Resources.getResource(Access.class, "roles.json"), StandardCharsets.UTF_8);
            return BsonArray.parse(json).stream()
                    .map(BsonValue::asDocument)
                    .limit(indexOf(this) + 1L)
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Creates or updates the roles, and a user with this level alone. With no password, the name is an x.509 subject. */
    public void grant(Server primary, String user, @Nullable String password) {
        List<BsonDocument> definitions = definitions();
        if (primary.viewlessSeries().arePossible()) {
            // Older servers refuse a role that names it. By itself it reads nothing.
            definitions
                    .getFirst()
                    .getArray("privileges")
                    .add(Fields.of(
                            "resource", Fields.of("anyResource", true), "actions", List.of(ViewlessSeries.PRIVILEGE)));
        }
        for (BsonDocument definition : definitions) {
            BsonValue name = definition.getString("role");
            definition.remove("role");
            createOrUpdate(primary, Server.ADMIN, "Role", name, definition);
        }
        BsonDocument held = new BsonDocument("role", new BsonString(role)).append("db", new BsonString(Server.ADMIN));
        BsonDocument fields = new BsonDocument("roles", new BsonArray(List.of(held)));
        if (password != null) {
            fields.append("pwd", new BsonString(password));
        }
        createOrUpdate(primary, password == null ? EXTERNAL : Server.ADMIN, "User", new BsonString(user), fields);
    }

    /** The highest level that a user has been given. Empty if there is no such user, or it has none. */
    public static Optional<Access> grantedTo(Server primary, String user, boolean hasPassword) {
        List<String> roles =
                primary
                        .run(hasPassword ? Server.ADMIN : EXTERNAL, Fields.of("usersInfo", user))
                        .getArray("users")
                        .stream()
                        .flatMap(found -> found.asDocument().getArray("roles").stream())
                        .map(held -> Fields.text(held.asDocument(), "role"))
                        .toList();
        return Stream.of(values()).filter(level -> roles.contains(level.role)).max(Comparator.naturalOrder());
    }

    /** Throws {@link Refused} if this process has logged in to {@code server} as a user who is plainly below this level. */
    public void require(Server server) {
        if (!isHeldOn(server)) {
            throw new Refused("the agents' MongoDB user lacks the role " + role
                    + "; grant it with 'cutline roles --level " + this + "'");
        }
    }

    public boolean isHeldOn(Server server) {
        return Login.on(server).may(tellingAction);
    }

    @Override
    public String toString() {
        return Ascii.toLowerCase(name());
    }

    private static int indexOf(Access level) {
        return List.of(values()).indexOf(level);
    }

    private static void createOrUpdate(Server primary, String db, String kind, BsonValue name, BsonDocument fields) {
        try {
            primary.run(db, command("create" + kind, name, fields));
        } catch (MongoCommandException e) {
            if (!ALREADY_EXISTS.contains(e.getCode())) {
                throw e;
            }
            primary.run(db, command("update" + kind, name, fields));
        }
    }

    private static BsonDocument command(String verb, BsonValue name, BsonDocument fields) {
        BsonDocument command = new BsonDocument(verb, name);
        command.putAll(fields);
        return command.append("writeConcern", new BsonDocument("w", new BsonString("majority")));
    }
}
