package cutline.lab.sandbox;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** The shape of a local cluster. The defaults are small: groups of three, one router, 256 MB of cache a member. */
public final class ClusterSpec {
    public static final String DEFAULT_VERSION = "8.0.23";

    /** How the groups are put together. */
    enum Layout {
        DEDICATED_CONFIG,
        CONFIG_SHARD,
        REPLICA_SET
    }

    /** Whether servers demand a login, and who has one. */
    enum Logins {
        UNSPECIFIED,
        NONE,
        ADMINISTRATOR_ONLY,
        LEAST_ROLES
    }

    Layout layout;
    final int shards;
    int members = 3;
    int routers = 1;
    String version = DEFAULT_VERSION;
    String prefix = "";
    int cacheMb = 256;
    int oplogMb = 256;
    Duration electionTimeout = Duration.ofSeconds(10);
    boolean smallJournal = true;
    Logins logins = Logins.UNSPECIFIED;
    String uriOptions = "";
    final List<String> mongodArguments = new ArrayList<>();
    final List<String> mongosArguments = new ArrayList<>();

    private ClusterSpec(Layout layout, int shards) {
        this.layout = layout;
        this.shards = shards;
    }

    /** Groups named config, shard0, shard1 and so on. */
    public static ClusterSpec sharded(int shards) {
        return new ClusterSpec(Layout.DEDICATED_CONFIG, shards);
    }

    /** One plain replica set named {@code rs}, with no router. */
    public static ClusterSpec replicaSet() {
        return new ClusterSpec(Layout.REPLICA_SET, 0);
    }

    /** The config group holds data too, as one more shard. Needs MongoDB 8. */
    public ClusterSpec configShard() {
        layout = Layout.CONFIG_SHARD;
        return this;
    }

    public ClusterSpec members(int perGroup) {
        members = perGroup;
        return this;
    }

    public ClusterSpec routers(int count) {
        routers = count;
        return this;
    }

    public ClusterSpec version(String mongodbVersion) {
        version = mongodbVersion;
        return this;
    }

    /** Goes before every replica set's name. */
    public ClusterSpec prefix(String namePrefix) {
        prefix = namePrefix;
        return this;
    }

    public ClusterSpec cacheMb(int megabytes) {
        cacheMb = megabytes;
        return this;
    }

    public ClusterSpec oplogMb(int megabytes) {
        oplogMb = megabytes;
        return this;
    }

    public ClusterSpec electionTimeout(Duration timeout) {
        electionTimeout = timeout;
        return this;
    }

    /** How far back snapshot reads reach. MongoDB's default is five minutes. */
    public ClusterSpec snapshotHistory(Duration window) {
        return mongodArguments("--setParameter", "minSnapshotHistoryWindowInSeconds=" + window.toSeconds());
    }

    /** Allows fail points. */
    public ClusterSpec testCommands() {
        String[] enable = {"--setParameter", "enableTestCommands=1"};
        return mongodArguments(enable).mongosArguments(enable);
    }

    /** MongoDB's own journal files, 200 MB a member, as benchmarks should have. */
    public ClusterSpec fullSizeJournal() {
        smallJournal = false;
        return this;
    }

    /** Turns authentication on. The cluster's own clients log in with full rights; its URIs carry no user. */
    public ClusterSpec keyFile() {
        logins = Logins.ADMINISTRATOR_ONLY;
        return this;
    }

    public ClusterSpec withoutLogins() {
        logins = Logins.NONE;
        return this;
    }

    /**
     * Unless {@link #keyFile} or {@link #withoutLogins} was chosen, turns authentication on with a user for each of
     * Cutline's roles. The cluster's URIs then carry the agents' login, and its own client is an application.
     */
    public ClusterSpec leastRolesByDefault() {
        if (logins == Logins.UNSPECIFIED) {
            logins = Logins.LEAST_ROLES;
        }
        return this;
    }

    boolean hasKeyFile() {
        return logins == Logins.ADMINISTRATOR_ONLY || logins == Logins.LEAST_ROLES;
    }

    /** Demands TLS. A client may show a certificate from {@code authority}, but need not. Its URIs carry no TLS option. */
    public ClusterSpec tls(Path authority, Path serverCertificateAndKey) {
        uriOptions = "tlsCAFile=" + authority;
        String[] demand = {
            "--tlsMode=requireTLS",
            "--tlsCAFile=" + authority,
            "--tlsCertificateKeyFile=" + serverCertificateAndKey,
            "--tlsAllowConnectionsWithoutCertificates"
        };
        return mongodArguments(demand).mongosArguments(demand);
    }

    public ClusterSpec mongodArguments(String... arguments) {
        mongodArguments.addAll(List.of(arguments));
        return this;
    }

    public ClusterSpec mongosArguments(String... arguments) {
        mongosArguments.addAll(List.of(arguments));
        return this;
    }
}
