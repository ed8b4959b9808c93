package cutline.undo;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.google.common.collect.ObjectArrays;
import com.mongodb.ConnectionString;
import com.mongodb.client.ClientSession;
import com.mongodb.client.MongoCursor;
import com.mongodb.client.model.BulkWriteOptions;
import com.mongodb.client.model.DeleteOneModel;
import com.mongodb.client.model.InsertOneModel;
import com.mongodb.client.model.ReplaceOneModel;
import com.mongodb.client.model.WriteModel;
import com.mongodb.client.model.changestream.ChangeStreamDocument;
import cutline.archive.Archive;
import cutline.base.ClusterTime;
import cutline.kit.Lab;
import cutline.lab.sandbox.AgentSpec;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.Sandbox;
import cutline.mongo.Cluster;
import cutline.store.ObjectStore;
import cutline.store.StoreAddress;
import cutline.store.Stores;
import cutline.undo.write.Pace;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.bson.Document;
import org.bson.RawBsonDocument;
import org.bson.codecs.BsonDocumentCodec;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
