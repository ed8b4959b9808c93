package cutline.mongo;

import com.mongodb.ConnectionString;
import com.mongodb.MongoClientSettings;
import com.mongodb.MongoCompressor;
import com.mongodb.MongoCredential;
import com.mongodb.ReadConcern;
import com.mongodb.ReadPreference;
import com.mongodb.ServerAddress;
import com.mongodb.WriteConcern;
import com.mongodb.client.MongoClients;
import com.mongodb.connection.ClusterConnectionMode;
import com.mongodb.connection.ClusterSettings;
import com.mongodb.connection.ConnectionPoolSettings;
import com.mongodb.spi.dns.InetAddressResolver;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.bson.UuidRepresentation;
import org.jspecify.annotations.Nullable;

/** Opens and keeps connections to any part of one cluster, all with the credentials and TLS options of one URI. */
public final class Connector implements AutoCloseable {
    public static final Duration REPLY_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration IDLE_CONNECTION = Duration.ofMinutes(1);

    /** With it the driver puts a time limit on every {@code getMore}, which the server refuses. No setting undoes it. */
    private static final Pattern TIMEOUT_OPTION = Pattern.compile("(?i)(?<=[?&;])timeoutMS=[^&;]*[&;]?");

    private static final Pattern LOGIN =
            Pattern.compile("(?i)(?<=://)[^/?]*@|(?<=[?&;])auth(Source|Mechanism\\w*)=[^&;]*[&;]?");

    private final ConnectionString uri;
    private final Supplier<@Nullable MongoCredential> login;
    private final Tls tls;
    private final String application;
    private final InetAddressResolver resolver;
    private final Gossip gossip = new Gossip();
    private final Map<String, Server> servers = new ConcurrentHashMap<>();

    public Connector(ConnectionString uri) {
        this(uri, uri.getCredential());
    }

    /** Logs in with {@code credential} rather than as the URI says. */
    public Connector(ConnectionString uri, @Nullable MongoCredential credential) {
        this(uri, () -> credential);
    }

    /** Connects anew whenever {@code login} changes. */
    public Connector(ConnectionString uri, Supplier<@Nullable MongoCredential> login) {
        this(uri, login, "cutline", Tls::resolveKeepingName);
    }

    private Connector(
            ConnectionString uri,
            Supplier<@Nullable MongoCredential> login,
            String application,
            InetAddressResolver resolver) {
        this.application = application;
        this.resolver = resolver;
        this.uri = uri.getTimeout() == null
                ? uri
                : new ConnectionString(
                        TIMEOUT_OPTION.matcher(uri.getConnectionString()).replaceAll(""));
        this.login = login;
        this.tls = Tls.of(uri);
    }

    /** One with the same login, for connections that are to be closed sooner. */
    public Connector another() {
        return new Connector(uri, login);
    }

    /** One that does not log in, for servers that have no users yet. They still answer {@code hello}. */
    public Connector anonymous() {
        return new Connector(
                new ConnectionString(LOGIN.matcher(uri.getConnectionString()).replaceAll("")));
    }

    /** The same, with a name of its own for the server's lists. */
    Connector another(String name, InetAddressResolver lookUp) {
        return new Connector(uri, login, name, lookUp);
    }

    public boolean logsIn() {
        return login.get() != null;
    }

    /** The addresses in the URI. */
    public List<String> hosts() {
        return uri.getHosts();
    }

    /** Whatever the URI names: routers, or a replica set. */
    public Server asGiven() {
        return server("", (cluster, _) -> cluster.serverSelector(new SameServer()));
    }

    /** One process, whatever its state. */
    public Server direct(String host) {
        return server(
                host,
                (cluster, _) -> cluster.applySettings(ClusterSettings.builder()
                        .hosts(List.of(new ServerAddress(host)))
                        .mode(ClusterConnectionMode.SINGLE)
                        .build()));
    }

    /** The primary of a group, given as MongoDB writes it: {@code name/host:port,host:port}. */
    public Server primary(String seeds) {
        return primary(seeds, seeds);
    }

    /** The same, over connections that only {@code purpose} uses. */
    public Server primaryFor(String purpose, String seeds) {
        return primary(purpose + " at " + seeds, seeds);
    }

    private Server primary(String name, String seeds) {
        Seeds set = Seeds.parse(seeds);
        List<ServerAddress> hosts =
                set.members().stream().map(ServerAddress::new).toList();
        // A new client starts where the last one had got to, as every seed may have been replaced since.
        return server(
                name,
                (cluster, known) -> cluster.applySettings(ClusterSettings.builder()
                        .hosts(known.isEmpty() ? hosts : known)
                        .requiredReplicaSetName(set.name())
                        .mode(ClusterConnectionMode.MULTIPLE)
                        .build()));
    }

    @Override
    public void close() {
        // Each ends its sessions first, over a connection that a restart of its server may have broken.
        try (ExecutorService closing = Executors.newVirtualThreadPerTaskExecutor()) {
            servers.values().forEach(server -> closing.execute(server::close));
        }
    }

    private Server server(String name, BiConsumer<ClusterSettings.Builder, List<ServerAddress>> target) {
        return servers.computeIfAbsent(
                name,
                _ -> new Server(
                        new RenewedClient(
                                login,
                                (credential, known) -> MongoClients.create(
                                        settings(cluster -> target.accept(cluster, known), credential))),
                        gossip));
    }

    /** A URI only offers compressors to the server, so one whose library is not here can be left out. */
    private List<MongoCompressor> compressors() {
        return uri.getCompressorList().stream()
                .filter(compressor -> !compressor.getName().equals("snappy"))
                .toList();
    }

    private MongoClientSettings settings(
            Consumer<ClusterSettings.Builder> target, @Nullable MongoCredential credential) {
        MongoClientSettings.Builder settings = MongoClientSettings.builder().applyConnectionString(uri);
        if (credential != null) {
            settings.credential(credential);
        }
        return settings.applyToSslSettings(tls::applyTo)
                .inetAddressResolver(resolver)
                .compressorList(compressors())
                .applicationName(application)
                .uuidRepresentation(UuidRepresentation.STANDARD)
                .readPreference(ReadPreference.primary())
                .readConcern(ReadConcern.DEFAULT)
                .writeConcern(WriteConcern.MAJORITY)
                .retryWrites(true)
                .applyToSocketSettings(
                        socket -> socket.connectTimeout(CONNECT_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                                .readTimeout(REPLY_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS))
                .applyToConnectionPoolSettings(pool -> pool.applySettings(ConnectionPoolSettings.builder()
                        .maxConnectionIdleTime(IDLE_CONNECTION.toMillis(), TimeUnit.MILLISECONDS)
                        .build()))
                .applyToClusterSettings(cluster -> {
                    target.accept(cluster);
                    cluster.serverSelectionTimeout(CONNECT_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
                })
                .build();
    }
}
