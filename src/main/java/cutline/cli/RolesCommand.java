package cutline.cli;

import com.mongodb.MongoException;
import cutline.archive.Group;
import cutline.base.Failure;
import cutline.cli.input.SavedFiles;
import cutline.cli.input.WrongUsage;
import cutline.cli.output.Output;
import cutline.mongo.Access;
import cutline.mongo.Cluster;
import cutline.mongo.Connector;
import cutline.mongo.Server;
import cutline.mongo.Shard;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import javax.security.auth.x500.X500Principal;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.BsonString;
import org.bson.json.JsonWriterSettings;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "roles",
        description = {
            "Create Cutline's MongoDB roles, and a user with one of them, on the cluster and on each shard.",
            "Log in with --cluster as a user administrator. Run it again to change the password or the level, and"
                    + " after adding a shard. Given the address of one replica set, it changes only that."
        },
        footer = {
            "%nExamples:",
            "  cutline roles --user cutline --password-file pw --key-file /etc/mongo.key",
            "  cutline roles --subject 'CN=cutline,OU=backup,O=Tollmere'",
            "  cutline roles --print --level backup"
        })
final class RolesCommand implements Runnable {
    private static final String PASSWORD_VARIABLE = "CUTLINE_PASSWORD";

    @Option(names = "--user", paramLabel = "NAME", description = "A user with a password.")
    @Nullable
    String user;

    @Option(
            names = "--password-file",
            paramLabel = "FILE",
            description = "Holds its password. Default: the value of $" + PASSWORD_VARIABLE + ".")
    @Nullable
    Path passwordFile;

    @Option(
            names = "--subject",
            paramLabel = "DN",
            description = "Or a user with an x.509 certificate, by its RFC 2253 subject.")
    @Nullable
    String subject;

    @Option(
            names = "--level",
            paramLabel = "LEVEL",
            description =
                    "operator (commands only), backup, restore, accounts (restores users too), or standby. Default: the user's own, or restore for a new one.")
    @Nullable
    Access asked;

    @Mixin
    AdministratorOption administrator;

    @Option(names = "--print", description = "Show the roles, and change nothing.")
    boolean print;

    @Mixin
    ClusterOption cluster;

    @Mixin
    Output output;

    @Override
    public void run() {
        if (print) {
            BsonDocument roles = new BsonDocument(
                    "roles",
                    new BsonArray(
                            Objects.requireNonNullElse(asked, Access.RESTORE).definitions()));
            output.result(
                    roles,
                    roles.toJson(JsonWriterSettings.builder().indent(true).build()));
            return;
        }
        String name = name();
        String password = subject == null ? password() : null;
        try (Connector asAdministrator = new Connector(cluster.uri());
                Connector forShards = administrator.connectToGroups(cluster.uri())) {
            Server given = asAdministrator.asGiven();
            boolean sharded = Cluster.isRouter(given.run(Server.ADMIN, Server.command("hello")));
            Server first = sharded ? given : primary(given, forShards);
            Access level = Optional.ofNullable(asked)
                    .or(() -> Access.grantedTo(first, name, password != null))
                    .orElse(Access.RESTORE);
            level.grant(first, name, password);
            List<Shard> shards = sharded ? shardsOf(given) : List.of();
            grantOnShards(shards, shard -> level.grant(forShards.primary(shard.seeds()), name, password));
            report(name, level, sharded, shards.stream().map(Shard::name).toList());
        }
    }

    private static Server primary(Server member, Connector connector) {
        BsonDocument hello = member.run(Server.ADMIN, Server.command("hello"));
        if (!hello.containsKey("setName")) {
            throw new WrongUsage("this server is a standalone mongod; give the address of a mongos or a replica set");
        }
        return connector.primary(hello.getString("setName").getValue() + "/"
                + hello.getString("me").getValue());
    }

    /** A config group that is also a shard shares the cluster's users. */
    private static List<Shard> shardsOf(Server router) {
        return router.run(Server.ADMIN, Server.command("listShards")).getArray("shards").stream()
                .map(listed -> Shard.of(listed.asDocument()))
                .filter(shard -> !shard.name().equals(Group.CONFIG_SHARD))
                .toList();
    }

    private void grantOnShards(List<Shard> shards, Consumer<Shard> grant) {
        List<String> failed = new ArrayList<>();
        for (Shard shard : shards) {
            try {
                grant.accept(shard);
            } catch (MongoException e) {
                failed.add(shard.seeds() + ": " + Errors.explain(e));
            }
        }
        if (!failed.isEmpty()) {
            String remedy = administrator.keyFile == null
                    ? "A shard has users of its own: give --key-file, or run this again with --cluster naming each"
                            + " shard and its administrator."
                    : "Run this again once each has a primary that takes the key.";
            throw new Failure("the user has its role on the cluster, but not yet on " + failed.size()
                    + " of its shards. " + remedy + "\n" + String.join("\n", failed));
        }
    }

    private void report(String name, Access level, boolean sharded, List<String> shards) {
        BsonDocument result = new BsonDocument("user", new BsonString(name))
                .append("role", new BsonString(level.role()))
                .append(
                        "shards",
                        new BsonArray(shards.stream().map(BsonString::new).toList()));
        String where = sharded ? "the cluster and on shards " + String.join(", ", shards) : "this replica set";
        output.result(result, name + " has the role " + level.role() + " on " + where + ".");
    }

    private String name() {
        if (subject != null && user == null && passwordFile == null) {
            return asServerSpellsIt(subject);
        }
        if (user == null || subject != null) {
            throw new WrongUsage("give --user with a password, or --subject for a certificate");
        }
        return user.strip();
    }

    /** OpenSSL prints a label before the subject, and people put spaces after its commas. */
    private static String asServerSpellsIt(String subject) {
        try {
            String bare = subject.strip().replaceFirst("^subject\\s*=\\s*", "");
            return new X500Principal(bare)
                    .getName(X500Principal.RFC2253, Map.of("1.2.840.113549.1.9.1", "emailAddress"));
        } catch (IllegalArgumentException e) {
            throw new WrongUsage(
                    "--subject is not a name like CN=cutline,O=Tollmere. This prints it: openssl x509 -in FILE -noout -subject -nameopt RFC2253");
        }
    }

    private String password() {
        String password = passwordFile == null
                ? System.getenv().getOrDefault(PASSWORD_VARIABLE, "")
                : SavedFiles.text("--password-file", passwordFile).strip();
        if (password.lines().count() > 1) {
            throw new WrongUsage("the password has more than one line; give it alone");
        }
        if (password.isEmpty()) {
            throw new WrongUsage("the user needs a password: give --password-file, or set " + PASSWORD_VARIABLE);
        }
        return password;
    }
}
