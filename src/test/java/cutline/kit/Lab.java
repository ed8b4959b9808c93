package cutline.kit;

import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Checkout;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Folders;
import cutline.lab.sandbox.LocalCluster;
import cutline.lab.sandbox.LocalStore;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.Sandbox;
import java.nio.file.Path;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/**
 * Starts servers for a test class: {@code @RegisterExtension static final Lab LAB = new Lab();}. What a test starts
 * ends with that test, and what {@code @BeforeAll} starts ends with the class. If anything fails, every process's log
 * stays in {@code target/lab/CLASS}. Unless its spec says otherwise, a cluster demands logins, and agents and commands
 * have the least role that they need.
 */
public final class Lab implements BeforeAllCallback, BeforeEachCallback, AfterEachCallback, AfterAllCallback {
    private final Deque<AutoCloseable> open = new ConcurrentLinkedDeque<>();
    private Path folder;
    private int sharedCount;
    private boolean failed;

    public LocalCluster cluster(ClusterSpec spec) {
        return closing(LocalCluster.start(spec.leastRolesByDefault(), newFolder()));
    }

    /** Cluster, store and agents. It has not been through {@code init}. */
    public Sandbox sandbox(ClusterSpec spec) {
        return closing(Sandbox.start(spec.leastRolesByDefault(), newFolder()));
    }

    public Sandbox sandboxWithoutAgents(ClusterSpec spec) {
        return closing(Sandbox.startWithoutAgents(spec.leastRolesByDefault(), newFolder()));
    }

    public LocalStore store() {
        LocalStore store = closing(new LocalStore(newFolder()));
        store.start();
        return store;
    }

    /** The real command, with the local stores' credentials and no cluster. */
    public Cli cli() {
        return Cli.of(Checkout.launcher(), LocalStore.CREDENTIALS, newFolder());
    }

    public Path newFolder() {
        return Folders.createTemporary(folder, "");
    }

    /** Closes {@code resource} when its test or class ends, newest first. */
    public <T extends AutoCloseable> T closing(T resource) {
        open.push(resource);
        return resource;
    }

    @Override
    public void beforeAll(ExtensionContext context) {
        folder = Checkout.root()
                .resolve("target/lab")
                .resolve(context.getRequiredTestClass().getSimpleName());
        Folders.delete(folder);
    }

    @Override
    public void beforeEach(ExtensionContext context) {
        sharedCount = open.size();
    }

    @Override
    public void afterEach(ExtensionContext context) {
        closeDownTo(sharedCount, context);
    }

    @Override
    public void afterAll(ExtensionContext context) {
        closeDownTo(0, context);
        if (!failed) {
            Folders.delete(folder);
        }
    }

    private void closeDownTo(int count, ExtensionContext context) {
        Teardown teardown = new Teardown(Await.PATIENCE);
        context.getExecutionException().ifPresent(failure -> {
            failed = true;
            System.err.println(context.getDisplayName() + " failed. The servers' logs are in " + folder);
            // JUnit tells of it only after the teardown, and not at all if the class runs out of time first.
            failure.printStackTrace();
            teardown.close(() -> open.forEach(Lab::thaw));
        });
        while (open.size() > count) {
            teardown.close(open.pop());
        }
        teardown.requireAllClosed();
    }

    /** A client that closes waits for its requests, and a server that the test left frozen would never answer. */
    private static void thaw(AutoCloseable resource) {
        if (resource instanceof Sandbox sandbox) {
            thaw(sandbox.cluster());
            sandbox.store().process().resume();
        } else if (resource instanceof LocalCluster cluster) {
            cluster.nodes().forEach(Node::resume);
        }
    }
}
