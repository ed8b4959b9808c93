package cutline.lab.sandbox;

import com.google.common.collect.Maps;
import com.google.common.collect.ObjectArrays;
import cutline.base.ClusterTime;
import cutline.mongo.Access;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.bson.Document;

/** A cluster, a directory store and an agent beside each mongod. Closing it leaves only the logs. */
public final class Sandbox implements AutoCloseable {
    private static final String CLUSTER_VARIABLE = "CUTLINE_CLUSTER";
    /** The commands that need more than the operator's role. */
    private static final Map<String, Access> LEVELS =
            Map.of("init", Access.BACKUP, "doctor", Access.BACKUP, "verify", Access.BACKUP);

    private final Path folder;
    private final LocalCluster cluster;
    private final LocalStore store;
    private final Map<Node, Child> agents = new ConcurrentHashMap<>();

    private Sandbox(Path folder, LocalCluster cluster, LocalStore store) {
        this.folder = folder;
        this.cluster = cluster;
        this.store = store;
    }

    public static Sandbox start(ClusterSpec spec, Path folder) {
        Sandbox sandbox = startWithoutAgents(spec, folder);
        sandbox.startAgents(AgentSpec::beside);
        return sandbox;
    }

    public static Sandbox startWithoutAgents(ClusterSpec spec, Path folder) {
        LocalStore store = new LocalStore(folder);
        try {
            store.process().start();
            LocalCluster cluster = LocalCluster.start(spec, folder);
            store.start();
            return new Sandbox(folder.toAbsolutePath(), cluster, store);
        } catch (RuntimeException e) {
            store.close();
            throw e;
        }
    }

    public LocalCluster cluster() {
        return cluster;
    }

    public LocalStore store() {
        return store;
    }

    public Path logs() {
        return cluster.logs();
    }

    /** The variables that point the {@code cutline} command at this sandbox. */
    public Map<String, String> environment() {
        Map<String, String> environment = new HashMap<>(LocalStore.CREDENTIALS);
        environment.put(CLUSTER_VARIABLE, cluster.uri(Access.OPERATOR));
        return environment;
    }

    /** Where there are logins, each command runs with the least role that the manual gives for it. */
    public Cli cli() {
        return cli(Checkout.launcher(), environment());
    }

    public Cli cli(Path launcher, Map<String, String> environment) {
        Map<String, String> uris = new HashMap<>(Maps.transformValues(LEVELS, cluster::uri));
        uris.put("lab", cluster.applicationUri());
        return Cli.of(launcher, environment, logs().resolve("commands"))
                .forCommands(Maps.transformValues(uris, uri -> Map.of(CLUSTER_VARIABLE, uri)));
    }

    /** Starts an agent beside every member that never had one, such as those of a new shard. */
    public void startAgents(Function<Node, AgentSpec> specs) {
        cluster.members().stream()
                .filter(member -> !agents.containsKey(member))
                .forEach(member -> startAgent(member, specs.apply(member)));
    }

    /** Kills the member's agent, if it has one, and starts another with the same state folder. */
    public Child startAgent(Node member, AgentSpec spec) {
        List<String> command = new ArrayList<>(List.of(spec.launcher().toString(), "agent"));
        if (!spec.environment().containsKey(AgentSpec.NODE_VARIABLE)) {
            command.addAll(List.of("--node", spec.nodeUri()));
        }
        command.addAll(List.of("--state-dir", stateFolder(member).toString()));
        command.addAll(spec.arguments());
        Map<String, String> environment = new HashMap<>(LocalStore.CREDENTIALS);
        environment.put(AgentSpec.START_VARIABLE, member.startCommand());
        environment.putAll(spec.environment());
        String name = "agent-" + member.name();
        Child agent = new Child(name, command, environment, logs().resolve(name + ".log"));
        Optional.ofNullable(agents.put(member, agent)).ifPresent(Child::kill);
        agent.start();
        return agent;
    }

    public Path stateFolder(Node member) {
        return Folders.create(folder.resolve("agents").resolve(member.name()));
    }

    public Child agent(Node member) {
        return Objects.requireNonNull(agents.get(member), () -> member + " has no agent");
    }

    public List<Child> agents() {
        return cluster.members().stream()
                .filter(agents::containsKey)
                .map(this::agent)
                .toList();
    }

    public List<Child> processes() {
        return Stream.of(
                        agents().stream(),
                        Stream.of(store.process()),
                        cluster.nodes().stream().map(Node::process))
                .flatMap(Function.identity())
                .toList();
    }

    /** {@code cutline init} on this sandbox's store, with no schedule. */
    public void init(String... options) {
        String[] init = {"init", "--store", store.url(), "--endpoint", store.endpoint(), "--schedule", "off"};
        cli().run(ObjectArrays.concat(init, options, String.class)).succeeded();
    }

    /** Waits until {@code cutline list} shows {@code time} inside a restorable span. */
    public void awaitRestorable(ClusterTime time) {
        awaitRestorable(time, cli());
    }

    public void awaitRestorable(ClusterTime time, Cli cli) {
        Await.until(
                time + " to be restorable",
                () -> cli.json("list").getList("restorable", Document.class).stream()
                        .anyMatch(span -> !time(span, "from").isAfter(time)
                                && !time(span, "to").isBefore(time)));
    }

    /** The group's entry in {@code cutline status}, if an operation is running and the group has a holder. */
    public Optional<Document> heldGroup(String name) {
        return Optional.ofNullable(cli().json("status").get("operation", Document.class)).stream()
                .flatMap(operation -> operation.getList("groups", Document.class).stream())
                .filter(group -> name.equals(group.getString("name")) && group.getString("holder") != null)
                .findFirst();
    }

    /** Reads a {@code "SECONDS,INCREMENT"} field of a command's JSON. */
    public static ClusterTime time(Document json, String field) {
        String[] halves = json.getString(field).split(",", 2);
        return ClusterTime.of(Long.parseLong(halves[0]), Long.parseLong(halves[1]));
    }

    /** Loses the cluster and its agents for good. The store stays up. */
    public void destroyCluster() {
        agents.values().forEach(Child::kill);
        cluster.close();
        Folders.delete(folder.resolve("agents"));
    }

    @Override
    public void close() {
        destroyCluster();
        store.close();
    }
}
