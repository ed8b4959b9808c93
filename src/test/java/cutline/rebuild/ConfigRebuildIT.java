package cutline.rebuild;

import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.ConnectionString;
import com.mongodb.MongoException;
import com.mongodb.client.ClientSession;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import com.mongodb.client.model.Filters;
import cutline.base.ClusterTime;
import cutline.cli.ExitStatus;
import cutline.kit.ConfigLoss;
import cutline.kit.Lab;
import cutline.lab.judge.Judge;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Checkout;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Node;
import cutline.mongo.Access;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.bson.BsonDocument;
import org.bson.Document;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The config group is lost, with logins, after it has done everything that a rebuild must make right. */
class ConfigRebuildIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static final int ON_FIRST = 100;
    private static final int ON_SECOND = 1100;
    private static final String COMMITTED = "hangBeforePostMigrationCommitRefresh";

    private static Disaster site;
    private static ConfigLoss loss;
    private static Snapshot logged;
    private static Snapshot last;
    private static Document settings;
    private static ClusterTime inLostSeconds;

    @BeforeAll
    static void fill() {
        site = Disaster.in(LAB, ClusterSpec.sharded(2).members(1).routers(2));
        loss = new ConfigLoss(
                site.sandbox(),
                Checkout.mongoProgram(Disaster.VERSION, "mongod").toString());
        List.of("shop.moved", "shop.dropped", "shop.renamed", "depot.parts").forEach(site::spread);
        site.admin("{addShardToZone: '%s', zone: 'low'}", site.shard(0).name());
        site.admin("{updateZoneKeyRange: 'shop.renamed', min: {k: 0}, max: {k: 500}, zone: 'low'}");
        List.of("depot.people", "depot.cache", "gone.plain").forEach(ConfigRebuildIT::insertSome);
        site.cluster().config().primary().admin(new Document("refreshLogicalSessionCacheNow", 1));
        site.sandbox().init("--exclude", "depot.cache", "--retain", "30d", "--keep-daily", "60d");
        site.sandbox().cli().json("backup", "--label", "held", "--keep", "1y");
        site.collection("depot.people").deleteOne(new Document("_id", 3));
        site.sandbox().cli().run("forget", "depot.people", "--id", "3", "--yes").succeeded();
        settings = site.sandbox().cli().json("status").get("settings", Document.class);

        site.awaitSigningKeys();
        logged = new Judge(site.cluster().client()).now();
        site.sandbox().awaitRestorable(ClusterTime.of(logged.time()));
    }

    @Test
    void itComesBackAndNoShardLosesAWrite() {
        Path dir = LAB.newFolder();
        Cli.Result alive = loss.rebuild(dir, "--yes").await();
        assertThat(alive.status()).isEqualTo(ExitStatus.REFUSED);
        assertThat(alive.err()).contains("the config group is alive");

        loss.stopLogging();
        fillLostSeconds();
        loseInAMigration();
        loss.startFrom(rebuildAfterAKill(dir));

        itPlacesEveryDocument();
        aRouterThatRestartsTakesTheTimesOfOneThatDidNot();
        itTakesCommandsAndTheHistoryGoesOn();
    }

    private static void fillLostSeconds() {
        site.move("shop.moved", ON_FIRST, site.shard(1));
        site.collection("shop.moved").insertOne(new Document("_id", "after the move").append("k", ON_FIRST));
        site.admin("{split: 'shop.moved', middle: {k: 1200}}");
        site.admin("{shardCollection: 'shop.late', key: {_id: 'hashed'}}");
        site.admin(
                "{shardCollection: 'shop.series', key: {m: 'hashed'}, timeseries: {timeField: 'at', metaField: 'm'}}");
        List.of("shop.late", "shop.series", "fresh.plain").forEach(ConfigRebuildIT::insertSome);
        site.collection("shop.dropped").drop();
        site.admin("{renameCollection: 'shop.renamed', to: 'shop.named'}");
        site.cluster().client().getDatabase("gone").drop();
        last = new Judge(site.cluster().client()).now();
        inLostSeconds = ClusterTime.of(last.time());
    }

    /** The donor has not seen it commit. A client then makes a collection, which has to wait. */
    private static void loseInAMigration() {
        Node donor = site.shard(1).primary();
        int before = donor.admin(new Document("configureFailPoint", COMMITTED).append("mode", "alwaysOn"))
                .get("count", Number.class)
                .intValue();
        inBackground(() -> site.move("depot.parts", ON_SECOND, site.shard(0)));
        donor.admin(new Document("waitForFailPoint", COMMITTED)
                .append("timesEntered", before + 1)
                .append("maxTimeMS", Await.PATIENCE.toMillis()));
        // A loss just before this is refused, as RoutingMendTest shows.
        String gained = "{'_id.k': 1000, shard: '%s'}".formatted(site.shard(0).name());
        Await.until(
                "the recipient to store its routing",
                () -> Disaster.count(site.shard(0).primary(), "cache.chunks.depot.parts", gained) == 1);
        loss.lose();
        Disaster.failPoint(donor, COMMITTED, "off", "{}");
        inBackground(() -> site.collection("shop.meanwhile").insertOne(new Document()));
    }

    private static Document rebuildAfterAKill(Path dir) {
        Cli.Running killed = loss.rebuild(dir, "--yes");
        Await.until(
                "the plan", () -> killed.result().isDone() || killed.errSoFar().contains("lost for good"));
        Await.until("its build", () -> killed.result().isDone() || Files.exists(dir.resolve("cutline.scratch")));
        killed.process().destroyForcibly();
        assertThat(killed.await().err()).contains("lost for good");

        assertThat(loss.rebuild(dir).await().status()).isEqualTo(ExitStatus.WRONG_USAGE);
        Document result = loss.rebuild(dir, "--yes").await().succeeded().json();
        assertThat(result.getBoolean("needsRestarts")).isFalse();
        assertThat(result.getList("changes", String.class))
                .contains(
                        "shop.dropped was dropped.",
                        "shop.late was sharded.",
                        "shop.moved had ranges moved, split or merged.",
                        "shop.renamed was renamed to shop.named.",
                        "The database gone was dropped.");
        return result;
    }

    private static void itPlacesEveryDocument() {
        Await.until(
                "the migration to end",
                () -> Disaster.count(site.shard(0).primary(), "migrationRecipients", "{}") == 0);
        // Only one that has restarted shows what the config group says.
        site.cluster().routers().getFirst().restart();
        Snapshot now = new Judge(site.cluster().routers().getFirst().client()).now();
        assertThat(last.differencesTo(now.only(namespace -> !namespace.equals("shop.meanwhile"))))
                .isEmpty();
        assertThat(site.collection("config.tags").distinct("ns", String.class)).containsExactly("shop.named");
        site.requireConsistentMetadata();
    }

    private static void aRouterThatRestartsTakesTheTimesOfOneThatDidNot() {
        List<Long> keys = site.cluster().routers().stream()
                .map(router -> {
                    String uri = site.cluster().uri(Access.BACKUP).replaceFirst("@[^/]*", "@" + router.address());
                    try (MongoClient client = MongoClients.create(new ConnectionString(uri));
                            ClientSession session = client.startSession()) {
                        client.getDatabase("shop").getCollection("late").countDocuments(session);
                        BsonDocument signature = session.getClusterTime().getDocument("signature");
                        return signature.getInt64("keyId").getValue();
                    }
                })
                .distinct()
                .toList();
        assertThat(keys).hasSize(1).doesNotContain(0L);
    }

    private static void itTakesCommandsAndTheHistoryGoesOn() {
        site.move("shop.moved", ON_SECOND, site.shard(0));
        site.move("shop.named", 600, site.shard(1));
        site.admin("{shardCollection: 'fresh.next', key: {_id: 'hashed'}}");
        insertSome("gone.again");
        site.requireConsistentMetadata();

        Cli cli = site.sandbox().cli();
        Await.until("a backup", () -> cli.run("backup").status() == ExitStatus.DONE);
        assertThat(cli.run("status").out()).contains("A rebuild of the config group leaves one");
        assertThat(cli.json("status").get("settings", Document.class)).isEqualTo(settings);
        assertThat(cli.json("list").getList("backups", Document.class))
                .allMatch(backup -> backup.get("bytesRead", Number.class).longValue() < 100_000
                        || "held".equals(backup.getString("label")));
        cli.run("verify").succeeded();
        assertThat(cli.run("restore", "--yes", "--time", inLostSeconds.toString())
                        .status())
                .isEqualTo(ExitStatus.REFUSED);

        cli.json("restore", "--yes", "--backup", "held");
        assertThat(site.collection("depot.people").countDocuments(Filters.eq(3)))
                .isZero();
        assertThat(logged.differencesTo(new Judge(site.cluster().client()).now()))
                .isEmpty();
    }

    private static void insertSome(String namespace) {
        site.collection(namespace)
                .insertMany(IntStream.range(0, 50)
                        .mapToObj(id -> new Document("_id", id).append("m", id).append("at", Instant.now()))
                        .toList());
    }

    private static void inBackground(Runnable call) {
        Thread.startVirtualThread(() -> {
            try {
                call.run();
            } catch (MongoException _) {
                // The config group is lost.
            }
        });
    }
}
