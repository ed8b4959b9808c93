package cutline.checker.fault;

import cutline.checker.record.History;
import cutline.lab.sandbox.AgentSpec;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.Sandbox;
import cutline.lab.server.FaultyStoreProxy;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/** A sandbox whose agents reach MongoDB and the store through relays that can be cut. */
public final class Rig implements AutoCloseable {
    private static final int SHARDS = 2;
    private static final Duration ELECTION_TIMEOUT = Duration.ofSeconds(5);

    private final Path folder;
    private final Sandbox sandbox;
    private final FaultyStoreProxy proxy;
    private final StoreTap tap;
    private final Map<Node, Cable> cables = new HashMap<>();

    public Rig(Path folder, String mongodbVersion) throws IOException {
        this.folder = folder;
        ClusterSpec spec = ClusterSpec.sharded(SHARDS)
                .version(mongodbVersion)
                .electionTimeout(ELECTION_TIMEOUT)
                .testCommands();
        sandbox = Sandbox.startWithoutAgents(spec, folder);
        proxy = new FaultyStoreProxy(sandbox.store().endpoint());
        tap = new StoreTap(proxy, sandbox.store().bucketFolder().resolve("..").normalize());
        for (Node member : sandbox.cluster().members()) {
            cables.put(member, new Cable());
        }
        sandbox.startAgents(member ->
                AgentSpec.of(member.uri() + cable(member).uriOptions()).withArguments("--listen", "off"));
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

    public void recordStoreInto(History history) {
        tap.recordInto(history);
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
