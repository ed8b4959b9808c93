package cutline.lab.sandbox;

import com.mongodb.ConnectionString;
import com.mongodb.MongoClientSettings;
import com.mongodb.MongoCredential;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import cutline.mongo.Tls;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Function;
import org.bson.Document;
import org.bson.UuidRepresentation;

/** Turns a spec into command lines and clients. */
final class Servers {
    private static final double MB_PER_GB = 1024;
    private static final String ADMINISTRATOR = "sandbox";

    private final ClusterSpec spec;
    private final Path folder;
    private final String key = UUID.randomUUID().toString().replace("-", "");

    Servers(ClusterSpec spec, Path folder) {
        this.spec = spec;
        this.folder = folder;
        Folders.create(logs());
        if (spec.keyFile) {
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

    /** A router refuses the key's own user, so clients of routers need this one. */
    void createAdministrator(Node primary) {
        primary.admin(
                new Document("createUser", ADMINISTRATOR).append("pwd", key).append("roles", List.of("root")));
    }

    MongoClient connectAsAdministrator(String uri) {
        return connect(uri, ADMINISTRATOR, "admin");
    }

    private MongoClient connect(String uri, String user, String database) {
        MongoClientSettings.Builder settings = MongoClientSettings.builder()
                .applyConnectionString(new ConnectionString(uri))
                .applyToSslSettings(Tls.of(new ConnectionString("mongodb://any/?" + spec.uriOptions))::applyTo)
                .uuidRepresentation(UuidRepresentation.STANDARD);
        if (spec.keyFile) {
            settings.credential(MongoCredential.createScramSha256Credential(user, database, key.toCharArray()));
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
        if (spec.keyFile) {
            command.add("--keyFile=" + keyFile());
        }
        command.addAll(arguments);
        return new Node(new Child(name, command, Map.of(), logs().resolve(name + ".log")), port, data, connect);
    }

    private void writeKeyFile() {
        try {
            Files.setPosixFilePermissions(Folders.write(keyFile(), key), PosixFilePermissions.fromString("rw-------"));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
