package cutline.restore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.mongodb.client.ClientSession;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import cutline.base.ClusterTime;
import cutline.kit.Lab;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Child;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Sandbox;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.bson.BsonDocument;
import org.bson.Document;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a restore leaves when it is cancelled or fails, and how that is put right. */
class UnfinishedRestoreIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static final int LONG_DOCUMENTS = 600;

    private static Sandbox sandbox;
    private static Restoring cluster;
    private static Snapshot good;
    private Snapshot wrecked;

    @BeforeAll
    static void start() {
        sandbox = LAB.sandbox(ClusterSpec.sharded(2).members(1).testCommands());
        cluster = new Restoring(sandbox);
        run("admin", "{shardCollection: 'shop.orders', key: {_id: 'hashed'}}");
        run("admin", "{shardCollection: 'shop.visits', key: {m: 1}, timeseries: {timeField: 't', metaField: 'm'}}");
        run("shop", "{createIndexes: 'orders', indexes: [{key: {at: 1}, name: 'ttl', expireAfterSeconds: 60}]}");
        Menagerie.insert(cluster.client(), "shop", "orders", 100, i -> "{_id: %d}".formatted(i));
        run("admin", "{enableSharding: 'left', primaryShard: 'shard0'}");
        run("admin", "{enableSharding: 'right', primaryShard: 'shard1'}");
        List.of("left", "right")
                .forEach(db -> Menagerie.insert(cluster.client(), db, "notes", 3, "{_id: %d}"::formatted));
        Menagerie.insert(
                cluster.client(),
                "right",
                "long",
                LONG_DOCUMENTS,
                i -> "{_id: %d, pad: '%s'}".formatted(i, "x".repeat(10_000)));
        sandbox.init();
        sandbox.cli().json("backup");
        good = cluster.remember();
    }

    @BeforeEach
    void wreck() {
        write();
        wrecked = cluster.judge().now();
    }

    @Test
    void cancelBeforeTheSwitchLeavesTheClusterAsItWas() {
        Child worker = sandbox.agent(sandbox.cluster().shard(1).primary());
        worker.pause();
        Cli.Running restore = cluster.start(good);
        Await.until("staging", () -> cluster.config("collections").toString().contains("permitMigrations"));

        sandbox.cli().json("cancel");
        worker.resume();

        assertThat(restore.await().status()).isEqualTo(1);
        assertThat(restore.await().json().getString("reason")).contains("cancelled", "No live data was changed");
        Await.until("the staging collections to go", () -> !names().contains("cutline.staging"));
        cluster.assertHolds(wrecked);
        sandbox.cli().json("backup");
    }

    @Test
    void aFailureInTheSwitchKeepsWritesBlockedUntilARestoreSucceeds() {
        failOnRouter("{times: 1}", "failCommands: ['renameCollection'], errorCode: 8");

        Cli.Result failed = cluster.attempt(good);
        ClusterTime mixed = ClusterTime.of(cluster.judge().time());

        assertThat(failed.status()).isEqualTo(1);
        assertThat(failed.json().getString("reason")).contains("mixed state", "writes stay blocked");
        assertThatThrownBy(UnfinishedRestoreIT::write).hasMessageContaining("User writes blocked");
        assertThat(sandbox.cli().run("backup").status()).isEqualTo(3);
        assertThat(cluster.attempt(good, "--only", "shop.orders").status()).isEqualTo(3);

        cluster.restore(good);

        cluster.assertHolds(good);
        sandbox.cli().json("backup");
        Cli.Result toMixed = sandbox.cli().run("restore", "--time", mixed.toString(), "--yes");
        assertThat(toMixed.status()).isEqualTo(3);
        assertThat(toMixed.err()).contains("a restore was changing the cluster");
    }

    @Test
    void aWritePastTheBlockFailsTheRestoreAndCancelIsTooLate() {
        BsonDocument before = ordersUuid();
        Cli.Running restore;
        Cli.Result cancel;
        // The time series gets its view after the renames.
        try (Trap _ = Trap.on(sandbox.cluster().shard(0).primary().client(), "applyOps");
                Trap _ = Trap.on(sandbox.cluster().shard(1).primary().client(), "applyOps");
                MongoClient root = MongoClients.create(sandbox.cluster().administratorUri())) {
            restore = cluster.start(good);
            Await.until("the rename", () -> !ordersUuid().equals(before));

            Menagerie.insert(root, "shop", "orders", 1, _ -> "{_id: 'intruder'}");
            cancel = sandbox.cli().run("cancel");
        }

        assertThat(cancel.status()).isEqualTo(3);
        assertThat(cancel.err()).contains("begun to change live data");
        assertThat(restore.await().status()).isEqualTo(1);
        assertThat(restore.await().json().getString("reason")).contains("past the write block", "shop.orders");
        write();
        cluster.restore(good);
        cluster.assertHolds(good);
    }

    /** A transaction that follows the inserts of a large collection lies beyond the read-back's first batch. */
    @ParameterizedTest
    @CsvSource({"notes,0", "long," + LONG_DOCUMENTS})
    void aTransactionOnStagingThatIsPreparedBeforeTheReadBackFailsTheRestore(String name, int insertedFirst) {
        MongoClient coordinator = sandbox.cluster().shard(0).primary().client();
        MongoClient filled = sandbox.cluster().shard(1).primary().client();
        Child worker = sandbox.agent(sandbox.cluster().shard(1).primary());
        worker.pause();
        Cli.Running restore = cluster.start(good, "--only", "right." + name, "--no-undo");
        String staging = Await.value(
                "staging",
                () -> filled.getDatabase("right").listCollectionNames().into(new ArrayList<>()).stream()
                        .filter(each -> each.startsWith("cutline.staging."))
                        .findAny());
        String hang = "{configureFailPoint: 'hangBeforeWritingDecision', mode: '%s'}";
        Menagerie.run(coordinator, "admin", hang.formatted("alwaysOn"));
        CompletableFuture<?> committed;
        if (insertedFirst > 0) {
            // A worker writes a note as it starts, too. The next trap replaces this one.
            Trap inserts = Trap.on(filled, "insert", "namespace: 'right.%s'".formatted(staging));
            worker.resume();
            inserts.awaitHits(1);
        }
        try (Trap _ = Trap.on(filled, "appendOplogNote")) {
            if (insertedFirst > 0) {
                Await.until(
                        "the inserts",
                        () -> Menagerie.collection(filled, "right", staging).countDocuments() == insertedFirst);
            }
            committed = CompletableFuture.runAsync(() -> touchLeftAndInsertInto(staging));
            Await.until(
                    "the prepared transaction",
                    () -> isRunning(filled, "{'transaction.timePreparedMicros': {$gt: 0}}"));
        }

        worker.resume();
        Await.until(
                "the restore to wait for it",
                () -> isRunning(filled, "{$or: [{prepareReadConflicts: {$gt: 0}}, {waitingForLock: true}]}"));
        Menagerie.run(coordinator, "admin", hang.formatted("off"));
        committed.join();

        assertThat(restore.await().status()).isEqualTo(1);
        assertThat(restore.await().json().getString("reason"))
                .contains("the staging copy of right." + name, "No live data was changed");
    }

    @Test
    void theOperatorsOwnWriteBlockStays() {
        run("admin", "{setUserWriteBlockMode: 1, global: true}");

        cluster.restore(good);

        assertThatThrownBy(UnfinishedRestoreIT::write).hasMessageContaining("User writes blocked");
        run("admin", "{setUserWriteBlockMode: 1, global: false}");
        cluster.assertHolds(good);
    }

    private static void touchLeftAndInsertInto(String staging) {
        MongoClient client = cluster.client();
        try (ClientSession session = client.startSession()) {
            session.startTransaction();
            client.getDatabase("left").getCollection("notes").insertOne(session, new Document());
            client.getDatabase("right").getCollection(staging).insertOne(session, new Document());
            session.commitTransaction();
        }
    }

    private static boolean isRunning(MongoClient member, String operation) {
        String list =
                "{aggregate: 1, pipeline: [{$currentOp: {allUsers: true, idleSessions: true}}, {$match: %s}], cursor: {}}"
                        .formatted(operation);
        return !Menagerie.run(member, "admin", list)
                .getDocument("cursor")
                .getArray("firstBatch")
                .isEmpty();
    }

    private static void failOnRouter(String mode, String data) {
        run(
                "admin",
                "{configureFailPoint: 'failCommand', mode: %s, data: {%s, appName: 'cutline'}}".formatted(mode, data));
    }

    private static BsonDocument ordersUuid() {
        return run("shop", "{listCollections: 1, filter: {name: 'orders'}}").getDocument("cursor");
    }

    private static String names() {
        return cluster.client()
                .getDatabase("shop")
                .listCollectionNames()
                .into(new ArrayList<>())
                .toString();
    }

    private static void write() {
        Menagerie.insert(cluster.client(), "shop", "orders", 1, _ -> "{}");
    }

    private static BsonDocument run(String db, String command) {
        return Menagerie.run(cluster.client(), db, command);
    }
}
