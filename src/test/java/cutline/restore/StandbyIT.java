package cutline.restore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import com.mongodb.MongoException;
import com.mongodb.MongoNamespace;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.MongoCursor;
import cutline.kit.ExpectedFailure;
import cutline.kit.Given;
import cutline.kit.Lab;
import cutline.lab.judge.Judge;
import cutline.lab.judge.Snapshot;
import cutline.lab.load.Seeder;
import cutline.lab.load.Tollmere;
import cutline.lab.load.Traffic;
import cutline.lab.load.TrafficSpec;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Child;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Sandbox;
import cutline.mongo.Access;
import cutline.oplog.Namespaces;
import cutline.standby.StandbyStatus;
import cutline.standby.StandingBy;
import cutline.standby.protocol.StandbyPhase;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.bson.BsonTimestamp;
import org.bson.Document;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A second cluster follows the first one's store, and is promoted. Each test starts with a fresh standby. */
@Timeout(900)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class StandbyIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static final String VERSION = System.getProperty("standby.version", ClusterSpec.DEFAULT_VERSION);
    private static final int WRITES_BLOCKED = 371;
    private static final String RELOADED = "loaded anew";
    private static final Tollmere DATA = Tollmere.of(1, 500);

    private static Sandbox source;
    private static Sandbox target;
    private static StandingBy standby;
    private static boolean leftFollowing;

    @BeforeAll
    static void start() {
        List<Sandbox> both = Stream.of("", "spare-")
                .map(prefix -> LAB.sandbox(ClusterSpec.sharded(2)
                        .members(1)
                        .prefix(prefix)
                        .version(VERSION)
                        .testCommands()))
                .toList();
        source = both.getFirst();
        target = both.getLast();
        standby = new StandingBy(target);
        Seeder.seed(client(), DATA);
        new Menagerie(source.cluster()).create();
        source.init();
        source.cli().json("backup");
        assertThat(standby.attempt(source.store()).err()).contains("cutline roles --level standby");
        target.cluster().setAgentsLevel(Access.STANDBY);
    }

    @BeforeEach
    void follow() {
        if (!leftFollowing) {
            standby.empty();
            standby.follow(source.store());
            standby.awaitReady(judge().time());
        }
        leftFollowing = false;
    }

    @Test
    @Order(0)
    @ExpectedFailure("A router shows a standby's hidden copies once a write to their database has been refused")
    void aRefusedClientSeesNoCopy() {
        leftFollowing = true;
        assumeFalse(VERSION.startsWith("8.3"), "its block refuses the new database too");
        Given.that(() -> assertThatThrownBy(
                        () -> Menagerie.insert(standby.client(), Tollmere.DATABASE, Tollmere.SCANS, 1, _ -> "{}"))
                .hasMessageContaining(String.valueOf(WRITES_BLOCKED)));

        assertThat(standby.client()
                        .getDatabase(Tollmere.DATABASE)
                        .listCollectionNames()
                        .into(new ArrayList<>()))
                .isEmpty();
    }

    @Test
    @Order(1)
    void itFollowsThroughFaultsAndGoesBackToBeforeADrop() {
        Menagerie menagerie = new Menagerie(source.cluster());
        // Both get the same primary, so one is wrong. The shard and the router then take these names for unsharded.
        // From 8.3 the block refuses a new database too.
        for (String db : VERSION.startsWith("8.3") ? List.<String>of() : List.of(Menagerie.DB, "annex")) {
            target.cluster()
                    .admin(new Document("enableSharding", db)
                            .append("primaryShard", target.cluster().shard(1).name()));
            assertThatThrownBy(() -> Menagerie.insert(standby.client(), db, "hashed", 1, _ -> "{}"))
                    .isInstanceOfSatisfying(
                            MongoException.class,
                            refused -> assertThat(refused).hasMessageContaining(String.valueOf(WRITES_BLOCKED)));
            assertThat(Menagerie.collection(standby.client(), db, "hashed").countDocuments())
                    .isZero();
        }
        Snapshot good;
        try (Traffic _ = Traffic.start(client(), DATA, TrafficSpec.atRate(1, 100))) {
            menagerie.evolve();
            source.cluster()
                    .admin(Document.parse("{moveRange: 'zoo.french', min: {k: 5}, max: {k: 10}, toShard: '%s'}"
                            .formatted(source.cluster().shard(1).name())));
            target.agents().forEach(Child::kill);
            target.agents().forEach(Child::start);
            standby.awaitReady(judge().time());
            writePastTheBlock();
            good = judge().now();
            menagerie.wreck();
            client().getDatabase(Menagerie.DB).drop();
            standby.awaitReady(judge().time());
        }
        Document status = target.cli().json("status");
        assertThat(status.get("standby", Document.class))
                .containsEntry("state", "following")
                .containsKeys("time", "ready");
        assertThat(status.get("attention").toString()).doesNotContain("has no store", "no restore needs that");
        assertThat(standby.startPromotion(new BsonTimestamp(1_700_000_000, 1))
                        .await()
                        .status())
                .isEqualTo(3);
        String table = tableOf(copyWith(Menagerie.DB, "{pad: {$exists: true}}").getNamespace());

        agentOf(1).pause();
        Cli.Running promotion = standby.startPromotion(good.time());
        standby.awaitDone(target.cluster().shard(0), StandbyPhase.MOVING);
        insertPastTheBlock(0, copyWith(Menagerie.DB, "{pad: {$exists: true}}").getNamespace());
        agentOf(1).resume();
        promotion.await().succeeded();

        standby.assertHolds(good);
        assertThat(tableOf(new MongoNamespace("zoo.hashed")))
                .as("the dropped collection was not loaded")
                .isEqualTo(table);
        assertThat(standby.events()).doesNotContain(RELOADED);
        MongoCollection<BsonDocument> donor = Menagerie.collection(firstShard(), Menagerie.DB, "french");
        Await.until("the orphans are gone", () -> donor.countDocuments() == 5);
        target.cluster()
                .admin(Document.parse("{moveRange: 'zoo.french', min: {k: 5}, max: {k: 10}, toShard: '%s'}"
                        .formatted(target.cluster().shard(0).name())));
        standby.assertHolds(good);
        assertAChangeStreamCoversEveryShard();
        assertThat(standby.attempt(source.store()).err()).contains("must start empty");
    }

    @Test
    @Order(2)
    void itFollowsItsSourceThroughRestores() {
        Menagerie.insert(client(), "shop", "orders", 100, "{_id: {n: %1$d}, u: %1$d}"::formatted);
        Menagerie.run(client(), "shop", "{createIndexes: 'orders', indexes: [{key: {u: 1}, name: 'u', unique: true}]}");
        Snapshot good = new Restoring(source).remember();
        for (String method : List.of("rewind", "load", "files")) {
            Menagerie.run(
                    client(),
                    "shop",
                    "{update: 'orders', updates: [{q: {u: {$lt: 5}}, u: {$inc: {u: 1000}}, multi: true}]}");
            new Restoring(source, method).restore(good, "--only", "shop");
        }
        Menagerie.insert(client(), "shop", "orders", 1, _ -> "{u: -1}");
        Snapshot last = judge().now();
        standby.awaitReady(last.time());
        // As a cluster that fails back has them.
        for (String zone : List.of("south", "retired")) {
            target.cluster()
                    .admin(new Document(
                                    "addShardToZone", target.cluster().shard(0).name())
                            .append("zone", zone));
        }

        assertThat(target.cli().json("promote", "--latest", "--yes")).containsEntry("state", "done");

        standby.assertHolds(last);
        assertThat(zonesOf(standby.client())).isEqualTo(zonesOf(client())).isNotEmpty();
        assertThat(standby.events()).doesNotContain(RELOADED);
    }

    @Test
    @Order(3)
    void aWriteToANamedCollectionDeniesThePromotionSuccess() {
        Menagerie.insert(client(), "till", "sales", 1, _ -> "{}");
        source.cluster()
                .admin(new Document("movePrimary", "till")
                        .append("to", source.cluster().shard(1).name()));
        BsonTimestamp time = judge().time();
        standby.awaitReady(time);
        agentOf(1).pause();
        Cli.Running promotion = standby.startPromotion(time);
        standby.awaitDone(target.cluster().shard(0), StandbyPhase.MOVING);
        agentOf(0).pause();
        agentOf(1).resume();
        standby.awaitDone(target.cluster().shard(1), StandbyPhase.NAMING);

        insertPastTheBlock(1, new MongoNamespace("till.sales"));
        agentOf(0).resume();

        assertThat(promotion.await().status()).isEqualTo(1);
        assertThat(promotion.await().err()).contains("till.sales was changed during the promotion");
        assertThatThrownBy(() -> Menagerie.insert(standby.client(), "till", "sales", 1, _ -> "{}"))
                .hasMessageContaining(String.valueOf(WRITES_BLOCKED));
        assertThat(target.cli().run("status").out()).contains("The promotion failed, and writes stay blocked");
        assertAbandonLeavesNothing();
    }

    @Test
    @Order(4)
    void anAbandonedPromotionLeavesNoPartThatTheRoutersCannotSee() {
        Menagerie.insert(client(), "first", "notes", 1, _ -> "{}");
        Cli.Running promotion = promoteUntilRoutingIsRefused(judge().time());

        assertAbandonLeavesNothing();

        refuseNewDatabases("off");
        assertThat(promotion.await().status()).isEqualTo(1);
    }

    @Test
    @Order(5)
    void aCommandThatIsRefusedAfterTheNamingIsSentAgain() {
        Menagerie.insert(client(), "second", "notes", 1, _ -> "{}");
        Snapshot expected = judge().now();
        Cli.Running promotion = promoteUntilRoutingIsRefused(expected.time());

        refuseNewDatabases("off");

        promotion.await().succeeded();
        standby.assertHolds(expected);
    }

    @Test
    @Order(9)
    void itHeedsErasuresAndExclusionsAndStartsItsOwnBackups() {
        Menagerie.insert(client(), "crm", "people", 3, "{_id: %d, person: true}"::formatted);
        Menagerie.insert(client(), "crm", "leads", 3, "{_id: %d, lead: true}"::formatted);
        Menagerie.insert(client(), "crm", "cache", 3, "{_id: %d}"::formatted);
        source.cli().json("init", "--exclude", "crm.cache");
        source.cli().json("backup", "--full");
        Snapshot before = new Restoring(source).remember();
        Stream.of("people", "leads")
                .forEach(name -> Menagerie.collection(client(), "crm", name).deleteOne(BsonDocument.parse("{_id: 1}")));
        Snapshot expected = judge().now().only(name -> !name.equals("crm.cache"));
        Menagerie.insert(client(), "crm", "leads", 1, _ -> "{_id: 1, lead: true}");
        Menagerie.collection(client(), "crm", "leads").drop();
        standby.awaitReady(judge().time());
        Stream.of("crm.people", "crm.leads").forEach(name -> source.cli().json("forget", name, "--id", "1", "--yes"));
        MongoCollection<BsonDocument> kept = copyWith("crm", "{lead: true}");
        Await.until("the erased document leaves the dropped collection's copy", () -> kept.countDocuments() == 2);
        assertThat(target.cli().json("standby", "pause")).containsEntry("state", "paused");

        standby.promote(
                before,
                "--cluster",
                target.cluster().uri(),
                "--store",
                target.store().url(),
                "--endpoint",
                target.store().endpoint());

        standby.assertHolds(expected);
        Await.until("its own first backup", () -> standby.events().contains("backup is done"));
        assertThat(Menagerie.collection(standby.client(), "admin", "cutline.state")
                        .countDocuments(BsonDocument.parse("{_id: /^origins/, 'value.origins.name': 'crm.people'}")))
                .as("what leads a later erasure into the source's store")
                .isOne();
    }

    /** The source must have a database that the standby has never had. */
    private static Cli.Running promoteUntilRoutingIsRefused(BsonTimestamp time) {
        standby.awaitReady(time);
        refuseNewDatabases("alwaysOn");
        Cli.Running promotion = standby.startPromotion(time);
        StandbyStatus refused = standby.await(
                "a refusal",
                status -> status.state().phase() == StandbyPhase.FAILED
                        || String.valueOf(status.leaderTrouble()).contains("refused enableSharding"));
        assertThat(refused.state().phase()).isEqualTo(StandbyPhase.ROUTING);
        return promotion;
    }

    /** With the code of a {@code movePrimary} that an election has aborted. */
    private static void refuseNewDatabases(String mode) {
        target.cluster()
                .routers()
                .forEach(router -> router.admin(Document.parse(
                        "{configureFailPoint: 'failCommand', mode: '%s', data: {failCommands: ['enableSharding'], errorCode: 7120202}}"
                                .formatted(mode))));
    }

    private static void assertAbandonLeavesNothing() {
        target.cli().json("standby", "abandon", "--yes");
        target.cluster()
                .shards()
                .forEach(shard ->
                        assertThat(shard.primary().client().listDatabaseNames()).noneMatch(Namespaces::isUserDatabase));
        List<BsonDocument> listed = Menagerie.collection(standby.client(), "config", "collections")
                .find()
                .into(new ArrayList<>());
        assertThat(listed).allMatch(entry -> entry.getString("_id").getValue().startsWith("config."));
        assertThat(Menagerie.collection(standby.client(), "config", "chunks").find())
                .allMatch(chunk ->
                        listed.stream().anyMatch(entry -> entry.get("uuid").equals(chunk.get("uuid"))));
    }

    private static void assertAChangeStreamCoversEveryShard() {
        try (MongoCursor<?> changes = Menagerie.collection(standby.client(), Menagerie.DB, "hashed")
                .watch()
                .cursor()) {
            Menagerie.insert(standby.client(), Menagerie.DB, "hashed", 40, "{_id: 'new%d'}"::formatted);
            for (int seen = 0; seen < 40; seen++) {
                Await.until("insert " + seen + " in the stream", () -> changes.tryNext() != null);
            }
        }
        assertThat(Menagerie.collection(standby.client(), "config", "placementHistory")
                        .countDocuments(BsonDocument.parse("{nss: 'zoo.hashed', shards: {$size: 2}}")))
                .isPositive();
    }

    /** In the order of the shards' names. */
    private static List<Set<String>> zonesOf(MongoClient cluster) {
        return cluster.getDatabase("config")
                .getCollection("shards")
                .find()
                .sort(new Document("_id", 1))
                .map(shard -> Set.copyOf(shard.getList("tags", String.class, List.of())))
                .into(new ArrayList<>());
    }

    private static Child agentOf(int shard) {
        return target.agent(target.cluster().shard(shard).primary());
    }

    private static void insertPastTheBlock(int shard, MongoNamespace name) {
        try (MongoClient privileged =
                MongoClients.create(target.cluster().shard(shard).primary().uri())) {
            Menagerie.insert(
                    privileged, name.getDatabaseName(), name.getCollectionName(), 20, "{_id: 'late%d'}"::formatted);
        }
    }

    private static void writePastTheBlock() {
        MongoCollection<BsonDocument> copy = copyWith(Menagerie.DB, "{pad: {$exists: true}}");
        try (MongoClient privileged =
                MongoClients.create(target.cluster().shard(0).primary().uri())) {
            MongoCollection<BsonDocument> hidden = Menagerie.collection(
                    privileged, Menagerie.DB, copy.getNamespace().getCollectionName());
            hidden.insertOne(BsonDocument.parse("{_id: 'stray'}"));
            hidden.updateMany(BsonDocument.parse("{n: {$lt: 50}}"), BsonDocument.parse("{$set: {stray: true}}"));
            assertThat(hidden.deleteMany(BsonDocument.parse("{n: {$gt: 11950}}"))
                            .getDeletedCount())
                    .isPositive();
        }
    }

    /** The first copy on the standby's shards that has such a document. */
    private static MongoCollection<BsonDocument> copyWith(String db, String filter) {
        return target.cluster().shards().stream()
                .map(shard -> shard.primary().client())
                .flatMap(shard -> shard.getDatabase(db).listCollectionNames().into(new ArrayList<>()).stream()
                        .map(name -> Menagerie.collection(shard, db, name)))
                .filter(copy -> copy.countDocuments(BsonDocument.parse(filter)) > 0)
                .findFirst()
                .orElseThrow();
    }

    /** A rename keeps a collection's table, and a load makes another. */
    private static String tableOf(MongoNamespace name) {
        return Menagerie.run(
                        firstShard(), name.getDatabaseName(), "{collStats: '%s'}".formatted(name.getCollectionName()))
                .getDocument("wiredTiger")
                .getString("uri")
                .getValue();
    }

    private static MongoClient firstShard() {
        return target.cluster().shard(0).primary().client();
    }

    private static MongoClient client() {
        return source.cluster().client();
    }

    private static Judge judge() {
        return new Judge(client());
    }
}
