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

    /** The keys below {@code middle} go to {@code lowShard}, and the others to the other shard. */
    static void reshard(Undoing orders, String key, String middle, int lowShard) {
        sandbox.cluster()
                .config()
                .members()
                .getFirst()
                .admin(Document.parse("{setParameter: 1, reshardingMinimumOperationDurationMillis: 0}"));
        sandbox.cluster().admin(Document.parse("""
                {reshardCollection: '%s', key: %s, _presetReshardedChunks: [
                  {recipientShardId: '%s', min: %s, max: %s}, {recipientShardId: '%s', min: %5$s, max: %s}]}
                """.formatted(
                        orders.namespace(),
                        key,
                        sandbox.cluster().shard(lowShard).name(),
                        key.replace("1", "{$minKey: 1}"),
                        middle,
                        sandbox.cluster().shard(1 - lowShard).name(),
                        key.replace("1", "{$maxKey: 1}"))));
    }
}
