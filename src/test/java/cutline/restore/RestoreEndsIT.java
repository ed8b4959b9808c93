package cutline.restore;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import com.mongodb.ConnectionString;
import com.mongodb.client.ClientSession;
import cutline.base.ClusterTime;
import cutline.control.Control;
import cutline.control.Lease;
import cutline.control.Row;
import cutline.kit.Lab;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Child;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.Sandbox;
import cutline.mongo.Cluster;
import cutline.restore.fence.Hosts;
import cutline.store.server.Fault;
import cutline.store.server.FaultyStoreProxy;
import cutline.store.server.StoreCall;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.bson.Document;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restore ends, and blocks nothing meanwhile, when a transaction, the store or the agents stand still. */
class RestoreEndsIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static final Duration A_WHILE = Duration.ofSeconds(8);
    private static final Duration LONGER_THAN_A_PART_STAYS_UNCLAIMED = Duration.ofSeconds(55);
    private static final Fault AWAY = new Fault.Answer(502, "BadGateway");

    private static Sandbox sandbox;
    private static Restoring cluster;
    private static FaultyStoreProxy ownStore;
    private static Snapshot good;

    @BeforeAll
    static void start() throws IOException {
        sandbox = LAB.sandbox(ClusterSpec.sharded(2).members(1).testCommands());
        cluster = new Restoring(sandbox);
        ownStore = LAB.closing(new FaultyStoreProxy(sandbox.store().endpoint()));
        Menagerie.run(cluster.client(), "admin", "{enableSharding: 'left', primaryShard: 'shard0'}");
        Menagerie.run(cluster.client(), "admin", "{enableSharding: 'right', primaryShard: 'shard1'}");
        List.of("left", "right").forEach(RestoreEndsIT::write);
        sandbox.cli()
                .run("init", "--store", sandbox.store().url(), "--endpoint", ownStore.endpoint(), "--schedule", "off")
                .succeeded();
        sandbox.cli().json("backup");
        good = cluster.remember();
    }

    @AfterEach
    void stagingGoesAndTheLogCatchesUp() {
        Await.until("staging to go", () -> !(names("left") + names("right")).contains("cutline.staging"));
        cluster.remember();
    }

    @Test
    void aTransactionThatStaysPreparedHoldsUpNoOtherWriteAndNoCancel() throws Exception {
        Node coordinator = sandbox.cluster().shard(0).primary();
        String hang = "{configureFailPoint: 'hangBeforeWritingDecision', mode: '%s'}";
        coordinator.admin(Document.parse(hang.formatted("alwaysOn")));
        CompletableFuture<Void> transaction = CompletableFuture.runAsync(RestoreEndsIT::writeToBothShards);
        try {
            coordinator.admin(Document.parse(
                    "{waitForFailPoint: 'hangBeforeWritingDecision', timesEntered: 1, maxTimeMS: 90000}"));
            Cli.Running restore = cluster.start(good, "--no-undo");
            Await.until("staging", () -> names("right").contains("cutline.staging"));
            assertWritableFor(A_WHILE);

            sandbox.cli().json("cancel");

            assertThat(restore.await().json().getString("reason")).contains("cancelled", "No live data was changed");
            assertThat(sandbox.cli().run("events").out()).doesNotContain("not authorized");
        } finally {
            coordinator.admin(Document.parse(hang.formatted("off")));
        }
        transaction.join();
    }

    @Test
    void withAStoreThatTakesNoWritesItBlocksNothingAndCanBeCancelled() throws Exception {
        Trap fill = Trap.on(sandbox.cluster().shard(0).primary().client(), "insert");
        Cli.Running restore = cluster.start(good, "--no-undo");
        fill.awaitHits(1);
        try (FaultyStoreProxy.Rule _ = ownStore.inject(StoreCall::isPut, Fault.FULL)) {
            fill.close();
            assertWritableFor(A_WHILE);
            sandbox.cli().json("cancel");
        }

        assertThat(restore.await().json().getString("reason")).contains("cancelled", "No live data was changed");
    }

    @Test
    void aLoadsSwitchNeedsNoStore() {
        Menagerie.insert(cluster.client(), "left", "system.js", 1, _ -> "{_id: 'script'}");
        Snapshot before = cluster.remember();
        write("left");
        Trap rename = Trap.on(sandbox.cluster().shard(0).primary().client(), "renameCollection");
        Cli.Running restore = cluster.start(before);
        rename.awaitHits(1);
        try (FaultyStoreProxy.Rule _ = ownStore.inject(_ -> true, AWAY)) {
            rename.close();
            restore.await().succeeded();
        }

        cluster.assertHolds(before);
    }

    @Test
    void aRewindThatHasBegunToRewriteWaitsForTheStore() throws Exception {
        Snapshot before = cluster.remember();
        write("left");
        Trap rewrite = Trap.on(sandbox.cluster().shard(0).primary().client(), "delete", "namespace: 'left.notes'");
        Cli.Running restore = sandbox.cli().start(Rewinding.restore(before, "--method", "rewind", "--yes"));
        rewrite.awaitHits(1);
        try (FaultyStoreProxy.Rule _ = ownStore.inject(_ -> true, AWAY)) {
            rewrite.close();
            Thread.sleep(LONGER_THAN_A_PART_STAYS_UNCLAIMED);
        }

        restore.await().succeeded();
        cluster.assertHolds(before);
    }

    @Test
    void aRewindWhoseStoreFillsUpUnderTheBlockLetsWritesInAndTakesThemBackLater() {
        Snapshot before = cluster.remember();
        Trap block = Trap.on(cluster.client(), "setUserWriteBlockMode");
        Cli.Running restore = sandbox.cli().start(Rewinding.restore(before, "--method", "rewind", "--yes"));
        block.awaitHits(1);
        try (FaultyStoreProxy.Rule _ = ownStore.inject(StoreCall::isPut, Fault.FULL)) {
            block.close();
            Await.until("the block", RestoreEndsIT::isBlocked);
            Await.until("writes to be let in", Duration.ofSeconds(45), () -> !isBlocked());
            write("right");
        }

        restore.await().succeeded();
        cluster.assertHolds(before);
    }

    /** The other store is the same one at its own address, as a copy of it would be. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anotherStoreIsRestoredFromWhileItsOwnIsFullOrGoneAndNoMixedTimeIsOfferedLater(boolean full) {
        write("left");
        Snapshot before = cluster.remember();
        ClusterTime mixed;
        try (FaultyStoreProxy.Rule _ = full
                ? ownStore.inject(StoreCall::isPut, Fault.FULL)
                : ownStore.inject(_ -> true, new Fault.Answer(404, "NoSuchBucket"))) {
            Cli.Result refused = cluster.attempt(good, cluster.asSource());
            assertThat(refused.status()).as(refused.toString()).isEqualTo(3);
            assertThat(refused.err()).contains("cannot be written to", "--no-undo", "No live data was changed");
            Cli.Running restore;
            try (Trap rename = Trap.on(sandbox.cluster().shard(0).primary().client(), "renameCollection")) {
                restore = cluster.start(good, ObjectArrays.concat(cluster.asSource(), "--no-undo"));
                rename.awaitHits(1);
                mixed = ClusterTime.of(cluster.judge().time());
            }
            restore.await().succeeded();
            cluster.assertHolds(good);
        }

        Snapshot after = cluster.remember();
        Cli.Result toMixed = sandbox.cli().run("restore", "--yes", "--time", mixed.toString());
        assertThat(toMixed.status()).as(toMixed.toString()).isEqualTo(3);
        assertThat(toMixed.err()).contains("a restore was changing the cluster");
        for (Snapshot time : List.of(before, after)) {
            cluster.restore(time);
            cluster.assertHolds(time);
        }
    }

    @Test
    void whatIsGoneComesBackWithoutTheOwnStoreAndWithNoFlag() {
        Snapshot before = cluster.remember();
        Menagerie.run(cluster.client(), "left", "{dropDatabase: 1}");

        try (FaultyStoreProxy.Rule _ = ownStore.inject(_ -> true, new Fault.Answer(404, "NoSuchBucket"))) {
            cluster.restore(before, ObjectArrays.concat(cluster.asSource(), "--only=left"));
        }

        cluster.assertHolds(before);
    }

    @Test
    void aRewindThatWouldNotFitTheTemporaryDiskIsNotBegun() {
        write("left");
        cluster.remember();
        Child agent = sandbox.agent(sandbox.cluster().shard(0).primary());
        agent.pause();
        try {
            Menagerie.run(sandbox.cluster().config().primary().client(), "admin", """
                    {update: 'cutline.state', updates: [{q: {_id: /^agent/, 'value.group.shard': 'shard0'},
                        u: {$set: {'value.abilities.temporaryBytes': {$numberLong: '1'}}}}]}""");

            Cli.Result refused = sandbox.cli().run(Rewinding.restore(good, "--method", "rewind", "--yes", "--no-wait"));

            assertThat(refused.status()).as(refused.toString()).isEqualTo(3);
            assertThat(refused.err()).contains("temporary disk on shard0");
            assertThat(sandbox.cli().json(Rewinding.restore(good, "--dry-run")).getString("method"))
                    .isEqualTo("load");
        } finally {
            agent.resume();
        }
    }

    @Test
    @Tag("soak")
    void withNoAgentItExpiresOrIsRefusedAndNeverFiresLater() {
        sandbox.agents().forEach(Child::kill);
        Cli.Result expired;
        Cli.Result refused;
        try {
            expired = cluster.attempt(good);
            refused = cluster.attempt(good);
            write("later");
        } finally {
            sandbox.agents().forEach(Child::start);
        }

        assertThat(expired.status()).as(expired.toString()).isEqualTo(3);
        assertThat(expired.err()).contains("no agent began it");
        assertThat(refused.status()).as(refused.toString()).isEqualTo(3);
        assertThat(refused.err()).contains("no agent is running for config, shard0");
        sandbox.cli().json("backup");
        assertThat(names("later")).contains("notes");
    }

    @Test
    @Tag("soak")
    void aShardWhoseAgentsStayAwayFailsItCleanly() {
        Child agent = sandbox.agent(sandbox.cluster().shard(1).primary());
        agent.pause();
        Cli.Result failed;
        try {
            failed = cluster.attempt(good);
        } finally {
            agent.resume();
        }

        assertThat(failed.status()).as(failed.toString()).isOne();
        assertThat(failed.err()).contains("no agent of shard1", "No live data was changed");
    }

    /** Five that count would fail the restore, however long the build takes. */
    @Test
    void aHoldersDeathDoesNotCountWhileTheServerGoesOnWithItsIndexBuild() {
        Rewinding db = Rewinding.in(sandbox, "built");
        db.insert("orders", 5, i -> "{n: %d, pad: '%s'}".formatted(i, "x".repeat(1 << 20)));
        db.run("{createIndexes: 'orders', indexes: [{key: {n: 1}, name: 'n'}]}");
        Snapshot indexed = cluster.remember();
        Node primary = sandbox.cluster().shard(0).primary();
        String hang = "{configureFailPoint: 'hangAfterStartingIndexBuildUnlocked', mode: '%s'}";
        long hits = Menagerie.run(primary.client(), "admin", hang.formatted("alwaysOn"))
                .getNumber("count")
                .longValue();
        Cli.Running restore = cluster.start(indexed, "--only", "built", "--no-undo");
        try {
            Menagerie.run(
                    primary.client(),
                    "admin",
                    "{waitForFailPoint: 'hangAfterStartingIndexBuildUnlocked', timesEntered: %d, maxTimeMS: 90000}"
                            .formatted(hits + 1));
            Lease first = awaitBuilding(0);
            sandbox.agent(primary).kill();
            sandbox.agent(primary).start();

            assertThat(awaitBuilding(first.claimed().token()).failedAttempts().count())
                    .isZero();
        } finally {
            primary.admin(Document.parse(hang.formatted("off")));
            restore.await().succeeded();
            db.run("{dropDatabase: 1}");
        }
    }

    /** The first shard's lease, once a holder after {@code token} is waiting for indexes. */
    private static Lease awaitBuilding(long token) {
        try (Cluster connected =
                Cluster.connect(new ConnectionString(sandbox.cluster().uri()))) {
            Control control = new Hosts(connected, connected.connector().hosts(), () -> {}).control();
            String restore = control.operations().running().orElseThrow().id();
            return Await.value(
                    "the index build",
                    () -> control.leases().of(restore).stream()
                            .map(Row::value)
                            .filter(lease -> lease.group().shard().equals("shard0")
                                    && lease.claimed().token() > token)
                            .filter(lease -> lease.claimed().equals(lease.active())
                                    && lease.progress().note().startsWith("building"))
                            .findAny());
        }
    }

    private static boolean isBlocked() {
        return !cluster.config("user_writes_critical_sections").isEmpty();
    }

    private static void assertWritableFor(Duration span) throws Exception {
        for (long second = 0; second < span.toSeconds(); second++) {
            CompletableFuture.runAsync(() -> List.of("left", "right").forEach(RestoreEndsIT::write))
                    .get(A_WHILE.toSeconds(), TimeUnit.SECONDS);
            Thread.sleep(Duration.ofSeconds(1));
        }
    }

    private static void writeToBothShards() {
        try (ClientSession session = cluster.client().startSession()) {
            session.startTransaction();
            List.of("left", "right")
                    .forEach(db -> cluster.client()
                            .getDatabase(db)
                            .getCollection("notes")
                            .insertOne(session, new Document()));
            session.commitTransaction();
        }
    }

    private static String names(String db) {
        return cluster.client()
                .getDatabase(db)
                .listCollectionNames()
                .into(new ArrayList<>())
                .toString();
    }

    private static void write(String db) {
        Menagerie.insert(cluster.client(), db, "notes", 1, _ -> "{}");
    }
}
