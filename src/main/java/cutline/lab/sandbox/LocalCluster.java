package cutline.lab.sandbox;

import com.mongodb.client.MongoClient;
import cutline.base.Parallel;
import cutline.lab.sandbox.ClusterSpec.Layout;
import cutline.mongo.Access;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.bson.Document;
import org.jspecify.annotations.Nullable;

/** Real MongoDB on loopback. Closing it kills every process and deletes the data; the logs stay in its folder. */
public final class LocalCluster implements AutoCloseable {
    private final ClusterSpec spec;
    private final Path folder;
    private final Servers servers;
    private final ReplicaSet config;
    private final List<ReplicaSet> shards = new CopyOnWriteArrayList<>();
    private final List<Node> routers = new ArrayList<>();
    private @Nullable MongoClient client;

    private LocalCluster(ClusterSpec spec, Path folder) {
        this.spec = spec;
        this.folder = folder;
        this.servers = new Servers(spec, folder);
        if (spec.layout == Layout.REPLICA_SET) {
            config = group(servers, spec, "rs", List.of());
        } else {
            config = group(servers, spec, "config", List.of("--configsvr"));
            IntStream.range(0, spec.routers)
                    .forEach(i -> routers.add(servers.mongos(spec.prefix + "router" + i, config)));
        }
    }

    /** Returns once the cluster takes writes and all members are up. */
    public static LocalCluster start(ClusterSpec spec, Path folder) {
        LocalCluster cluster = new LocalCluster(spec, folder.toAbsolutePath());
        try {
            cluster.boot();
            return cluster;
        } catch (RuntimeException e) {
            cluster.close();
            throw e;
        }
    }

    /** The first router, or the plain replica set. It has the agents' login, if the cluster has one. */
    public String uri() {
        return routers.isEmpty() ? config.uri() : routers.getFirst().uri();
    }

    /** {@link #uri()} for a user who has only this one of Cutline's roles. */
    public String uri(Access level) {
        return uriFor(Users.at(level));
    }

    public String applicationUri() {
        return uriFor(Users.APPLICATION);
    }

    /** For {@code root}, whom the write block does not stop. */
    public String administratorUri() {
        return uriFor(Users.ADMINISTRATOR);
    }

    private String uriFor(String user) {
        return uri().replace(servers.login(Users.at(Access.RESTORE)), servers.login(user));
    }

    /** An application's client, which the cluster closes. */
    public synchronized MongoClient client() {
        if (client == null) {
            client = servers.connectAsApplication(uri());
        }
        return client;
    }

    public Document admin(Document command) {
        return client().getDatabase("admin").runCommand(command);
    }

    /** The config group, or the plain replica set. */
    public ReplicaSet config() {
        return config;
    }

    /** Without the config group, even where that is a shard too. */
    public List<ReplicaSet> shards() {
        return List.copyOf(shards);
    }

    public ReplicaSet shard(int index) {
        return shards.get(index);
    }

    public List<ReplicaSet> groups() {
        return Stream.concat(Stream.of(config), shards.stream()).toList();
    }

    public ReplicaSet group(String name) {
        return groups().stream()
                .filter(group -> group.name().equals(name))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("no group is named " + name));
    }

    public List<Node> routers() {
        return List.copyOf(routers);
    }

    /** Every mongod. */
    public List<Node> members() {
        return groups().stream().flatMap(group -> group.members().stream()).toList();
    }

    public Node member(String address) {
        return members().stream()
                .filter(member -> member.address().equals(address))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("no member is at " + address));
    }

    /** Every mongod and mongos. */
    public List<Node> nodes() {
        return Stream.concat(members().stream(), routers.stream()).toList();
    }

    /** Exists only with authentication. The key is also the password of the cluster's administrator, "sandbox". */
    public Path keyFile() {
        return servers.keyFile();
    }

    /** Gives the agents' user another of Cutline's roles. It starts with {@link Access#RESTORE}. */
    public void setAgentsLevel(Access level) {
        groups().forEach(group -> servers.setAgentsLevel(group, level));
    }

    public Path logs() {
        return servers.logs();
    }

    public ReplicaSet addShard() {
        return addShard(servers::createCutlineUsers);
    }

    /** As before {@code cutline roles} has run again. */
    public ReplicaSet addShardWithoutLogins() {
        return addShard(_ -> {});
    }

    private ReplicaSet addShard(Consumer<ReplicaSet> beforeItJoins) {
        ReplicaSet shard = newShard();
        shard.initiate(spec.electionTimeout);
        beforeItJoins.accept(shard);
        join(shard);
        shard.awaitReplication();
        return shard;
    }

    @Override
    public synchronized void close() {
        disconnect();
        Parallel.forEach(nodes().size(), nodes(), Node::kill);
        Folders.delete(folder.resolve("data"));
    }

    /** Closes the clients. A client says goodbye to its server, which is slow once that is dead. */
    synchronized void disconnect() {
        List<Runnable> closers = new ArrayList<>();
        nodes().forEach(node -> closers.add(node::disconnect));
        if (client != null) {
            closers.add(client::close);
            client = null;
        }
        closers.forEach(Thread::startVirtualThread);
    }

    private void boot() {
        IntStream.range(0, spec.shards).forEach(i -> newShard());
        Parallel.forEach(groups().size(), groups(), group -> {
            group.initiate(spec.electionTimeout);
            if (group.equals(config) && !routers.isEmpty()) {
                Parallel.forEach(routers.size(), routers, Node::start);
            }
        });
        config.awaitHealthy();
        servers.createClientUsers(config);
        Parallel.forEach(groups().size(), groups(), servers::createCutlineUsers);
        if (spec.layout == Layout.CONFIG_SHARD) {
            admin(new Document("transitionFromDedicatedConfigServer", 1));
        }
        shards.forEach(this::join);
        Parallel.forEach(groups().size(), groups(), ReplicaSet::awaitReplication);
    }

    private ReplicaSet newShard() {
        ReplicaSet shard = group(servers, spec, "shard" + shards.size(), List.of("--shardsvr"));
        shards.add(shard);
        return shard;
    }

    private void join(ReplicaSet shard) {
        shard.awaitHealthy();
        Document addShard = new Document("addShard", shard.seedList()).append("name", shard.name());
        Await.until(shard.name() + " to join the cluster", () -> admin(addShard).containsKey("shardAdded"));
    }

    private static ReplicaSet group(Servers servers, ClusterSpec spec, String suffix, List<String> role) {
        String name = spec.prefix + suffix;
        List<Node> members = IntStream.range(0, spec.members)
                .mapToObj(i -> servers.mongod(name + "-" + i, name, role))
                .toList();
        return new ReplicaSet(name, members);
    }
}
