package cutline.undo;

import cutline.kit.Lab;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Sandbox;
import org.bson.Document;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Two shards that are backed up, for tests of the undo command. {@code -Dundo.mongodb} names another version. */
abstract class UndoOnTwoShards {
    @RegisterExtension
    static final Lab LAB = new Lab();

    static final int HISTORIES = 400;
    static final String ZERO_PRICE = "{price: 0}";

    static Sandbox sandbox;

    @BeforeAll
    static void start() {
        sandbox = Undoing.backedUp(LAB.sandbox(ClusterSpec.sharded(2)
                .members(1)
                .testCommands()
                .version(System.getProperty("undo.mongodb", ClusterSpec.DEFAULT_VERSION))
                .mongodArguments(
                        "--setParameter",
                        "orphanCleanupDelaySecs=0",
                        // A test's transaction holds its lock until the test ends it, however slow the machine.
                        "--setParameter",
                        "transactionLifetimeLimitSeconds=600")));
    }

    static void failOnFirstShard(String mode, String data) {
        sandbox.cluster()
                .shard(0)
                .members()
                .getFirst()
                .admin(Document.parse("{configureFailPoint: 'failCommand', mode: %s, data: {appName: 'cutline', %s}}"
                        .formatted(mode, data)));
    }

    static void awaitWaiting() {
        Await.until("the undo to wait", () -> sandbox.cli().run("status").out().contains("locked or moving"));
    }
}
