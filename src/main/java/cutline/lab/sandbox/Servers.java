package cutline.lab.sandbox;

import com.mongodb.ConnectionString;
import com.mongodb.MongoClientSettings;
import com.mongodb.MongoCredential;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import cutline.base.Io;
import cutline.lab.sandbox.ClusterSpec.Logins;
import cutline.mongo.Access;
import cutline.mongo.Tls;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Function;
import org.bson.UuidRepresentation;

/** Turns a spec into command lines and clients. */
final class Servers {
    private static final double MB_PER_GB = 1024;

    /** One for all clusters of this process, so that a test can move a group or a disk from one to another. */
    private static final String KEY = UUID.randomUUID().toString().replace("-", "");

    private final ClusterSpec spec;
    private final Path folder;

    Servers(ClusterSpec spec, Path folder) {
        this.spec = spec;
        this.folder = folder;
        Folders.create(logs());
        if (spec.hasKeyFile()) {
            writeKeyFile();
        }
    }

    Path logs() {
        return folder.resolve("logs");
    }

    Path keyFile() {
        return folder.resolve("key");
    }

    Node mongod(String name, String replicaSet, List<String> role) {
        Path data = Folders.create(folder.resolve("data").resolve(name));
        List<String> arguments = new ArrayList<>(role);
        arguments.addAll(List.of(
                "--replSet=" + replicaSet,
                "--dbpath=" + data,
                "--wiredTigerCacheSizeGB=" + spec.cacheMb / MB_PER_GB,
                "--oplogSize=" + spec.oplogMb,
                "--setParameter=shutdownTimeoutMillisForSignaledShutdown=100"));
        if (spec.hasKeyFile()) {
            // The least that the server takes. Every command of a test pays for these rounds when it logs in.
            arguments.add("--setParameter=scramSHA256IterationCount=5000");
        }
        if (spec.smallJournal) {
            arguments.add("--wiredTigerEngineConfigString=log=(prealloc=false,file_max=8MB)");
        }
        arguments.addAll(spec.mongodArguments);
        return node(name, "mongod", arguments, data, uri -> connect(uri, "__system", "local"));
    }

    Node mongos(String name, ReplicaSet config) {
        List<String> arguments = new ArrayList<>(List.of(
                "--configdb=" + config.seedList(), "--setParameter=mongosShutdownTimeoutMillisForSignaledShutdown=0"));
        arguments.addAll(spec.mongosArguments);
        return node(name, "mongos", arguments, folder.resolve("data").resolve(name), this::connectAsAdministrator);
    }

    /** A router refuses the key's own user, so clients of routers need these. */
    void createClientUsers(ReplicaSet leading) {
        if (spec.hasKeyFile()) {
            Users.createAdministrator(leading.primary(), KEY);
        }
        if (spec.logins == Logins.LEAST_ROLES) {
            Users.createApplication(leading.primary(), KEY);
        }
    }

    void createCutlineUsers(ReplicaSet group) {
        if (spec.logins == Logins.LEAST_ROLES) {
            Users.createCutlineUsers(group.primary(), KEY);
        }
    }

    void setAgentsLevel(ReplicaSet group, Access level) {
        if (spec.logins == Logins.LEAST_ROLES) {
            Users.grant(group.primary(), Users.at(Access.RESTORE), level, KEY);
        }
    }

    /** {@code USER:PASSWORD@} for a URI, or nothing where Cutline has no users. */
    String login(String user) {
        return spec.logins == Logins.LEAST_ROLES ? user + ":" + KEY + "@" : "";
    }

    MongoClient connectAsAdministrator(String uri) {
        return connect(uri, Users.ADMINISTRATOR, "admin");
    }

    MongoClient connectAsApplication(String uri) {
        return spec.logins == Logins.LEAST_ROLES
                ? connect(uri, Users.APPLICATION, "admin")
                : connectAsAdministrator(uri);
    }

    private MongoClient connect(String uri, String user, String database) {
        MongoClientSettings.Builder settings = MongoClientSettings.builder()
                .applyConnectionString(new ConnectionString(uri))
                .applyToSslSettings(Tls.of(new ConnectionString("mongodb://any/?" + spec.uriOptions))::applyTo)
                .uuidRepresentation(UuidRepresentation.STANDARD);
        if (spec.hasKeyFile()) {
            settings.credential(MongoCredential.createScramSha256Credential(user, database, KEY.toCharArray()));
        }
        return MongoClients.create(settings.build());
    }

    private Node node(
            String name, String program, List<String> arguments, Path data, Function<String, MongoClient> connect) {
        int port = Ports.take();
        List<String> command = new ArrayList<>(List.of(
                Checkout.mongoProgram(spec.version, program).toString(),
                "--port=" + port,
                "--bind_ip=" + Ports.HOST,
                "--nounixsocket",
                "--setParameter=diagnosticDataCollectionEnabled=false"));
        if (spec.hasKeyFile()) {
            command.add("--keyFile=" + keyFile());
        }
        command.addAll(arguments);
        Child process = new Child(name, command, Map.of(), logs().resolve(name + ".log"));
        return new Node(process, port, data, login(Users.at(Access.RESTORE)), connect);
    }

    private void writeKeyFile() {
        Io.run(() -> Files.setPosixFilePermissions(
                Folders.write(keyFile(), KEY), PosixFilePermissions.fromString("rw-------")));
    }
}
