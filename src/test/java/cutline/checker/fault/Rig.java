package cutline.checker.fault;

import cutline.checker.record.History;
import cutline.lab.sandbox.AgentSpec;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Folders;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.Sandbox;
import cutline.lab.server.Cable;
import cutline.lab.server.FaultyStoreProxy;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/** A sandbox whose agents reach MongoDB and the store through relays that can be cut. */
public final class Rig implements AutoCloseable {
    private static final int SHARDS = 2;
    private static final Duration ELECTION_TIMEOUT = Duration.ofSeconds(5);
    /** By default they stay for 15 minutes, during which their range cannot move back. */
    private static final int ORPHANS_STAY_S = 20;

    private final Path folder;
    private final String mongodbVersion;
    private final Sandbox sandbox;
    private final FaultyStoreProxy proxy;
    private final StoreTap tap;
    private final Map<Node, Cable> cables = new HashMap<>();

    public Rig(Path folder, String mongodbVersion) throws IOException {
        this.folder = folder;
        this.mongodbVersion = mongodbVersion;
        ClusterSpec spec = ClusterSpec.sharded(SHARDS)
                .version(mongodbVersion)
                .electionTimeout(ELECTION_TIMEOUT)
                .mongodArguments("--setParameter", "orphanCleanupDelaySecs=" + ORPHANS_STAY_S)
                .testCommands();
        sandbox = Sandbox.startWithoutAgents(spec, folder);
        proxy = new FaultyStoreProxy(sandbox.store().endpoint());
        tap = new StoreTap(proxy, sandbox.store().bucketFolder().resolve("..").normalize());
        for (Node member : sandbox.cluster().members()) {
            cables.put(member, new Cable());
        }
        sandbox.cluster().members().forEach(this::startAgent);
    }

    public Sandbox sandbox() {
        return sandbox;
    }

    public String endpoint() {
        return proxy.endpoint();
    }

    /** Leaves only the store, and that after a crash. */
    public void loseCluster() {
        sandbox.destroyCluster();
        sandbox.store().process().kill();
        sandbox.store().start();
    }

    /** An empty one with a shard more, and other names. */
    public Sandbox startAnotherCluster() {
        ClusterSpec spec =
                ClusterSpec.sharded(SHARDS + 1).members(1).prefix("new-").version(mongodbVersion);
        return Sandbox.start(spec, Folders.create(folder.resolve("another")));
    }

    public void recordStoreInto(History history) {
        tap.recordInto(history);
    }

    void startAgent(Node member) {
        sandbox.startAgent(
                member, AgentSpec.of(member.uri() + cable(member).uriOptions()).withArguments("--listen", "off"));
    }

    /** The first fatal line of its last run, if it has ended by itself. */
    Optional<String> crashOf(Node member) {
        if (member.process().isAlive()) {
            return Optional.empty();
        }
        return firstOfLastRun(member, "\"s\":\"F\"");
    }

    /** Whether its peers' oplogs begin after its own ends, as when both have been emptied since its disk was copied. */
    boolean isTooStale(Node member) {
        return firstOfLastRun(member, "Too stale to catch up").isPresent();
    }

    private static Optional<String> firstOfLastRun(Node member, String words) {
        String log = member.process().log();
        return log.substring(Math.max(0, log.lastIndexOf("\"MongoDB starting\"")))
                .lines()
                .filter(line -> line.contains(words))
                .findFirst();
    }

    FaultyStoreProxy proxy() {
        return proxy;
    }

    Cable cable(Node member) {
        return Objects.requireNonNull(cables.get(member));
    }

    Path oldDisk(String group) {
        return folder.resolve("data").resolve("old-" + group);
    }

    @Override
    public void close() throws IOException {
        sandbox.close();
        proxy.close();
        for (Cable cable : cables.values()) {
            cable.close();
        }
    }
}
