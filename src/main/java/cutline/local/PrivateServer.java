package cutline.local;

import com.google.common.base.Ascii;
import com.google.common.io.MoreFiles;
import com.mongodb.ConnectionString;
import com.mongodb.MongoCredential;
import com.mongodb.MongoException;
import cutline.base.Budget;
import cutline.base.Clock;
import cutline.base.Exits;
import cutline.base.Failure;
import cutline.base.Io;
import cutline.base.PrivateFiles;
import cutline.base.Units;
import cutline.bson.Fields;
import cutline.mongo.Cluster;
import cutline.mongo.Connector;
import cutline.mongo.ErrorCodes;
import cutline.mongo.Server;
import cutline.restore.fence.Hosts;
import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.jspecify.annotations.Nullable;

/**
 * A {@code mongod} that admits nobody without a login, from its first moment. Nothing in it expires. Unless it is
 * {@linkplain MongodProgram#standalone standalone}, it is a replica set of one, so that it takes the same commands and files as
 * a shard's member. It lasts as long as its folder.
 */
public final class PrivateServer {
    private static final String READER = "reader";
    private static final String SET_NAME = "cutline-private";
    private static final Duration POLL = Duration.ofMillis(20);
    /** A server that is refused its threads may stay alive and answer nobody. */
    private static final Duration LONGEST_EMPTY_START = Duration.ofMinutes(2);
    /** A server opens every table when it starts, and there may be many thousands. */
    private static final Duration LONGEST_START = Duration.ofMinutes(30);

    private static final Pattern ERROR_LINE = Pattern.compile("\"s\":\"[EF]\"|^[^{]");
    private static final int SHOWN_CHARS = 600;

    /** Its input closes when this process dies, however that comes about. The server is then killed. */
    private static final String WATCHER = "trap '' HUP INT TERM; read -r _; kill -KILL \"$1\"";

    private final ScratchFolder folder;
    private final MongodProgram program;
    private final Clock clock;
    private final String password = newPassword();
    private final Listening listening;
    private volatile @Nullable Running running;

    private record Running(Process process, Process watcher, Connector connector, Hosts hosts) {
        void kill() {
            // The watcher goes first, as the server's number may be given to another process.
            watcher.toHandle().destroyForcibly();
            Exits.of(process.destroyForcibly()).join();
            connector.close();
        }
    }

    PrivateServer(ScratchFolder folder, MongodProgram program, Listening asked, Clock clock) {
        this.folder = folder;
        this.program = program;
        this.clock = clock;
        this.listening = new Listening(
                asked.address(),
                folder.start(asked::reserve, socket -> Io.run(socket::close)).getLocalPort());
        folder.write(() -> Io.run(() -> {
            Files.createDirectory(dataFolder());
            Files.writeString(Files.createFile(keyFile(), PrivateFiles.FILE), password);
        }));
    }

    /** An empty one, which takes writes. */
    public static PrivateServer started(ScratchFolder folder, MongodProgram program, Clock clock) {
        PrivateServer server = new PrivateServer(folder, program, Listening.PRIVATE, clock);
        server.start();
        return server;
    }

    /** Ask again after a restart. */
    public Hosts hosts() {
        return running().hosts();
    }

    /** For its control tables. */
    public Cluster cluster() {
        Connector connector = running().connector();
        return new Cluster(connector, connector.direct(address()), false);
    }

    /** Makes a login that can read every database and change nothing. Returns the URI for clients, with that login. */
    public String admitReader() {
        String secret = newPassword();
        hosts().leading()
                .configureOnce(
                        Server.ADMIN,
                        Fields.of("createUser", READER, "pwd", secret, "roles", List.of("readAnyDatabase")));
        return "mongodb://%s:%s@%s/?directConnection=true".formatted(READER, secret, listening.forClients());
    }

    /** Once it has returned, that login gets nothing more from a query that began before the call. It can begin new ones. */
    public void endReadersQueries() {
        new RunningQueries(hosts().leading(), READER, clock).end();
    }

    /** To be asked after any error, since the driver's own does not say why the server has gone. */
    public void requireAlive() {
        Running last = running;
        if (last != null && !last.process().isAlive()) {
            throw new Failure(
                    "the private mongod exited with status " + last.process().exitValue()
                            + firstError().map(line -> ": " + line).orElse(""));
        }
    }

    public Path dataFolder() {
        return folder.path().resolve("data");
    }

    /** Returns once it takes writes. */
    void start() {
        Duration limit =
                Io.get(() -> MoreFiles.listFiles(dataFolder())).isEmpty() ? LONGEST_EMPTY_START : LONGEST_START;
        running = folder.start(this::launch, Running::kill);
        await(limit, this::isListening);
        await(limit, () -> program.standalone() || initiate());
        await(limit, () -> Fields.flag(run(Server.command("hello")), "isWritablePrimary", false));
    }

    /** Its files then hold all that a majority write has confirmed. */
    public void stop() {
        Running stopping = running();
        stopping.connector().close();
        stopping.process().destroy();
        if (Exits.of(stopping.process()).join().exitValue() != 0) {
            requireAlive();
        }
        stopping.kill();
        running = null;
    }

    private Running launch() {
        Process process = Io.get(new ProcessBuilder(command())
                .redirectInput(new File("/dev/null"))
                .redirectOutput(log().toFile())
                .redirectErrorStream(true)::start);
        Process watcher = Io.get(new ProcessBuilder("/bin/sh", "-c", WATCHER, "watcher", Long.toString(process.pid()))
                .redirectOutput(Redirect.DISCARD)
                .redirectErrorStream(true)::start);
        Connector connector = new Connector(
                new ConnectionString("mongodb://" + address()),
                MongoCredential.createScramSha256Credential("__system", "local", password.toCharArray()));
        Hosts hosts = new Hosts(new Cluster(connector, connector.direct(address()), false), List.of(), () -> {});
        return new Running(process, watcher, connector, hosts);
    }

    private List<String> command() {
        double cacheGb = Math.max(0.25, Budget.ofProcess().memoryBytes() / (double) (1 << 30));
        List<String> options = List.of(
                "--dbpath=" + dataFolder(),
                "--nounixsocket",
                "--wiredTigerCollectionBlockCompressor=" + program.compressor(),
                "--keyFile=" + keyFile(),
                "--setParameter=disableLogicalSessionCacheRefresh=" + program.seeds(),
                "--wiredTigerCacheSizeGB=" + cacheGb,
                "--wiredTigerEngineConfigString=log=(prealloc=false)",
                "--quiet",
                "--setParameter=enableLocalhostAuthBypass=false",
                "--setParameter=ttlMonitorEnabled=false",
                "--setParameter=diagnosticDataCollectionEnabled=false",
                "--setParameter=shutdownTimeoutMillisForSignaledShutdown=0");
        List<String> role = program.standalone() ? List.of() : List.of("--replSet=" + SET_NAME, "--oplogSize=128");
        List<String> layout = Objects.requireNonNullElse(program.seedLayout(), List.of());
        return Stream.of(List.of(program.command()), options, role, layout, listening.serverOptions())
                .flatMap(List::stream)
                .toList();
    }

    private boolean isListening() {
        try (Socket _ = new Socket(Listening.LOOPBACK, listening.port())) {
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    private boolean initiate() {
        BsonDocument set = Fields.of("_id", SET_NAME, "members", List.of(Fields.of("_id", 0, "host", address())));
        try {
            run(Fields.of("replSetInitiate", set));
        } catch (MongoException e) {
            if (e.getCode() != ErrorCodes.ALREADY_INITIALIZED) {
                throw e;
            }
        }
        return true;
    }

    private BsonDocument run(BsonDocument command) {
        return hosts().leading().server().run(Server.ADMIN, command);
    }

    private void await(Duration limit, BooleanSupplier condition) {
        Duration began = clock.uptime();
        String obstacle = "";
        while (clock.since(began).compareTo(limit) < 0) {
            requireAlive();
            try {
                if (condition.getAsBoolean()) {
                    return;
                }
            } catch (MongoException e) {
                obstacle = ": " + e.getMessage();
            }
            clock.sleep(POLL);
        }
        throw new Failure("the private mongod did not start in " + Units.span(limit)
                + firstError().map(line -> ": " + line).orElse(obstacle));
    }

    /** Its first complaint is the cause, and the later ones follow from that. */
    private Optional<String> firstError() {
        try (Stream<String> lines = Files.lines(log(), StandardCharsets.ISO_8859_1)) {
            return lines.filter(ERROR_LINE.asPredicate())
                    .findFirst()
                    .map(line -> Ascii.truncate(line, SHOWN_CHARS, "..."));
        } catch (IOException _) {
            return Optional.empty();
        }
    }

    private static String newPassword() {
        return UUID.randomUUID().toString().replace("-", "");
    }

    private Running running() {
        return Objects.requireNonNull(running);
    }

    private String address() {
        return listening.forThisProcess();
    }

    private Path keyFile() {
        return folder.path().resolve("key");
    }

    private Path log() {
        return folder.path().resolve("mongod.log");
    }
}
