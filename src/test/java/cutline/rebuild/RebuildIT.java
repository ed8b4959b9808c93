package cutline.rebuild;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.mongodb.ConnectionString;
import com.mongodb.MongoCommandException;
import com.mongodb.MongoException;
import com.mongodb.ReadConcern;
import com.mongodb.ReadPreference;
import com.mongodb.client.ClientSession;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.MongoDatabase;
import com.mongodb.client.model.Aggregates;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.IndexOptions;
import com.mongodb.client.model.Updates;
import cutline.base.ClusterTime;
import cutline.cli.ExitStatus;
import cutline.control.DirtySpans;
import cutline.kit.Lab;
import cutline.lab.judge.Judge;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Node;
import cutline.mongo.Cluster;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.bson.Document;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** One shard of three is lost with everything in flight that a rebuild must make right. */
class RebuildIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static final int ON_FIRST = 100;
    private static final int ON_SECOND = 1100;
    private static final int ON_LOST = 2100;
    private static final int ALL = 3000;
    private static final int FRESH = 300;
    private static final int READINGS = 50;
    private static final String REFUSE_COMMITS =
            "{failCommands: ['commitTransaction'], failInternalCommands: true, errorCode: 6}";
    private static final List<String> ODD = List.of("plain", "even", "capped", "series", "clustered", "collated");

    private static Disaster site;
    private static Snapshot logged;
    private static ClusterTime beforeIncrement;
    private static ClusterTime inLostSeconds;
    private static ClientSession retrying;
    private static ClientSession tornSession;

    @BeforeAll
    static void fill() {
        site = Disaster.in(LAB, ClusterSpec.sharded(3).members(1));
        List.of(
                        "shop.legs",
                        "shop.in",
                        "shop.out",
                        "shop.orphans",
                        "shop.dropped",
                        "shop.renamed",
                        "depot.parts",
                        "shop.back")
                .forEach(site::spread);
        site.collection("shop.legs").createIndex(new Document("tags", 1));
        site.move("shop.orphans", ON_LOST, site.shard(0));
        site.admin(
                "{enableSharding: 'annex', primaryShard: '%s'}", site.shard(0).name());
        site.admin("{shardCollection: 'annex.readings', key: {k: 1}, timeseries: {timeField: 'at', metaField: 'k'}}");
        site.collection("annex.readings")
                .insertMany(IntStream.range(0, READINGS)
                        .mapToObj(k -> new Document("k", k % 5).append("at", Instant.now()))
                        .toList());
        createOddCollections();
        createWhatTheLostSecondsRedefine();
        if (Disaster.VERSION.startsWith("7.")) {
            site.collection("depot.capped").drop(); // The judge could not read it at a snapshot.
        }
        site.cluster().config().primary().admin(new Document("refreshLogicalSessionCacheNow", 1));
        site.sandbox().init("--exclude", "depot.cache");
        site.sandbox().cli().json("backup");
    }

    private static void createWhatTheLostSecondsRedefine() {
        site.collection("shop.fresh")
                .insertMany(IntStream.range(0, FRESH)
                        .mapToObj(id -> new Document("_id", id))
                        .toList());
        site.cluster().client().getDatabase("depot").createCollection("keyed");
        site.admin("{shardCollection: 'depot.away', key: {k: 1}}");
        site.admin(
                "{moveChunk: 'depot.away', find: {k: 0}, to: '%s', _waitForDelete: true}",
                site.shard(1).name());
        site.collection("depot.away").createIndex(Document.parse("{k: 1, u: 1}"), new IndexOptions().unique(true));
        for (String name : List.of("coarser", "ended")) {
            site.admin(
                    "{shardCollection: 'depot.%s', key: {k: 'hashed'}, timeseries: {timeField: 'at', metaField: 'k'}}",
                    name);
        }
    }

    private static void createOddCollections() {
        MongoDatabase depot = site.cluster().client().getDatabase("depot");
        Stream.of(
                        "{createIndexes: 'plain', indexes: [{key: {u: 1}, name: 'u', unique: true},"
                                + " {key: {at: 1}, name: 'ttl', expireAfterSeconds: 86400}, {key: {t: 'text'}, name: 'words'}]}",
                        "{create: 'even', viewOn: 'plain', pipeline: [{$match: {u: {$mod: [2, 0]}}}]}",
                        "{create: 'capped', capped: true, size: 100000, max: 40}",
                        "{create: 'series', timeseries: {timeField: 'at', metaField: 'u'}, expireAfterSeconds: 86400}",
                        "{create: 'clustered', clusteredIndex: {key: {_id: 1}, unique: true}, validator: {u: {$gte: 0}}}",
                        "{create: 'collated', collation: {locale: 'fr'}, changeStreamPreAndPostImages: {enabled: true}}")
                .forEach(command -> depot.runCommand(Document.parse(command)));
        for (String name : List.of("plain", "capped", "series", "clustered", "collated", "cache", "people")) {
            depot.getCollection(name)
                    .insertMany(IntStream.range(0, 50)
                            .mapToObj(u -> new Document("_id", (u * 7) % 50)
                                    .append("u", u)
                                    .append("t", "some words")
                                    .append("at", Instant.now()))
                            .toList());
        }
    }

    @Test
    void itComesBackAndNoOtherShardLosesAWrite() {
        aShardThatIsAliveIsRefused();
        theOthersAreFreedWithNoNewMember();
        aRestoreInItsLostSecondsIsRefused();
        List<CompletableFuture<Document>> waiting = sendCommandsThatWaitForIt();
        routersGetErrorsUntilItOpensAndTheResultListsWhatIsTorn();
        waiting.forEach(CompletableFuture::join);
        itHasWhatItLoggedAndWhatTheOthersRemember();
        itsDefinitionsFollowTheLostSeconds();
        aRetryDoesNotApplyTwice();
        itTakesPartInMigrationsAndTheHistoryGoesOn();
    }

    private static void aShardThatIsAliveIsRefused() {
        for (String option : List.of("--free-only", "--no-wait")) {
            Cli.Result refused = site.rebuild("--yes", option);
            assertThat(refused.status()).isEqualTo(ExitStatus.REFUSED);
            assertThat(refused.err()).contains("is alive");
        }
    }

    private static void theOthersAreFreedWithNoNewMember() {
        beforeIncrement = ClusterTime.of(new Judge(site.cluster().client()).time());
        retrying = site.cluster().client().startSession();
        retrying.getServerSession().advanceTransactionNumber();
        incrementOnce();
        site.collection("depot.people").deleteOne(new Document("_id", 3));
        site.sandbox().cli().run("forget", "depot.people", "--id", "3", "--yes").succeeded();
        logged = new Judge(site.cluster().client()).now();
        site.sandbox().awaitRestorable(ClusterTime.of(logged.time()));

        site.stopLogging();
        fillLostSeconds();
        strandTransactionsAndMigration();
        Await.until("the advice", () -> site.cli().run("status").out().contains("--free-only"));

        site.rebuild("--free-only", "--yes").succeeded();
        for (int shard = 0; shard < 2; shard++) {
            Node primary = site.shard(shard).primary();
            assertThat(Disaster.count(primary, "transactions", "{state: 'prepared'}"))
                    .isZero();
            assertThat(Disaster.count(primary, "collection_critical_sections", "{}"))
                    .isZero();
        }
        assertThat(legsOf("committed", ON_FIRST) + legsOf("committed", ON_SECOND))
                .isEqualTo(2);
        assertThat(legsOf("undecided", ON_FIRST)).isZero();
        site.collection("depot.parts").insertOne(new Document("_id", "meanwhile").append("k", ON_SECOND));
    }

    private static void fillLostSeconds() {
        site.collection("shop.legs").insertOne(new Document("_id", "lost").append("k", ON_LOST));
        site.collection("shop.in").insertOne(new Document("_id", "moved in").append("k", ON_FIRST));
        site.move("shop.in", ON_FIRST, site.lost());
        site.collection("shop.out").insertOne(new Document("_id", "moved out").append("k", ON_LOST));
        site.move("shop.out", ON_LOST, site.shard(0));
        String moveAndDelete = "{moveChunk: 'shop.back', find: {k: %d}, to: '%s', _waitForDelete: true}";
        site.cluster()
                .admin(Document.parse(
                        moveAndDelete.formatted(ON_LOST, site.shard(1).name())));
        site.collection("shop.back").deleteOne(Filters.eq("k", ON_LOST));
        site.collection("shop.back").updateOne(Filters.eq("k", ON_LOST + 1), Updates.set("changed", true));
        site.cluster()
                .admin(Document.parse(
                        moveAndDelete.formatted(ON_LOST, site.lost().name())));
        site.admin("{mergeChunks: 'shop.back', bounds: [{k: 2000}, {k: {$maxKey: 1}}]}");
        redefine();
        site.admin(
                "{moveChunk: 'annex.system.buckets.readings', find: {meta: 1}, to: '%s'}",
                site.lost().name());
        site.collection("shop.legs").createIndex(new Document("late", 1));
        site.admin("{shardCollection: 'shop.late', key: {_id: 'hashed'}}");
        site.collection("shop.dropped").drop();
        site.admin("{renameCollection: 'shop.renamed', to: 'shop.named'}");

        transfer("ledElsewhere", ON_FIRST, ON_LOST).commitTransaction();
        tornSession = transfer("ledByIt", ON_LOST, ON_SECOND);
        tornSession.commitTransaction();
        transfer("whole", ON_FIRST, ON_SECOND).commitTransaction();
        inLostSeconds = ClusterTime.of(new Judge(site.cluster().client()).time());
    }

    private static void redefine() {
        site.admin("{shardCollection: 'shop.fresh', key: {_id: 1}}");
        for (int id : List.of(200, 100)) {
            site.admin("{split: 'shop.fresh', middle: {_id: %d}}", id);
            site.admin(
                    "{moveChunk: 'shop.fresh', find: {_id: %d}, to: '%s'}",
                    id, site.lost().name());
        }
        site.admin("{mergeChunks: 'shop.fresh', bounds: [{_id: 100}, {_id: {$maxKey: 1}}]}");
        site.admin("{shardCollection: 'depot.keyed', key: {k: 1}, unique: true}");
        site.move("depot.away", 0, site.lost());
        site.cluster()
                .client()
                .getDatabase("depot")
                .runCommand(Document.parse("{collMod: 'coarser', timeseries: {granularity: 'hours'}}"));
        site.collection("depot.ended").drop();
    }

    private static void itsDefinitionsFollowTheLostSeconds() {
        assertThat(site.collection("shop.fresh").countDocuments()).isEqualTo(FRESH);
        for (String unique : List.of("depot.keyed", "depot.away")) {
            site.collection(unique).insertOne(Document.parse("{k: 1, u: 1}"));
            assertThatThrownBy(() -> site.collection(unique).insertOne(Document.parse("{k: 1, u: 1}")))
                    .hasMessageContaining("E11000");
        }

        MongoDatabase depot = site.cluster().client().getDatabase("depot");
        assertThat(depot.listCollectionNames()).doesNotContain("ended");
        Instant midnight = Instant.parse("2026-01-01T00:00:00Z");
        depot.getCollection("coarser")
                .insertMany(IntStream.range(0, 48)
                        .mapToObj(hour -> new Document("k", 1).append("at", midnight.plus(Duration.ofHours(hour))))
                        .toList());
        // This one goes by the view on the primary shard.
        assertThat(depot.getCollection("keyed")
                        .aggregate(List.of(Aggregates.unionWith(
                                "coarser",
                                List.of(Aggregates.match(Filters.gte("at", midnight.plus(Duration.ofHours(12)))))))))
                .hasSize(1 + 36);
    }

    private static void strandTransactionsAndMigration() {
        Node dying = site.lost().primary();
        Node deaf = site.shard(1).primary();
        Disaster.failPoint(dying, "moveChunkHangAtStep5", "alwaysOn", "{}");
        Thread.startVirtualThread(() -> inVain(() -> site.move("depot.parts", ON_LOST, site.shard(1))));
        Await.until("the recipient to block writes", () -> Disaster.count(deaf, "migrationRecipients", "{}") == 1);

        Disaster.failPoint(deaf, "failCommand", "alwaysOn", REFUSE_COMMITS);
        ClientSession committed = transfer("committed", ON_LOST, ON_FIRST, ON_SECOND);
        Thread.startVirtualThread(() -> inVain(committed::commitTransaction));
        Await.until("one shard to commit", () -> legsOf("committed", ON_FIRST) == 1);

        Disaster.failPoint(dying, "hangBeforeWritingDecision", "alwaysOn", "{}");
        ClientSession undecided = transfer("undecided", ON_LOST, ON_FIRST);
        Thread.startVirtualThread(() -> inVain(undecided::commitTransaction));
        Await.until(
                "the vote", () -> Disaster.count(site.shard(0).primary(), "transactions", "{state: 'prepared'}") == 1);

        site.lose();
        Disaster.failPoint(deaf, "failCommand", "off", "{}");
    }

    /** Only the record of one: a real restore needs the shard's agent, which could log the switch in time. */
    private static void aRestoreInItsLostSecondsIsRefused() {
        try (Cluster cluster =
                Cluster.connect(new ConnectionString(site.cluster().uri()))) {
            DirtySpans spans = new DirtySpans(cluster.control());
            spans.begin("switched", inLostSeconds.next());

            Cli.Result refused = site.rebuild("--dry-run");
            assertThat(refused.status()).isEqualTo(ExitStatus.REFUSED);
            assertThat(refused.err()).contains("restore switched");
            site.rebuild("--free-only", "--dry-run").succeeded();

            spans.abandon("switched", inLostSeconds.next());
        }
    }

    private static List<CompletableFuture<Document>> sendCommandsThatWaitForIt() {
        Stream<Supplier<Document>> commands = Stream.of(
                () -> site.admin("{shardCollection: 'annex.hashed', key: {_id: 'hashed'}}"),
                () -> site.cluster()
                        .client()
                        .getDatabase("shop")
                        .runCommand(Document.parse("{collMod: 'in', validator: {k: {$gte: 0}}}")));
        List<CompletableFuture<Document>> sent = commands.map(
                        each -> CompletableFuture.supplyAsync(each, Thread::startVirtualThread))
                .toList();
        Await.until(
                "both to wait",
                () -> Disaster.count(site.shard(0).primary(), "system.sharding_ddl_coordinators", "{}") == 2);
        return sent;
    }

    private static void routersGetErrorsUntilItOpensAndTheResultListsWhatIsTorn() {
        assertThat(site.rebuild("--yes").err()).contains("must be running with empty data folders");
        site.startEmpty(site.lost().members().getFirst());
        assertThat(site.rebuild("--dry-run").succeeded().json().getList("excluded", String.class))
                .containsExactly("depot.cache");
        assertThat(site.rebuild().status()).isEqualTo(ExitStatus.WRONG_USAGE);

        MongoCollection<Document> unchecked = site.collection("shop.legs")
                .withReadConcern(ReadConcern.AVAILABLE)
                .withReadPreference(ReadPreference.nearest())
                .withTimeout(1, TimeUnit.SECONDS);
        Cli.Running rebuild = site.cli().start("rebuild", "--shard", site.lost().name(), "--yes", "--json");
        Set<Long> answers = new HashSet<>();
        while (!rebuild.result().isDone()) {
            inVain(() ->
                    answers.add(unchecked.countDocuments(Filters.and(Filters.gte("k", 2000), Filters.exists("tags")))));
        }
        assertThat(answers).isSubsetOf((long) Disaster.KEYS_A_SHARD);

        assertThat(rebuild.await().succeeded().out()).containsPattern("The lost seconds dropped [^\"]*shop.dropped");
        assertThat(rebuild.await().succeeded().json().getList("torn", Document.class))
                .map(torn -> torn.getList("documents", Document.class).stream()
                        .map(document -> document.getString("namespace") + " " + document.getString("id"))
                        .collect(Collectors.toSet()))
                .containsExactly(
                        Set.of("shop.legs ledElsewhere/100"),
                        Set.of("shop.legs ledByIt/1100"),
                        Set.of("shop.legs committed/100", "shop.legs committed/1100"));
    }

    private static void itHasWhatItLoggedAndWhatTheOthersRemember() {
        Await.until(
                "the router to reach it",
                () -> inVain(() -> site.collection("depot.plain").countDocuments()));
        Predicate<String> untouched = namespace -> namespace.equals("shop.orphans")
                || ODD.stream().anyMatch(name -> namespace.startsWith("depot.") && namespace.endsWith(name));
        Snapshot now = new Judge(site.cluster().client()).now();
        assertThat(logged.only(untouched).documents()).isGreaterThan(ALL);
        assertThat(logged.only(untouched).differencesTo(now.only(untouched))).isEmpty();

        assertThat(site.collection("shop.legs")
                        .find(Filters.exists("tags", false))
                        .map(leg -> leg.get("_id")))
                .containsExactlyInAnyOrder(
                        "ledElsewhere/100",
                        "ledByIt/1100",
                        "whole/100",
                        "whole/1100",
                        "committed/100",
                        "committed/1100");
        Map.of(
                        "shop.in",
                        ALL + 1,
                        "shop.out",
                        ALL + 1,
                        "annex.readings",
                        READINGS,
                        "shop.back",
                        ALL - 1,
                        "shop.named",
                        ALL,
                        "depot.parts",
                        ALL + 1,
                        "depot.people",
                        49,
                        "depot.cache",
                        0)
                .forEach((namespace, documents) -> assertThat(
                                site.collection(namespace).countDocuments())
                        .as(namespace)
                        .isEqualTo(documents.longValue()));
        assertThat(site.collection("shop.back").countDocuments(Filters.exists("changed")))
                .isOne();
        site.requireConsistentMetadata();

        // It has only its present, which must not pass for an earlier time.
        Document past = Document.parse("{find: 'plain', filter: {_id: 1}}")
                .append(
                        "readConcern",
                        new Document("level", "snapshot").append("atClusterTime", beforeIncrement.bson()));
        assertThatThrownBy(() -> site.cluster().client().getDatabase("depot").runCommand(past))
                .isInstanceOf(MongoCommandException.class);
    }

    private static void aRetryDoesNotApplyTwice() {
        Document once = site.collection("depot.plain").find(Filters.eq(1)).first();
        inVain(RebuildIT::incrementOnce);
        assertThat(site.collection("depot.plain").find(Filters.eq(1)).first()).isEqualTo(once);

        // Told that there is no such transaction, a driver would run it again.
        tornSession.commitTransaction();
    }

    private static void itTakesPartInMigrationsAndTheHistoryGoesOn() {
        Await.until(
                "its orphans to be deleted", () -> Disaster.count(site.lost().primary(), "rangeDeletions", "{}") == 0);
        site.collection("shop.orphans").deleteMany(Filters.eq("k", ON_LOST));
        site.move("shop.orphans", ON_LOST, site.lost());
        site.move("depot.parts", ON_LOST, site.shard(0));
        transfer("afterwards", ON_LOST, ON_FIRST).commitTransaction();
        site.collection("shop.late")
                .insertMany(IntStream.range(0, 100)
                        .mapToObj(id -> new Document("_id", id))
                        .toList());
        site.requireConsistentMetadata();
        site.requireHistoryGoesOn();

        assertThat(site.sandbox()
                        .cli()
                        .run("restore", "--yes", "--time", inLostSeconds.toString())
                        .err())
                .contains("was lost");
        site.sandbox()
                .cli()
                .json(
                        "restore",
                        "--yes",
                        "--time",
                        ClusterTime.of(logged.time()).toString());
        Predicate<String> backedUp = namespace -> !namespace.equals("depot.cache");
        assertThat(logged.only(backedUp)
                        .differencesTo(new Judge(site.cluster().client()).now().only(backedUp)))
                .isEmpty();
    }

    /** Always with the same session and number, as a driver's retry has. */
    private static void incrementOnce() {
        site.cluster()
                .client()
                .getDatabase("depot")
                .runCommand(
                        retrying,
                        Document.parse("{update: 'plain', updates: [{q: {_id: 1}, u: {$inc: {n: 1}}}]}")
                                .append("txnNumber", retrying.getServerSession().getTransactionNumber()));
    }

    /** The shard of the first key coordinates it. */
    private static ClientSession transfer(String name, int... keys) {
        ClientSession session = site.cluster().client().startSession();
        session.startTransaction();
        for (int k : keys) {
            site.collection("shop.legs").insertOne(session, new Document("_id", name + "/" + k).append("k", k));
        }
        return session;
    }

    private static long legsOf(String name, int k) {
        return site.collection("shop.legs").countDocuments(new Document("_id", name + "/" + k).append("k", k));
    }

    /** For what may fail because the shard is lost. */
    private static boolean inVain(Runnable call) {
        try {
            call.run();
            return true;
        } catch (MongoException _) {
            return false;
        }
    }
}
