package cutline.restore.files;

import com.google.common.util.concurrent.Uninterruptibles;
import com.mongodb.ConnectionString;
import com.mongodb.MongoCredential;
import cutline.base.Failure;
import cutline.base.Parallel;
import cutline.bson.Fields;
import cutline.mongo.Connector;
import dev.failsafe.Failsafe;
import dev.failsafe.RetryPolicy;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.bson.BsonDocument;

/** A {@code mongod} on a member's files, without replication. Only this agent can log in to it. */
final class Standalone {
    private static final Duration POLL = Duration.ofMillis(20);
    private static final int USUAL_BUILDS = 3;
    private static final int MOST_BUILDS = 8;
    private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

    /** Its port may have been taken since it was chosen. */
    private static final RetryPolicy<Object> THRICE =
            RetryPolicy.builder().handle(Failure.class).withMaxAttempts(3).build();

    private final Path options;
    private final Path key;
    private final Path log;

    /** {@code folder} takes its options, key and log. */
    Standalone(Path folder) {
        this.options = folder.resolve("mongod.conf");
        this.key = folder.resolve("key");
        this.log = folder.resolve("mongod.log");
    }

    /** Returns once it accepts connections. */
    Connector start(Installation mongod) {
        return Failsafe.with(THRICE).get(() -> {
            try {
                return launch(mongod);
            } catch (IOException e) {
                throw new Failure("cannot start a standalone mongod: " + e, e);
            } catch (InterruptedException e) {
                throw Parallel.cancelled();
            }
        });
    }

    /** Returns once it has shut down. It is found by its arguments, as an agent that died may have started it. */
    void stop() {
        List<ProcessHandle> running =
                ProcessHandle.allProcesses().filter(this::isStandalone).toList();
        running.forEach(ProcessHandle::destroy);
        while (running.stream().anyMatch(this::isStandalone)) {
            Uninterruptibles.sleepUninterruptibly(POLL);
        }
    }

    private Connector launch(Installation mongod) throws IOException, InterruptedException {
        String secret = UUID.randomUUID().toString().replace("-", "");
        Files.deleteIfExists(key);
        Files.createFile(key, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        Files.writeString(key, secret);
        int port = freePort();
        Files.writeString(options, options(mongod, port).toJson());
        Process process = new ProcessBuilder(mongod.program().toString(), argument())
                .redirectOutput(log.toFile())
                .redirectErrorStream(true)
                .start();
        while (!isListening(port)) {
            if (process.waitFor(POLL.toMillis(), TimeUnit.MILLISECONDS)) {
                throw new Failure("the standalone mongod exited with status " + process.exitValue() + "; see " + log);
            }
        }
        return new Connector(
                new ConnectionString("mongodb://" + LOOPBACK.getHostAddress() + ":" + port),
                MongoCredential.createScramSha256Credential("__system", "local", secret.toCharArray()));
    }

    /** Left to itself it would delete expired documents and sessions, which the other members would keep. */
    private BsonDocument options(Installation mongod, int port) {
        BsonDocument parameters = Fields.of(
                "ttlMonitorEnabled", false,
                "disableLogicalSessionCacheRefresh", true,
                "diagnosticDataCollectionEnabled", false,
                "enableLocalhostAuthBypass", false);
        // It has the machine to itself, and each build uses one core.
        int builds = Math.clamp(Runtime.getRuntime().availableProcessors(), USUAL_BUILDS, MOST_BUILDS);
        parameters.putAll(Fields.of("maxNumActiveUserIndexBuilds", builds));
        parameters.putAll(mongod.parameters());
        BsonDocument net = Fields.of(
                "bindIp", LOOPBACK.getHostAddress(), "port", port, "unixDomainSocket", Fields.of("enabled", false));
        return Fields.of(
                "storage",
                mongod.storage(),
                "net",
                net,
                "security",
                Fields.of("keyFile", key),
                "setParameter",
                parameters);
    }

    private String argument() {
        return "--config=" + options;
    }

    private boolean isStandalone(ProcessHandle process) {
        return process.info().arguments().map(List::of).orElse(List.of()).equals(List.of(argument()));
    }

    private static int freePort() throws IOException {
        try (ServerSocket socket = new ServerSocket(0, 0, LOOPBACK)) {
            return socket.getLocalPort();
        }
    }

    private static boolean isListening(int port) {
        try (Socket _ = new Socket(LOOPBACK, port)) {
            return true;
        } catch (IOException e) {
            return false;
        }
    }
}
