package cutline.restore;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import com.mongodb.MongoException;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.IndexOptions;
import cutline.base.ClusterTime;
import cutline.kit.Lab;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Sandbox;
import cutline.mongo.Access;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.bson.Document;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Parts of a live cluster, TTL and accounts. Each test has a database of its own. */
class PartialRestoreIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static Restoring cluster;

    @BeforeAll
    static void start() {
        Sandbox sandbox = LAB.sandbox(ClusterSpec.sharded(2)
                .members(1)
                .testCommands()
                .mongodArguments("--setParameter", "ttlMonitorSleepSecs=1"));
        sandbox.init();
        sandbox.cli().json("backup");
        cluster = new Restoring(sandbox);
    }

    @Test
    void replacesOnlyWhatIsNamedWhileClientsWrite() {
        run("admin", "{shardCollection: 'only.orders', key: {_id: 'hashed'}}");
        insert("only", "orders", 500, i -> "{_id: %d}".formatted(i));
        insert("only", "kept", 1, _ -> "{_id: 1}");
        insert("only_db", "old", 5, i -> "{_id: %d}".formatted(i));
        Snapshot good = cluster.remember();
        run("only", "{delete: 'orders', deletes: [{q: {_id: {$gt: 9}}, limit: 0}]}");
        run("only_db", "{drop: 'old'}");
        insert("only_db", "new", 1, _ -> "{}");

        Cli.Running restore = cluster.start(good, "--only", "only.orders", "--only", "only_db");
        long writes = 0;
        for (; !restore.result().isDone(); writes++) {
            insert("only", "kept", 1, _ -> "{}");
        }

        restore.await().succeeded();
        assertThat(good.only(PartialRestoreIT::isRestored)
                        .differencesTo(cluster.judge().now().only(PartialRestoreIT::isRestored)))
                .isEmpty();
        assertThat(collection("only", "kept").countDocuments()).isEqualTo(writes + 1);
    }

    @Test
    void restoresUnderAnotherNameAndNeverOverwrites() {
        run("admin", "{shardCollection: 'as.orders', key: {k: 'hashed'}}");
        insert("as", "orders", 100, i -> "{k: %d}".formatted(i));
        Snapshot good = cluster.remember();
        run("as", "{delete: 'orders', deletes: [{q: {k: {$gt: 9}}, limit: 0}]}");
        Snapshot expected = cluster.judge().now().with("as_other.before", good, "as.orders");

        cluster.restore(good, "--only", "as.orders", "--as", "as_other.before");
        Cli.Result again = cluster.attempt(good, "--only", "as.orders", "--as", "as_other.before");
        Cli.Result mistyped = cluster.attempt(good, "--only", "as.ordres");

        assertRefused(again, "as_other.before exists");
        assertRefused(mistyped, "as.ordres did not exist");
        assertThat(expected.only(name -> name.startsWith("as"))
                        .differencesTo(cluster.judge().now().only(name -> name.startsWith("as"))))
                .isEmpty();
    }

    @Test
    void restoresAShardKeyWhoseIndexHasChanged() {
        String db = "rekeyed";
        for (String name : List.of("becoming", "plain", "hidden")) {
            run(
                    "admin",
                    "{shardCollection: '%s.%s', key: {k: 1}, unique: %b}"
                            .formatted(db, name, !name.equals("becoming")));
            insert(db, name, 2, i -> "{k: %d}".formatted(name.equals("becoming") ? 0 : i));
        }
        run(db, "{collMod: 'becoming', index: {name: 'k_1', prepareUnique: true}}");
        List.of("plain", "hidden")
                .forEach(name -> collection(db, name).createIndex(BsonDocument.parse("{k: 1, n: 1}")));
        collection(db, "plain").dropIndex("k_1");
        collection(db, "plain").createIndex(BsonDocument.parse("{k: 1}"));
        run(db, "{collMod: 'hidden', index: {name: 'k_1', hidden: true}}");
        Snapshot good = cluster.remember().only(name -> name.startsWith(db));

        cluster.restore(good, "--only", db);

        assertThat(good.differencesTo(cluster.judge().now().only(name -> name.startsWith(db))))
                .isEmpty();
        assertThat(collection("config", "collections")
                        .countDocuments(Filters.and(Filters.regex("_id", db), Filters.eq("unique", true))))
                .isEqualTo(2);
    }

    @Test
    void aTimeBetweenACappedInsertAndItsEvictionIsNotOverTheCap() {
        run("admin", "{enableSharding: 'ring', primaryShard: 'shard0'}");
        run("ring", "{create: 'recent', capped: true, size: 100000, max: 3}");
        for (int id = 0; id < 4; id++) {
            run("ring", "{insert: 'recent', documents: [{_id: %d}]}".formatted(id));
        }
        cluster.remember();
        BsonDocument eviction = Menagerie.collection(
                        cluster.sandbox().cluster().shard(0).primary().client(), "local", "oplog.rs")
                .find(BsonDocument.parse("{ns: 'ring.recent', op: 'd'}"))
                .first();
        String time = ClusterTime.of(eviction.getTimestamp("ts")).previous().toString();

        cluster.sandbox().cli().json("restore", "--yes", "--only", "ring", "--time", time);

        assertThat(collection("ring", "recent").find())
                .extracting(document -> document.getInt32("_id").getValue())
                .containsExactly(1, 2, 3);
    }

    @Test
    void aCappedCollectionThatReallyWasOverItsCapLosesNothing() {
        run("over", "{create: 'lowered', capped: true, size: 100000}");
        run("over", "{create: 'grown', capped: true, size: 4096}");
        insert("over", "lowered", 5, i -> "{_id: %d}".formatted(i));
        insert("over", "grown", 5, i -> "{_id: %d}".formatted(i));
        run("over", "{collMod: 'lowered', cappedMax: 2}");
        run("over", "{update: 'grown', updates: [{q: {_id: 2}, u: {$set: {pad: '%s'}}}]}".formatted("x".repeat(5000)));
        Snapshot good = cluster.remember();

        cluster.restore(good, "--only", "over");

        assertThat(count("over", "lowered", "grown")).isEqualTo(10);
    }

    @Test
    void restoresAnIndexWhoseBoundsAreDecimals() {
        insert("decimal", "places", 1, _ -> "{at: [-400, 400]}");
        run(
                "decimal",
                "{createIndexes: 'places', indexes: [{key: {at: '2d'}, name: 'at', min: {$numberDecimal: '-500'}, max: {$numberDecimal: '500'}}]}");

        cluster.restore(cluster.remember(), "--only", "decimal");

        assertThat(collection("decimal", "places").find(BsonDocument.parse("{at: {$near: [0, 0]}}")))
                .hasSize(1);
    }

    @Test
    void restoresWithoutAValidatorThatTheServerNoLongerAccepts() {
        run("admin", "{enableSharding: 'invalid', primaryShard: 'shard0'}");
        insert("invalid", "orders", 3, _ -> "{}");
        MongoClient shard = cluster.sandbox().cluster().shard(0).primary().client();
        String allow = "{configureFailPoint: 'allowSettingMalformedCollectionValidators', mode: '%s'}";
        Menagerie.run(shard, "admin", allow.formatted("alwaysOn"));
        run("invalid", "{collMod: 'orders', validator: {code: {$regex: '(?P<x'}}}");
        Menagerie.run(shard, "admin", allow.formatted("off"));
        Snapshot good = cluster.remember();
        run("invalid", "{drop: 'orders'}");

        assertThat(cluster.restore(good, "--only", "invalid").getString("reason"))
                .contains("the validator of invalid.orders");
        assertThat(count("invalid", "orders")).isEqualTo(3);
    }

    @Test
    void restoresAUniqueIndexThatOnlyOneShardHad() {
        Rewinding db = Rewinding.in(cluster.sandbox(), "uneven");
        db.shardByK("users");
        db.move("users", 10, 20, 1, true);
        db.insert("users", 3, i -> "{k: %d}".formatted(i == 0 ? 1 : 11));
        MongoClient first = cluster.sandbox().cluster().shard(0).primary().client();
        IndexOptions unique = new IndexOptions().unique(true).name("mail");
        try {
            db.collection("users").createIndex(BsonDocument.parse("{k: 1, mail: 1}"), unique);
        } catch (MongoException duplicates) {
            // It stays on the shard that has none.
        }
        Snapshot good = cluster.remember();

        Cli.Result result = cluster.attempt(good, "--only", "uneven");
        List<Document> indexes =
                Menagerie.collection(first, "uneven", "users").listIndexes().into(new ArrayList<>());
        db.run("{dropDatabase: 1}");

        result.succeeded();
        assertThat(indexes).extracting(index -> index.getString("name")).contains("mail");
    }

    @Test
    void aTimeSeriesThatIsShardedByTimeWaitsOutOtherMigrations() {
        Rewinding db = Rewinding.in(cluster.sandbox(), "fleet");
        db.admin("{shardCollection: 'fleet.positions', key: {at: 1}, timeseries: {timeField: 'at'}}");
        db.admin("{split: 'fleet.system.buckets.positions', middle: {'control.min.at': {$date: 0}}}");
        db.admin(
                "{moveRange: 'fleet.system.buckets.positions', min: {'control.min.at': {$date: 0}}, toShard: 'shard1'}");
        db.insert("positions", 1, _ -> "{at: {$date: 86400000}}");
        Snapshot good = cluster.remember();
        Cli.Running restore;
        try (Trap busy = Trap.on(cluster.client(), "moveRange")) {
            restore = cluster.start(good, "--only", "fleet");
            busy.awaitHits(15); // More than one command's own retries.
        }

        restore.await().succeeded();

        assertThat(count("fleet", "positions")).isOne();
        assertThat(cluster.sandbox().cli().run("events").out()).doesNotContain("moveRange");
    }

    @Test
    void putsSingleDocumentsBack() {
        run("admin", "{shardCollection: 'one.orders', key: {k: 'hashed'}}");
        insert("one", "orders", 20, i -> "{_id: %d, k: %d, state: 'good'}".formatted(i, i));
        Snapshot good = cluster.remember();
        run("one", "{delete: 'orders', deletes: [{q: {_id: {$in: [1, 2]}}, limit: 0}]}");
        insert("one", "orders", 1, _ -> "{_id: 2, k: 99}");
        assertRefused(cluster.attempt(good, "--only", "one.orders", "--id", "1", "--id", "2"), "another shard key");
        assertThat(collection("one", "orders").deleteOne(Filters.eq("k", 99)).getDeletedCount())
                .isOne();
        insert("one", "orders", 1, _ -> "{_id: 2, k: 2}");
        run("one", "{update: 'orders', updates: [{q: {}, u: {$set: {state: 'lost'}}, multi: true}]}");

        cluster.restore(good, "--only", "one.orders", "--id", "1", "--id", "2", "--id", "3");

        assertThat(collection("one", "orders").find(Filters.eq("state", "good")))
                .extracting(BsonDocument::toJson)
                .containsExactlyInAnyOrder(
                        "{\"_id\": 1, \"k\": 1, \"state\": \"good\"}",
                        "{\"_id\": 2, \"k\": 2, \"state\": \"good\"}",
                        "{\"_id\": 3, \"k\": 3, \"state\": \"good\"}");
        assertThat(collection("one", "orders").countDocuments()).isEqualTo(20);
        assertThat(cluster.attempt(good, "--only", "one.orders", "--id", "77").status())
                .isEqualTo(4);
    }

    @Test
    void aDocumentThatCannotGoBackChangesNothing() {
        run("clash", "{createIndexes: 'seats', indexes: [{key: {seat: 1}, name: 'seat', unique: true}]}");
        insert("clash", "seats", 2, i -> "{_id: %d, seat: %d}".formatted(i, i));
        Snapshot good = cluster.remember();
        run("clash", "{delete: 'seats', deletes: [{q: {}, limit: 0}]}");
        insert("clash", "seats", 1, _ -> "{_id: 9, seat: 1}");

        Cli.Result result = cluster.attempt(good, "--only", "clash.seats", "--id", "0", "--id", "1");

        assertThat(result.status()).isEqualTo(1);
        assertThat(result.json().getString("reason")).contains("duplicate key", "No live data was changed");
        assertThat(collection("clash", "seats").countDocuments()).isEqualTo(1);
    }

    @Test
    void notEvenTheYearOneExpiresFromStaging() {
        Snapshot good = rememberTheYearOne("ancient", "sessions");

        Cli.Running restore;
        try (Trap rename = Trap.on(cluster.client(), "renameCollection")) {
            restore = cluster.start(good, "--only", "ancient");
            rename.awaitHits(1);
            long passes = ttlPasses();
            ttlMonitor(true);
            Await.until("a whole pass of the TTL monitor", () -> ttlPasses() > passes + 1);
            ttlMonitor(false);
        }

        restore.await().succeeded();
        assertThat(collection("ancient", "sessions").countDocuments()).isEqualTo(10);
        ttlMonitor(true);
        Await.until(
                "the documents to expire",
                () -> collection("ancient", "sessions").countDocuments() == 0);
    }

    @Test
    void keepsExpiryPausedUntilItIsResumed() {
        String now = "{$date: %d}".formatted(System.currentTimeMillis() - 60_000);
        insert("ttl", "sessions", 10, _ -> "{at: %s}".formatted(now));
        ttlMonitor(false);
        run("ttl", "{createIndexes: 'sessions', indexes: [{key: {at: 1}, name: 'at', expireAfterSeconds: 1}]}");
        Snapshot good = cluster.remember();
        ttlMonitor(true);
        Await.until(
                "the documents to expire", () -> collection("ttl", "sessions").countDocuments() == 0);

        String remarks =
                cluster.restore(good, "--only", "ttl", "--keep-ttl-paused").getString("reason");
        insert("ttl", "witness", 1, _ -> "{at: %s}".formatted(now));
        run("ttl", "{createIndexes: 'witness', indexes: [{key: {at: 1}, name: 'at', expireAfterSeconds: 1}]}");
        Await.until(
                "a pass of the TTL monitor", () -> collection("ttl", "witness").countDocuments() == 0);

        assertThat(remarks).contains("resume-ttl");
        assertThat(collection("ttl", "sessions").countDocuments()).isEqualTo(10);
        assertThat(cluster.sandbox().cli().json("resume-ttl").getList("resumed", String.class))
                .containsExactly("ttl.sessions");
        Await.until(
                "the documents to expire again",
                () -> collection("ttl", "sessions").countDocuments() == 0);
    }

    @ParameterizedTest
    @ValueSource(strings = {"load", "rewind"})
    void keepsEvenTheYearOneUntilExpiryIsResumed(String method) {
        String db = "unset_" + method;
        run("admin", "{shardCollection: '%s.sharded', key: {_id: 'hashed'}}".formatted(db));
        run(db, "{create: 'capped', capped: true, size: 100000}");
        String[] names = {"sharded", "capped", "plain"};
        Snapshot good = rememberTheYearOneAndLetItExpire(db, names);

        restoreBy(method, good, "--only", db, "--keep-ttl-paused");
        long passes = ttlPasses();
        Await.until("a whole pass of the TTL monitor", () -> ttlPasses() > passes + 1);

        assertThat(count(db, names)).isEqualTo(30);
        cluster.sandbox().cli().run("resume-ttl").succeeded();
        Await.until("the documents to expire again", () -> count(db, names) == 0);
    }

    @Test
    void aRewindOutlastsTheExpiryOfWhatItPutsBack() {
        Snapshot good = rememberTheYearOneAndLetItExpire("fleeting", "sessions");

        assertThat(restoreBy("rewind", good, "--only", "fleeting"))
                .contains("loaded 1 collection anew")
                .doesNotContain("writes were blocked");

        Await.until("the documents to expire again", () -> count("fleeting", "sessions") == 0);
    }

    @ParameterizedTest
    @ValueSource(strings = {"load", "rewind"})
    void restoresATextIndexThatHasAnExpiryTime(String method) {
        String db = "text_" + method;
        insert(db, "notes", 10, _ -> "{s: 'some words'}");
        run(db, """
                {createIndexes: 'notes', indexes: [
                  {key: {s: 'text'}, name: 's', weights: {a: 2, s: 3}, expireAfterSeconds: 60}]}""");
        Snapshot good = cluster.remember().only(name -> name.startsWith(db));
        collection(db, "notes").deleteOne(new BsonDocument());

        restoreBy(method, good, "--only", db);

        assertThat(good.differencesTo(cluster.judge().now().only(name -> name.startsWith(db))))
                .isEmpty();
    }

    @Test
    void bucketsThatHadNoViewGetNone() {
        Rewinding plant = Rewinding.in(cluster.sandbox(), "viewless");
        plant.run("{create: 'readings', timeseries: {timeField: 'at'}}");
        String dropView = "{applyOps: [{op: 'd', ns: 'viewless.system.views', o: {_id: 'viewless.readings'}}]}";
        cluster.sandbox().cluster().shard(0).primary().admin(Document.parse(dropView));
        Snapshot good = cluster.remember();

        restoreBy("load", good, "--only", "viewless");

        List<String> names =
                cluster.client().getDatabase("viewless").listCollectionNames().into(new ArrayList<>());
        cluster.client().getDatabase("viewless").drop();
        assertThat(names).doesNotContain("readings");
    }

    @Test
    void aTimeBetweenASeriesBucketsAndItsViewShowsItWhole() {
        Rewinding plant = Rewinding.in(cluster.sandbox(), "midway");
        plant.run("{create: 'other', timeseries: {timeField: 'at'}}");
        plant.run("{create: 'readings', timeseries: {timeField: 'at'}}");
        cluster.remember();
        BsonDocument viewMade = Menagerie.collection(
                        cluster.sandbox().cluster().shard(0).primary().client(), "local", "oplog.rs")
                .find(BsonDocument.parse("{ns: 'midway.system.views', 'o._id': 'midway.readings'}"))
                .first();
        String time = ClusterTime.of(viewMade.getTimestamp("ts")).previous().toString();

        cluster.sandbox().cli().json("restore", "--yes", "--only", "midway", "--method", "load", "--time", time);

        assertThat(cluster.client().getDatabase("midway").listCollectionNames()).contains("readings");
    }

    /** Leaves the TTL monitor off. */
    private static Snapshot rememberTheYearOne(String db, String... names) {
        ttlMonitor(false);
        for (String name : names) {
            insert(db, name, 10, _ -> "{at: {$date: '0001-01-01T00:00:00Z'}}");
            run(
                    db,
                    "{createIndexes: '%s', indexes: [{key: {at: 1}, name: 'at', expireAfterSeconds: 1}]}"
                            .formatted(name));
        }
        return cluster.remember();
    }

    private static Snapshot rememberTheYearOneAndLetItExpire(String db, String... names) {
        Snapshot good = rememberTheYearOne(db, names);
        ttlMonitor(true);
        Await.until("the documents to expire", () -> count(db, names) == 0);
        return good;
    }

    private static String restoreBy(String method, Snapshot to, String... options) {
        String[] restore = Rewinding.restore(to, "--method", method, "--yes");
        return cluster.sandbox()
                .cli()
                .json(ObjectArrays.concat(restore, options, String.class))
                .getString("reason");
    }

    private static long count(String db, String... names) {
        return Stream.of(names)
                .mapToLong(name -> collection(db, name).countDocuments())
                .sum();
    }

    @Test
    void restoresUsersAndRolesOnlyOnRequest() {
        cluster.sandbox().cluster().setAgentsLevel(Access.ACCOUNTS);
        insert("staff", "rota", 1, _ -> "{}");
        run("staff", "{createRole: 'reader', privileges: [], roles: ['read']}");
        run(
                "staff",
                "{createRole: 'clerk', roles: ['reader'],"
                        + " privileges: [{resource: {db: 'staff', collection: 'rota'}, actions: ['insert']}]}");
        run("staff", "{createUser: 'ada', pwd: 'first', roles: ['clerk']}");
        String accounts = accounts();
        Snapshot good = cluster.remember();
        run("staff", "{dropRole: 'reader'}");
        run("staff", "{updateUser: 'ada', pwd: 'second'}");
        run("staff", "{createRole: 'intruder', privileges: [], roles: []}");
        run("staff", "{createUser: 'eve', pwd: 'third', roles: ['intruder']}");
        String changed = accounts();
        assertThat(accounts).contains("staff.ada", "staff.reader", "storedKey").doesNotContain("staff.eve");
        assertThat(changed).contains("staff.eve", "staff.intruder").doesNotContain("staff.reader");

        cluster.restore(good, "--only", "staff");
        assertThat(accounts()).isEqualTo(changed);

        cluster.restore(good, "--only", "staff", "--users");
        assertThat(accounts()).isEqualTo(accounts);
    }

    /** As stored. {@code rolesInfo} would add the inherited roles, in an order that changes from run to run. */
    private static String accounts() {
        return Stream.of("system.users", "system.roles")
                .flatMap(table -> collection("admin", table).find().into(new ArrayList<>()).stream())
                .map(BsonDocument::toJson)
                .sorted()
                .collect(Collectors.joining("\n"));
    }

    private static void ttlMonitor(boolean enabled) {
        cluster.sandbox()
                .cluster()
                .shards()
                .forEach(shard -> Menagerie.run(
                        shard.primary().client(),
                        "admin",
                        "{setParameter: 1, ttlMonitorEnabled: %b}".formatted(enabled)));
    }

    private static long ttlPasses() {
        return cluster.sandbox().cluster().shards().stream()
                .map(shard -> Menagerie.run(shard.primary().client(), "admin", "{serverStatus: 1}"))
                .mapToLong(status -> status.getDocument("metrics")
                        .getDocument("ttl")
                        .getNumber("passes")
                        .longValue())
                .min()
                .orElseThrow();
    }

    private static boolean isRestored(String namespace) {
        return namespace.equals("only.orders") || namespace.startsWith("only_db.");
    }

    private static void assertRefused(Cli.Result result, String reason) {
        assertThat(result.status()).as(result.toString()).isEqualTo(3);
        assertThat(result.json().getString("reason")).contains(reason);
    }

    private static BsonDocument run(String db, String command) {
        return Menagerie.run(cluster.client(), db, command);
    }

    private static void insert(String db, String name, int count, IntFunction<String> document) {
        Menagerie.insert(cluster.client(), db, name, count, document);
    }

    private static MongoCollection<BsonDocument> collection(String db, String name) {
        return Menagerie.collection(cluster.client(), db, name);
    }
}
