package cutline.restore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.mongodb.ConnectionString;
import com.mongodb.MongoException;
import com.mongodb.ReadPreference;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.MongoDatabase;
import cutline.base.Parallel;
import cutline.bson.Fields;
import cutline.kit.Lab;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.AgentSpec;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.ReplicaSet;
import cutline.lab.sandbox.Sandbox;
import cutline.mongo.Cluster;
import cutline.oplog.Namespaces;
import cutline.past.Name;
import cutline.restore.fence.Hosts;
import cutline.restore.protocol.Swap;
import cutline.restore.route.MongoTarget;
import cutline.restore.schema.RoutingEntries;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.bson.BsonDocument;
import org.bson.Document;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * A switch of so many sharded collections that it does without the server's coordinator. At the time to restore, each has its
 * lower half on the first shard. {@code -Dmongodb=VERSION} is another server.
 */
class RenamesTogetherIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static final List<String> NAMES =
            IntStream.range(0, Swap.MANY).mapToObj(number -> "c" + number).toList();
    private static final int DOCUMENTS = 10;

    private static Sandbox sandbox;
    private static Rewinding shop;
    private static Restoring cluster;
    private static Snapshot good;

    @BeforeAll
    static void start() {
        sandbox = LAB.sandbox(ClusterSpec.sharded(2)
                .members(Integer.getInteger("members", 2))
                .routers(2)
                .version(System.getProperty("mongodb", ClusterSpec.DEFAULT_VERSION))
                .testCommands()
                .snapshotHistory(Duration.ofMinutes(30)));
        shop = Rewinding.in(sandbox, "shop");
        cluster = shop.restoring();
        IntStream.range(0, 2)
                .forEach(
                        shard -> shop.admin("{addShardToZone: '%s', zone: 'z%d'}".formatted(shop.shard(shard), shard)));
        Parallel.forEach(8, NAMES, name -> {
            zone(name, "{$minKey: 1}", "5", "'z0'");
            zone(name, "5", "{$maxKey: 1}", "'z1'");
            shop.shardByK(name);
            if (!name.equals("c0")) {
                zone(name, "{$minKey: 1}", "5", "null");
                zone(name, "5", "{$maxKey: 1}", "null");
            }
            shop.insert(name, DOCUMENTS, "{_id: %1$d, k: %1$d}"::formatted);
            shop.insert("plain_" + name, 1, "{_id: %d}"::formatted);
        });
        shop.admin("{balancerStop: 1}");
        Rewinding.backedUp(sandbox);
        good = shop.remember();
    }

    @Test
    void staleRoutersAreTurnedAwayWhateverEachNameHadBecome() {
        shop.move("c1", 5, 8, 0, false);
        List.of("c2", "c3", "c4").forEach(name -> shop.collection(name).drop());
        shop.admin("{shardCollection: 'shop.c2', key: {other: 'hashed'}}");
        shop.insert("c3", 1, "{_id: %d}"::formatted);
        shop.update("plain_c0", "{}", "{$set: {spoiled: true}}");
        Snapshot wrecked = shop.remember();
        MongoClient stale = sandbox.cluster().routers().getLast().client();
        NAMES.forEach(name -> List.of(ReadPreference.primary(), ReadPreference.secondaryPreferred())
                .forEach(from -> count(stale, name, from)));
        long coordinated = coordinatedRenames();

        String remarks = cluster.restore(good).getString("reason");

        // Each of these is the router's first request for its collection.
        Await.until("the secondaries", RenamesTogetherIT::secondariesHaveAll);
        for (String name : List.of("c1", "c3")) {
            assertThat(count(stale, name, ReadPreference.secondaryPreferred())).isEqualTo(DOCUMENTS);
        }
        for (String name : List.of("c2", "c4", "c5")) {
            assertThat(count(stale, name, ReadPreference.primary())).isEqualTo(DOCUMENTS);
        }
        assertThat(coordinatedRenames()).isEqualTo(coordinated);
        assertThat(remarks).doesNotContain("cannot be undone");
        assertRestored();
        shop.move("c1", 0, 2, 1, true);
        assertThat(shop.collection("c1").countDocuments()).isEqualTo(DOCUMENTS);

        Snapshot afterwards = shop.remember();
        cluster.restore(wrecked);
        cluster.assertHolds(wrecked);
        cluster.restore(afterwards);
        cluster.assertHolds(afterwards);
    }

    @Test
    void aSuccessorFinishesWhatOnlyOneShardHasFollowed() {
        spoil();
        Trap deciding = holdDecision();
        Cli.Running restore = cluster.start(good);
        try (Trap trap = once(
                deciding, () -> Trap.on(sandbox.cluster().shard(1).primary().client(), "renameCollection"))) {
            trap.awaitHits(1);
            assertThat(unfinished()).isEqualTo(NAMES.size());
            for (Node member : sandbox.cluster().config().members()) {
                sandbox.agent(member).kill();
            }
        }
        sandbox.cluster().config().members().forEach(member -> sandbox.startAgent(member, AgentSpec.beside(member)));

        restore.await().succeeded();

        assertRestored();
    }

    @Test
    void aRefusalInTheMiddleFailsTheRestoreAndLeavesTheShardsAgreeing() {
        spoil();
        Trap deciding = holdDecision();
        Cli.Running restore = cluster.start(good);
        once(deciding, () -> refuseRenames(sandbox.cluster().shard(1).primary(), "{times: 1}"));

        Cli.Result failed = restore.await();

        assertThat(failed.status()).isEqualTo(1);
        assertThat(failed.json().getString("reason")).contains("mixed state");
        assertAgreement();
        cluster.restore(good);
        assertRestored();
    }

    @Test
    void aLastingRefusalIsFinishedOnceItEnds() {
        spoil();
        Node home = sandbox.cluster().shard(0).primary();
        Trap deciding = holdDecision();
        Cli.Running restore = cluster.start(good);
        once(deciding, () -> refuseRenames(home, "'alwaysOn'"));
        try {
            assertThat(restore.await().status()).isEqualTo(1);
            assertThatThrownBy(() -> movePrimary(1)).isInstanceOf(MongoException.class);
            assertThat(unfinished()).isEqualTo(NAMES.size());
        } finally {
            refuseRenames(home, "'off'");
        }

        awaitTidying();

        assertAgreement();
        assertThat(shop.collection("c9").countDocuments(Fields.of("spoiled", Fields.of("$exists", false))))
                .isEqualTo(DOCUMENTS);
        cluster.restore(good);
        assertRestored();
    }

    @Test
    void aShardThatHasLostItsNewPartKeepsTheOldOne() {
        spoil();
        MongoClient shard = sandbox.cluster().shard(1).primary().client();
        Cli.Running restore;
        try (Trap _ = Trap.on(shard, "count", "namespace: 'config.cache.collections', appName: 'cutline'")) {
            restore = cluster.start(good);
            Await.until("the renames to be decided", () -> unfinished() == NAMES.size());
            Name staging = stagingOf("shop.c9");
            Menagerie.run(shard, "shop", "{drop: '%s', mayBypassWriteBlocking: true}".formatted(staging.collection()));
        }

        assertThat(restore.await().status()).isEqualTo(1);

        assertThat(collection(shard, "c9").countDocuments()).isEqualTo(DOCUMENTS / 2);
        assertThat(unfinished()).isEqualTo(1);
        assertThat(cluster.attempt(good).json().getString("reason")).contains("drop it on that shard directly");
        Menagerie.run(shard, "shop", "{drop: 'c9', mayBypassWriteBlocking: true}");
        cluster.restore(good);
        assertRestored();
    }

    @Test
    void aMoveAmidThemIsRefusedAndOneAfterThemIsNot() {
        spoil();
        Node home = sandbox.cluster().shard(0).primary();
        Trap deciding = holdDecision();
        Cli.Running restore = cluster.start(good);
        try (Trap trap = once(deciding, () -> Trap.on(home.client(), "renameCollection"))) {
            trap.awaitHits(1);
            // The other shard's staging would turn the move away too.
            Await.until(
                    "the other shard to have followed",
                    () -> stagingOn(1).stream().allMatch(name -> name.endsWith(".bar")));
            assertThatThrownBy(() -> movePrimary(1)).hasMessageContaining(".bar");
        }

        restore.await().succeeded();

        assertRestored();
        movePrimary(1);
        movePrimary(0);
    }

    @Test
    void aRefusedRenameLeavesNoStagingOnceItsNameIsDropped() {
        shop.collection("c9").drop();
        Node other = sandbox.cluster().shard(1).primary();
        Trap deciding = holdDecision();
        Cli.Running restore = cluster.start(good);
        once(deciding, () -> refuseRenames(other, "'alwaysOn'"));
        try (MongoClient root = MongoClients.create(sandbox.cluster().administratorUri())) {
            assertThat(restore.await().status()).isEqualTo(1);
            assertThat(stagingOn(1)).contains(stagingOf("shop.c9").collection());
            collection(root, "c9").drop();
        } finally {
            refuseRenames(other, "'off'");
        }

        awaitTidying();

        cluster.restore(good);
        assertRestored();
    }

    @Test
    void nothingIsTidiedWhileALeaderThatHasPassedItsFenceCanStillDecide() {
        shop.shardByK("late");
        Name from = new Name("shop", "late");
        List<RoutingEntries.Rename> renames =
                List.of(new RoutingEntries.Rename(from, shop.uuid("late"), new Name("shop", "never"), null));
        try (Cluster connected =
                Cluster.connect(new ConnectionString(sandbox.cluster().uri()))) {
            MongoTarget tidier = new MongoTarget(new Hosts(connected, List.of(), () -> {}));
            Hosts frozen = new Hosts(connected, List.of(), () -> {}, () -> {
                assertThatThrownBy(() -> tidier.finishRenames(from::equals)).isInstanceOf(MongoException.class);
                throw new CancellationException();
            });

            assertThatThrownBy(() -> new RoutingEntries(frozen).decide(renames))
                    .isInstanceOf(CancellationException.class);

            assertThat(tidier.finishRenames(from::equals)).isEmpty();
        } finally {
            shop.collection("late").drop();
        }
    }

    @Test
    void aNewPrimaryFollowsWhatTheOldOneHadNot() {
        spoil();
        ReplicaSet shard = sandbox.cluster().shard(1);
        // As if no router had asked it about this one. It must not have to create the table under the block.
        MongoDatabase routing = shard.primary().client().getDatabase("config");
        routing.getCollection("cache.collections").deleteOne(new Document("_id", "shop.c8"));
        routing.getCollection("cache.chunks.shop.c8").drop();
        Trap deciding = holdDecision();
        Cli.Running restore = cluster.start(good);
        deciding.awaitHits(1);
        List<String> tables = routing.listCollectionNames().into(new ArrayList<>());
        try (Trap trap = once(deciding, () -> Trap.on(shard.primary().client(), "renameCollection"))) {
            trap.awaitHits(1);
            shard.stepUp(shard.secondaries().getFirst());
        }

        restore.await().succeeded();

        assertThat(tables).contains("cache.chunks.shop.c8");
        assertRestored();
    }

    @Test
    void aFailureBeforeAnyIsDecidedLetsTheOldCollectionsMigrateAgain() {
        spoil();
        sandbox.cluster().config().primary().admin(Document.parse("""
                {configureFailPoint: 'failCommand', mode: {times: 1},
                 data: {failCommands: ['insert'], namespace: 'config.placementHistory', errorCode: 8, appName: 'cutline'}}"""));

        assertThat(cluster.attempt(good).status()).isEqualTo(1);

        assertAgreement();
        shop.move("c7", 1, 2, 1, true);
        cluster.restore(good);
        assertRestored();
    }

    @Test
    void aRunningMigrationPutsNothingIntoTheRestoredCollection() {
        shop.insert("c6", 3, i -> "{_id: 'later%d', k: 3}".formatted(i));
        Node recipient = sandbox.cluster().shard(1).primary();
        Document hold = new Document("configureFailPoint", "migrateThreadHangAtStep3");
        long hits = recipient
                .admin(new Document(hold).append("mode", "alwaysOn"))
                .get("count", Number.class)
                .longValue();
        CompletableFuture<Void> migration = CompletableFuture.runAsync(() -> shop.move("c6", 3, 4, 1, false));
        Cli.Running restore;
        try {
            recipient.admin(new Document("waitForFailPoint", "migrateThreadHangAtStep3")
                    .append("timesEntered", hits + 1)
                    .append("maxTimeMS", Await.PATIENCE.toMillis()));
            restore = cluster.start(good);
            Await.until(
                    "the old collections to be frozen",
                    () -> cluster.config("collections").toString().contains("cutlineReplacedBy"));
            assertThat(unfinished()).isZero();
        } finally {
            recipient.admin(new Document(hold).append("mode", "off"));
        }

        restore.await().succeeded();

        assertThatThrownBy(migration::join).isNotNull();
        assertRestored();
        assertThat(collection(recipient.client(), "c6").countDocuments()).isEqualTo(DOCUMENTS / 2);
    }

    private static void zone(String name, String min, String max, String zone) {
        shop.admin("{updateZoneKeyRange: 'shop.%s', min: {k: %s}, max: {k: %s}, zone: %s}"
                .formatted(name, min, max, zone));
    }

    private static void spoil() {
        NAMES.forEach(name -> shop.update(name, "{}", "{$set: {spoiled: true}}"));
    }

    private static void assertRestored() {
        cluster.assertHolds(good);
        assertAgreement();
        assertThat(stagingOn(0)).isEmpty();
        assertThat(stagingOn(1)).isEmpty();
    }

    private static void awaitTidying() {
        Await.until(
                "the agents to finish the renames and tidy up",
                () -> unfinished() == 0
                        && stagingOn(0).isEmpty()
                        && stagingOn(1).isEmpty());
    }

    private static Trap holdDecision() {
        MongoClient config = sandbox.cluster().config().primary().client();
        return Trap.on(config, "insert", "namespace: 'config.placementHistory', appName: 'cutline'");
    }

    /** Sets a fault for the shards' renames of the collections, which would otherwise meet those of the bars. */
    private static <T> T once(Trap deciding, Supplier<T> fault) {
        try (deciding) {
            deciding.awaitHits(1);
            return fault.get();
        }
    }

    private static Document refuseRenames(Node member, String mode) {
        return member.admin(Document.parse("""
                {configureFailPoint: 'failCommand', mode: %s,
                 data: {failCommands: ['renameCollection'], errorCode: 8, appName: 'cutline'}}""".formatted(mode)));
    }

    private static void movePrimary(int shard) {
        shop.admin("{movePrimary: 'shop', to: '%s'}".formatted(shop.shard(shard)));
    }

    private static Name stagingOf(String decided) {
        BsonDocument entry = cluster.config("collections").stream()
                .filter(each -> Fields.text(each, "_id").equals(decided))
                .findAny()
                .orElseThrow();
        return Name.parse(Fields.text(entry.getDocument("cutlineRename"), "from"));
    }

    private static List<String> stagingOn(int shard) {
        MongoClient client = sandbox.cluster().shard(shard).primary().client();
        return client.getDatabase("shop").listCollectionNames().into(new ArrayList<>()).stream()
                .filter(Namespaces::isStaging)
                .toList();
    }

    private static void assertAgreement() {
        assertThat(unfinished()).isZero();
        assertThat(shop.run("{checkMetadataConsistency: 1}")
                        .getDocument("cursor")
                        .getArray("firstBatch"))
                .isEmpty();
        List<BsonDocument> entries = cluster.config("collections");
        assertThat(entries).noneMatch(entry -> entry.containsKey("allowMigrations"));
        assertThat(cluster.config("chunks"))
                .allMatch(chunk ->
                        entries.stream().anyMatch(entry -> entry.get("uuid").equals(chunk.get("uuid"))));
    }

    private static boolean secondariesHaveAll() {
        return sandbox.cluster().shards().stream()
                .map(shard -> shard.primary()
                        .admin(new Document("appendOplogNote", 1)
                                .append("data", new Document("test", 1))
                                .append(
                                        "writeConcern",
                                        new Document("w", shard.members().size()))))
                .noneMatch(reply -> reply.containsKey("writeConcernError"));
    }

    private static long unfinished() {
        return cluster.config("collections").stream()
                .filter(entry -> entry.containsKey("cutlineRename"))
                .count();
    }

    private static long coordinatedRenames() {
        return Menagerie.collection(cluster.client(), "config", "changelog")
                .countDocuments(Fields.of("what", "renameCollection.start"));
    }

    private static long count(MongoClient router, String name, ReadPreference from) {
        return collection(router, name).withReadPreference(from).countDocuments();
    }

    private static MongoCollection<BsonDocument> collection(MongoClient client, String name) {
        return Menagerie.collection(client, "shop", name);
    }
}
