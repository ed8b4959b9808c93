package cutline.search;

import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.ObjectArrays;
import com.google.common.collect.Sets;
import com.google.common.collect.Table;
import com.google.common.io.Resources;
import com.mongodb.client.ClientSession;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoCollection;
import cutline.archive.Archive;
import cutline.archive.Group;
import cutline.archive.LogState;
import cutline.archive.Withdrawal;
import cutline.base.ClusterTime;
import cutline.bson.Fields;
import cutline.chain.ChainWriter;
import cutline.diff.RandomHistory;
import cutline.diff.RandomHistory.Seen;
import cutline.kit.Lab;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Sandbox;
import cutline.mongo.Server;
import cutline.run.RunRef;
import cutline.store.ObjectStore;
import cutline.store.StoreAddress;
import cutline.store.Stores;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonNull;
import org.bson.BsonValue;
import org.bson.Document;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code changes}, {@code diff} and {@code find}, as a user runs them, against what a client saw and what a router finds. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class SearchIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static final Table<String, String, Map<BsonValue, BsonDocument>> FOUND_BEFORE_DDL = HashBasedTable.create();
    private static Sandbox sandbox;
    private static MongoClient client;
    private static RandomHistory history;
    private static ClusterTime start;
    private static ClusterTime played;
    private static ClusterTime beforeDdl;
    private static ClusterTime end;

    @BeforeAll
    static void makeHistory() {
        sandbox = LAB.sandbox(ClusterSpec.sharded(2)
                .members(1)
                .mongodArguments(
                        "--setParameter=orphanCleanupDelaySecs=0",
                        "--setParameter=minSnapshotHistoryWindowInSeconds=3600"));
        client = sandbox.cluster().client();
        run("admin {enableSharding: 'a', primaryShard: 'shard0'}");
        history = new RandomHistory(client, "a", "parcels", 100, Long.getLong("seed", 1));
        run("""
            admin {shardCollection: 'a.scans', key: {depot: 'hashed'}}
            a {insert: 'scans', documents: [{_id: 1, depot: 1}, {_id: 2, depot: 2.0}, {_id: 3, depot: 'x'}, {_id: 4}]}
            a {create: 'towns', collation: {locale: 'en', strength: 1}}
            a {insert: 'towns', documents: [{_id: 'Leith', n: 1}, {_id: 'Perth', n: 2}]}
            admin {shardCollection: 'a.moving', key: {_id: 1}}
            a {createIndexes: 'moving', indexes: [{key: {n: 1}, name: 'n'}]}
            a {insert: 'moving', documents: [{_id: 1}, {_id: 2}]}
            admin {enableSharding: 'b', primaryShard: 'shard0'}
            b {insert: 'notes', documents: [{_id: 1}, {_id: 2}]}
            b {createIndexes: 'notes', indexes: [{key: {n: 1}, name: 'n'}]}
            admin {shardCollection: 'b.stale', key: {_id: 1}}
            b {createIndexes: 'stale', indexes: [{key: {n: 1}, name: 'n'}]}
            admin {moveChunk: 'b.stale', find: {_id: 1}, to: 'shard1', _waitForDelete: true}
            admin {moveChunk: 'b.stale', find: {_id: 1}, to: 'shard0', _waitForDelete: true}
            b {dropIndexes: 'stale', index: 'n'}
            a {create: 'heat', timeseries: {timeField: 't'}}
            a {create: 'open', viewOn: 'towns', pipeline: []}
            """);
        sandbox.init();
        sandbox.cli().json("backup");
        start = history.now();
        history.play(400, 6);
        played = history.now();
        Stream.of("{depot: 2}", "{depot: {$in: [1, 'x']}}", "{depot: null}", "{depot: {$gt: 1}}")
                .forEach(filter -> FOUND_BEFORE_DDL.put("scans", filter, snapshot("scans", filter, played)));
        FOUND_BEFORE_DDL.put("towns", "{_id: 'LEITH'}", snapshot("towns", "{_id: 'LEITH'}", played));
        run("""
            a {update: 'towns', updates: [{q: {_id: 'Leith'}, u: {$set: {n: 5}}}]}
            a {update: 'towns', updates: [{q: {}, u: {$set: {seen: true}}, multi: true}]}
            a {insert: 'scans', documents: [{_id: 5, depot: 5, code: 'brief'}]}
            a {delete: 'scans', deletes: [{q: {_id: 5, depot: 5}, limit: 1}]}
            """);
        beforeDdl = history.now();
        run("""
            admin {moveChunk: 'a.moving', find: {_id: 1}, to: 'shard1'}
            a {createIndexes: 'scans', indexes: [{key: {code: 1}, name: 'code'}]}
            a {dropIndexes: 'scans', index: 'code'}
            a {drop: 'scans'}
            a {aggregate: 'towns', pipeline: [{$match: {n: 5}}, {$set: {n: 6}}, {$out: 'towns'}], cursor: {}}
            admin {renameCollection: 'a.moving', to: 'a.moved'}
            b {createIndexes: 'stale', indexes: [{key: {n: 1}, name: 'n'}]}
            admin {movePrimary: 'b', to: 'shard1'}
            """);
        end = history.now();
        sandbox.awaitRestorable(end);
    }

    @Test
    @Order(1)
    void findGivesWhatARouterFoundThen() {
        for (String filter : List.of(
                "{}",
                "{_id: {$in: [3, 4.0, 5, 'x']}}",
                "{_id: {$in: []}}",
                "{_id: {$gt: 20, $lte: 60}, 'fee.cents': 1}",
                "{$and: [{depot: {$gte: 30}}, {depot: {$lt: 45}}]}",
                "{depot: {$in: [0, 7, 21, 50, 63, 77, 99]}}",
                "{$expr: {$gt: ['$depot', '$_id']}}")) {
            ClusterTime time = history.seen().get(200).by();
            assertFinds("parcels", filter, time, snapshot("parcels", filter, time));
        }
        FOUND_BEFORE_DDL
                .cellSet()
                .forEach(found -> assertFinds(found.getRowKey(), found.getColumnKey(), played, found.getValue()));
    }

    @Test
    @Order(1)
    void findLooksAmongDeletedAndDroppedDocuments() {
        assertThat(ids(json("find", "a.scans", "--where", "{code: 'brief'}", "--time", beforeDdl.toString())))
                .isEmpty();
        assertThat(ids(json("find", "a.scans", "--where", "{depot: {$gt: 1}}", "--since", start.toString())))
                .containsExactly(2, 5);
        assertThat(ids(json("find", "a.parcels", "--where", "{}", "--limit", "3")))
                .hasSize(3);
        assertThat(cutline("find", "a.scans", "--where", "{}", "--time", "latest")
                        .status())
                .isEqualTo(4);
    }

    @Test
    @Order(1)
    void whatCannotBeAnsweredIsNamed() {
        assertFails(2, "$gtt", "find", "a.parcels", "--where", "{price: {$gtt: 1}}");
        assertFails(2, "not a filter", "find", "a.parcels", "--where", "price: 1");
        assertFails(2, "is a view", "find", "a.open", "--where", "{}");
        assertFails(3, "time series", "find", "a.heat", "--where", "{}");
        assertFails(3, "time series", "changes", "a.heat", "--since", start.toString(), "--field", "x");
        assertFails(4, "nothing named", "changes", "a.parcel", "--since", start.toString());
        Cli alone = sandbox.cli().with("CUTLINE_CLUSTER", "");
        Function<String, Cli.Result> find = filter -> alone.run(
                "find",
                "a.parcels",
                "--where",
                filter,
                "--from",
                sandbox.store().url(),
                "--endpoint",
                sandbox.store().endpoint());
        assertThat(find.apply("{price: 1}").succeeded().out()).contains("\"price\": 1");
        assertThat(find.apply("{price: {$mod: [2, 1]}}"))
                .matches(result -> result.status() == 3 && result.err().contains("$mod"));
    }

    @Test
    @Order(1)
    void diffIsTheDifferenceOfTwoSnapshots() {
        ClusterTime since = history.seen().get(100).by();
        Map<BsonValue, BsonDocument> before = snapshot("parcels", "{}", since);
        Map<BsonValue, BsonDocument> after = snapshot("parcels", "{}", played);
        List<BsonValue> differing = Sets.union(before.keySet(), after.keySet()).stream()
                .filter(id -> !RandomHistory.json(before.get(id)).equals(RandomHistory.json(after.get(id))))
                .toList();
        BsonDocument all = json("diff", "a.parcels", "--since", since.toString());
        Predicate<BsonValue> isAnother = id -> before.containsKey(id)
                && after.containsKey(id)
                && !Objects.equals(before.get(id).get("depot"), after.get(id).get("depot"))
                && isInsertedAtAnotherDepot(id, since);
        assertThat(documents(all))
                .map(each -> List.of(each.get("id"), each.get("before"), each.get("after")))
                .containsExactlyInAnyOrderElementsOf(differing.stream()
                        .flatMap(id -> {
                            BsonValue was = requireNonNullElse(before.get(id), BsonNull.VALUE);
                            BsonValue now = requireNonNullElse(after.get(id), BsonNull.VALUE);
                            return isAnother.test(id)
                                    ? Stream.of(List.of(id, was, BsonNull.VALUE), List.of(id, BsonNull.VALUE, now))
                                    : Stream.of(List.of(id, was, now));
                        })
                        .toList());
        BsonValue zero = new BsonInt32(0);
        List<BsonDocument> chosen = documents(
                json("diff", "a.parcels", "--since", since.toString(), "--where", "{price: 0}", "--field", "price"));
        assertThat(chosen)
                .isNotEmpty()
                .allMatch(each -> each.getArray("fields").size() == 1)
                .map(each -> each.get("id"))
                .containsExactlyInAnyOrderElementsOf(differing.stream()
                        .filter(id -> before.containsKey(id) && after.containsKey(id) && !isAnother.test(id))
                        .filter(id -> zero.equals(before.get(id).get("price"))
                                != zero.equals(after.get(id).get("price")))
                        .toList());
    }

    @Test
    @Order(1)
    void diffFollowsANameThroughADropAndAReplacement() {
        assertThat(json("diff", "a.scans", "--since", start.toString()).getInt32("deleted"))
                .isEqualTo(new BsonInt32(4));
        assertThat(cutline("diff", "a.towns", "--since", beforeDdl.toString())
                        .succeeded()
                        .out())
                .contains("n: 5 -> 6", "deleted   \"Perth\"", "1 updated, 0 inserted, 1 deleted");
    }

    @Test
    @Order(1)
    void changesCountsClientsWritesBetweenAnyTwoTimes() {
        Random random = new Random(1);
        List<Seen> seen = history.seen();
        for (int i = 0; i < 4; i++) {
            int first = random.nextInt(seen.size());
            List<Seen> some = seen.subList(first, random.nextInt(first, seen.size()) + 1);
            BsonDocument report = changes(some);
            // An update that changes a document's shard is logged as a delete and an insert.
            long moved = count(report, "deletes")
                    - some.stream().filter(each -> each.now() == null).count();
            assertThat(moved)
                    .isBetween(0L, some.stream().filter(changed("depot")).count());
            assertThat(count(report, "inserts") - moved)
                    .isEqualTo(some.stream().filter(each -> each.was() == null).count());
            assertThat(count(report, "inserts") + count(report, "updates") + count(report, "deletes") - moved)
                    .isEqualTo(some.size());
            assertEnds(report, some);
        }
        assertThat(cutline("changes", "a.parcels", "--since", "1 hour ago").succeeded())
                .matches(result -> result.err().contains("Taking --since 1 hour ago as the end of"))
                .matches(result -> result.out().contains("█") && result.out().contains("fee.cents"));
    }

    @Test
    @Order(1)
    void changesFindsTheWritesToAFieldAndTheDamage() {
        for (String field : List.of("price", "depot", "fee.cents")) {
            List<Seen> expected = history.seen().stream().filter(changed(field)).toList();
            BsonDocument report = changes(history.seen(), "--field", field);
            assertThat(count(report, "updates")).as(field).isEqualTo(expected.size());
            assertEnds(report, expected);
        }
        assertThat(count(json("changes", "a", "--since", start.toString(), "--field", "seen"), "updates"))
                .isEqualTo(2);
        Set<Integer> ids = new HashSet<>();
        List<Seen> damage = history.seen().stream()
                .filter(each -> isFree(each.now()) && !isFree(each.was()) && ids.add(each.id()))
                .toList();
        for (String bad : List.of("{$or: [{price: 0}, {'fee.cents': 9}]}", "{$expr: {$eq: ['$price', 0]}}")) {
            BsonDocument report = changes(history.seen(), "--bad", bad);
            assertThat(count(report, "updates")).isEqualTo(damage.size());
            assertEnds(report, damage);
        }
    }

    @Test
    @Order(1)
    void changesListsEachDdlOnceWithATimeBeforeIt() {
        BsonDocument report = json("changes", "--since", beforeDdl.toString());
        List<BsonDocument> events =
                report.getArray("events").stream().map(BsonValue::asDocument).toList();
        assertThat(events)
                .filteredOn(event -> Fields.text(event, "collection").startsWith("a."))
                .map(event -> Fields.text(event, "collection") + " " + Fields.text(event, "what"))
                .containsExactly(
                        "a.scans got the index code",
                        "a.scans lost the index code",
                        "a.scans was dropped",
                        "a.towns was replaced by a rename, $out, a reshard or a restore",
                        "a.moving was renamed to a.moved",
                        "a.moved got its name from a.moving");
        assertThat(events)
                .filteredOn(event -> Fields.text(event, "what").equals("lost the index code"))
                .allSatisfy(
                        event -> assertThat(event.getDocument("formerIndex")).containsKeys("key", "name"));
        assertThat(events)
                .as("a shard without ranges still had the one index, and movePrimary built the other again")
                .filteredOn(event -> Fields.text(event, "collection").startsWith("b."))
                .map(event -> Fields.text(event, "collection") + " " + Fields.text(event, "kind"))
                .containsExactly("b.stale index", "b.notes replaced");
        assertThat(report.getArray("collections"))
                .as("migrations, movePrimary and $out")
                .isEmpty();
        assertThat(documents(json("diff", "b.notes", "--since", beforeDdl.toString())))
                .isEmpty();
        BsonDocument drop = events.get(2);
        assertThat(ids(json("find", "a.scans", "--where", "{}", "--time", Fields.text(drop, "lastGoodTime"))))
                .hasSize(4);
        assertFails(4, "no collection", "find", "a.scans", "--where", "{}", "--time", Fields.text(drop, "time"));
    }

    @Test
    @Order(1)
    void theStatusPageHasTheChartAndNoFields() throws IOException {
        Matcher address = Pattern.compile("health at (\\S+)")
                .matcher(sandbox.agents().getFirst().log());
        assertThat(address.find()).isTrue();
        String page =
                Resources.toString(URI.create(address.group(1) + "changes.json").toURL(), StandardCharsets.UTF_8);
        BsonDocument busiest =
                BsonDocument.parse(page).getArray("collections").getFirst().asDocument();
        assertThat(Fields.text(busiest, "name")).isEqualTo("a.parcels");
        assertThat(count(busiest, "updates")).isEqualTo(count(changes(history.seen()), "updates"));
        assertThat(page).doesNotContain("price");
    }

    @Test
    @Order(5)
    void aLogThatAnOlderReleaseHasHeldIsScanned() {
        try (ObjectStore store = Stores.open(
                StoreAddress.parse(sandbox.store().url(), sandbox.store().endpoint()))) {
            Archive archive = new Archive(store);
            Group group = archive.contents().groups().getLast();
            ChainWriter<LogState, RunRef> log = archive.log(group.id()).takeOver(1_000, "older");
            LogState state = log.state();
            log.commit(
                    new LogState(
                            state.epochs(),
                            state.position(),
                            state.storedBytes(),
                            null,
                            null,
                            history.seen().get(150).by(),
                            null,
                            null,
                            null),
                    List.of(),
                    List.of());
        }
        List<Seen> older = history.seen().subList(0, 150);
        BsonDocument report = changes(older);
        assertThat(count(report, "inserts"))
                .isEqualTo(older.stream().filter(each -> each.was() == null).count());
        assertThat(count(report, "deletes"))
                .isEqualTo(older.stream().filter(each -> each.now() == null).count());
        assertThat(report.getArray("collections").getFirst().asDocument().getArray("fields"))
                .map(BsonValue::asDocument)
                .filteredOn(field -> Fields.text(field, "path").equals("fee.cents"))
                .map(field -> count(field, "updates"))
                .containsExactly(older.stream().filter(changed("fee.cents")).count());
        assertEnds(report, older);
        assertThat(count(changes(history.seen(), "--field", "price"), "updates"))
                .isEqualTo(history.seen().stream().filter(changed("price")).count());
    }

    /** A slice may end between any two writes, so several collections are tried. */
    @Test
    @Order(3)
    void writesCountUnderTheNameThatTheCollectionHadThen() {
        List<String> numbers = List.of("1", "2", "3", "4", "5", "6");
        numbers.forEach(n -> run("a {create: 'next%s'}".formatted(n)));
        ClusterTime since = history.now();
        numbers.forEach(n -> run("""
            a {insert: 'next#', documents: [{_id: 1, price: 10}]}
            admin {renameCollection: 'a.next#', to: 'a.prices#'}
            a {update: 'prices#', updates: [{q: {}, u: {$set: {price: 0}}}]}
            """.replace("#", n)));
        sandbox.awaitRestorable(history.now());

        for (String[] more : new String[][] {{}, {"--bad", "{price: 0}"}}) {
            String[] changes = {"changes", "a", "--since", since.toString()};
            assertThat(json(ObjectArrays.concat(changes, more, String.class)).getArray("collections"))
                    .map(BsonValue::asDocument)
                    .filteredOn(collection -> count(collection, "updates") > 0)
                    .map(collection -> Fields.text(collection, "name"))
                    .containsExactlyInAnyOrderElementsOf(
                            numbers.stream().map("a.prices"::concat).toList());
        }
    }

    @Test
    @Order(3)
    void aLimitCountsDocumentsAndShowsTheirLastMatch() {
        run("a {insert: 'holds', documents: [{_id: 1, held: 1}, {_id: 2, held: 1}, {_id: 3, held: 1}]}");
        ClusterTime since = history.now();
        for (int held : new int[] {0, 2, 0, 3, 0, 4}) {
            run("a {update: 'holds', updates: [{q: {_id: 3}, u: {$set: {held: %d}}}]}".formatted(held));
        }
        sandbox.awaitRestorable(history.now());

        assertThat(documents(json(
                        "find", "a.holds", "--where", "{held: {$gt: 0}}", "--since", since.toString(), "--limit", "3")))
                .map(document -> count(document, "held"))
                .containsExactly(1L, 1L, 4L);
    }

    @Test
    @Order(3)
    void documentsThatShareAnIdAreToldApartByTheirShardKeys() {
        run("""
            admin {shardCollection: 'a.rents', key: {k: 1}}
            admin {moveRange: 'a.rents', min: {k: 2}, max: {k: 3}, toShard: 'shard1'}
            a {insert: 'rents', documents: [{_id: 1, k: 1, n: 0}, {_id: 1, k: 2, n: 0}]}
            """);
        String since = history.now().toString();
        Stream.of(1, 2, 1)
                .forEach(k ->
                        run("a {update: 'rents', updates: [{q: {_id: 1, k: %d}, u: {$inc: {n: 1}}}]}".formatted(k)));
        String updated = history.now().toString();
        run("a {delete: 'rents', deletes: [{q: {_id: 1, k: 1}, limit: 1}]}");
        sandbox.awaitRestorable(history.now());

        assertThat(documents(json("diff", "a.rents", "--since", since, "--until", updated)))
                .hasSize(2)
                .allMatch(each -> count(each.getDocument("before"), "k") == count(each.getDocument("after"), "k"));
        assertThat(documents(json("find", "a.rents", "--where", "{}", "--since", since)))
                .map(document -> count(document, "k"))
                .containsExactlyInAnyOrder(1L, 2L);

        json("restore", "--only", "a.rents", "--time", "latest", "--method", "load", "--yes");
        sandbox.awaitRestorable(history.now());
        assertThat(documents(json("find", "a.rents", "--where", "{}", "--since", since)))
                .map(document -> count(document, "k"))
                .containsExactlyInAnyOrder(1L, 2L);

        run("a {update: 'rents', updates: [{q: {_id: 1, k: 2}, u: {$inc: {n: 1}}}]}");
        sandbox.awaitRestorable(history.now());
        assertThat(documents(json("find", "a.rents", "--where", "{n: 2}", "--since", since)))
                .as("one matched before the load, and the other after it")
                .map(document -> count(document, "k"))
                .containsExactlyInAnyOrder(1L, 2L);
    }

    @Test
    @Order(3)
    void aLoadDoesNotTurnOneTenantsDocumentIntoAnothers() {
        run("""
            admin {shardCollection: 'a.lets', key: {k: 1}}
            a {insert: 'lets', documents: [{_id: 1, k: 1}, {_id: 2, k: 1}]}
            """);
        ClusterTime good = history.now();
        run("""
            a {delete: 'lets', deletes: [{q: {_id: 1, k: 1}, limit: 1}]}
            a {insert: 'lets', documents: [{_id: 1, k: 2}]}
            """);
        ClusterTime taken = history.now();
        String since = taken.toString();
        sandbox.awaitRestorable(taken);
        assertThat(documents(json("diff", "a.lets", "--since", good.toString(), "--until", since)))
                .as("nor does a delete and an insert")
                .map(each -> Fields.text(each, "change"))
                .containsExactlyInAnyOrder("deleted", "inserted");
        json("restore", "--only", "a.lets", "--time", good.toString(), "--method", "load", "--yes");
        client.getDatabase("a")
                .getCollection("lets")
                .updateOne(BsonDocument.parse("{_id: 2, k: 1}"), BsonDocument.parse("{$set: {k: 3}}"));
        sandbox.awaitRestorable(history.now());

        assertThat(documents(json("find", "a.lets", "--where", "{}", "--since", since)))
                .map(document -> count(document, "_id") + " of " + count(document, "k"))
                .containsExactlyInAnyOrder("1 of 1", "1 of 2", "2 of 3");
    }

    @ParameterizedTest
    @ValueSource(strings = {"load", "rewind"})
    @Order(3)
    void acrossARestoreOnlyAnUpdateJoinsTwoShardKeys(String method) {
        run("""
            admin {shardCollection: 'a.NAME', key: {k: 1}}
            admin {moveRange: 'a.NAME', min: {k: 5}, max: {k: 6}, toShard: 'shard1'}
            a {insert: 'NAME', documents: [{_id: 1, k: 1, n: 1}, {_id: 2, k: 1, n: 1}, {_id: 3, k: 1, n: 1}]}
            """.replace("NAME", method));
        String good = history.now().toString();
        run("""
            a {delete: 'NAME', deletes: [{q: {_id: 1, k: 1}, limit: 1}]}
            a {insert: 'NAME', documents: [{_id: 1, k: 2, n: 2}, {_id: 2, k: 5, n: 2}]}
            a {delete: 'NAME', deletes: [{q: {_id: 2, k: 1}, limit: 1}]}
            """.replace("NAME", method));
        ClusterTime taken = history.now();
        sandbox.awaitRestorable(taken);
        String name = "a." + method;
        assertThat(listed(json("diff", name, "--since", good)))
                .as("2 was there twice for a moment")
                .containsExactlyInAnyOrder("1 deleted", "1 inserted", "2 deleted", "2 inserted");

        json("restore", "--only", name, "--time", good, "--method", method, "--yes");
        client.getDatabase("a")
                .getCollection(method)
                .updateOne(BsonDocument.parse("{_id: 3, k: 1}"), BsonDocument.parse("{$set: {k: 3, n: 3}}"));
        sandbox.awaitRestorable(history.now());

        assertThat(listed(json("diff", name, "--since", taken.toString())))
                .containsExactlyInAnyOrder("1 deleted", "1 inserted", "2 deleted", "2 inserted", "3 updated");
        assertThat(listed(json("diff", name, "--since", taken.toString(), "--field", "n")))
                .containsExactly("3 updated");
        assertThat(cutline("history", name, "--id", "1").succeeded().out())
                .contains("deleted")
                .doesNotContain("updated");
    }

    /** The twin of 1 is inserted, that of 2 is updated too, and that of 3 is deleted and followed by another. */
    @Test
    @Order(3)
    void anUpdateOfTheShardKeyIsPairedBesideATwin() {
        run("""
            admin {shardCollection: 'a.fees', key: {k: 1}}
            admin {moveRange: 'a.fees', min: {k: 5}, max: {k: 9}, toShard: 'shard1'}
            a {insert: 'fees', documents: [{_id: 1, k: 1}, {_id: 2, k: 1}, {_id: 2, k: 5}, {_id: 3, k: 1}, {_id: 3, k: 7}]}
            """);
        String since = history.now().toString();
        MongoCollection<Document> fees = client.getDatabase("a").getCollection("fees");
        Stream.of("{_id: 1, k: 1}", "{_id: 2, k: 1}", "{_id: 2, k: 5}", "{_id: 3, k: 1}")
                .forEach(key -> fees.updateOne(BsonDocument.parse(key), BsonDocument.parse("{$inc: {k: 1, n: 1}}")));
        run("""
            a {delete: 'fees', deletes: [{q: {_id: 3, k: 7}, limit: 1}]}
            a {insert: 'fees', documents: [{_id: 1, k: 8}, {_id: 3, k: 8}]}
            """);
        sandbox.awaitRestorable(history.now());
        BsonDocument byLog = json("diff", "a.fees", "--since", since, "--field", "n");
        json("restore", "--only", "a.fees", "--time", "latest", "--method", "load", "--yes");
        sandbox.awaitRestorable(history.now());
        BsonDocument byEnds = json("diff", "a.fees", "--since", since, "--field", "n");

        assertThat(List.of(byLog, byEnds))
                .allSatisfy(diff -> assertThat(documents(diff))
                        .hasSize(4)
                        .allMatch(each ->
                                count(each.getDocument("before"), "k") + 1 == count(each.getDocument("after"), "k")));
    }

    private static List<String> listed(BsonDocument diff) {
        return documents(diff).stream()
                .map(each -> count(each, "id") + " " + Fields.text(each, "change"))
                .toList();
    }

    @Test
    @Order(3)
    void aDocumentIsFollowedThroughANewShardKeyWhileItDoesNotMatch() {
        run("""
            admin {shardCollection: 'a.jobs', key: {k: 1}}
            a {insert: 'jobs', documents: [{_id: 1, k: 1, open: true}, {_id: 2, k: 1, open: true}]}
            """);
        ClusterTime since = history.now();
        sandbox.awaitRestorable(since);
        json("restore", "--only", "a.jobs", "--time", since.toString(), "--method", "load", "--yes");
        MongoCollection<Document> jobs = client.getDatabase("a").getCollection("jobs");
        for (int id = 1; id <= 2; id++) {
            jobs.updateOne(new Document("_id", id).append("k", 1), BsonDocument.parse("{$set: {open: false}}"));
            jobs.updateOne(new Document("_id", id).append("k", 1), BsonDocument.parse("{$set: {k: 2}}"));
        }
        jobs.updateOne(BsonDocument.parse("{_id: 1, k: 2}"), BsonDocument.parse("{$set: {open: true}}"));
        sandbox.awaitRestorable(history.now());

        assertThat(documents(json("find", "a.jobs", "--where", "{open: true}", "--since", since.toString())))
                .map(document -> count(document, "_id") + " of " + count(document, "k"))
                .containsExactly("1 of 2", "2 of 1");
    }

    /** The oplog names a field that was only moved, and an array that was written again as it was. */
    @Test
    @Order(3)
    void anUpdateThatLeavesAFieldAsItWasDoesNotCountForIt() {
        run("a {insert: 'rates', documents: [{_id: 1, n: 1, last: [1], text: '%s'}]}".formatted("x".repeat(500)));
        String since = history.now().toString();
        run("""
            a {update: 'rates', updates: [{q: {}, u: {$inc: {m: 1}, $push: {last: {$each: [1], $slice: -1}}}}]}
            a {update: 'rates', updates: [{q: {}, u: [{$unset: 'n'}, {$set: {n: 1}}]}]}
            a {update: 'rates', updates: [{q: {}, u: {$set: {n: 2, last: [2]}}}]}
            """);
        sandbox.awaitRestorable(history.now());

        assertThat(Stream.of("n", "last"))
                .map(field -> count(json("changes", "a.rates", "--since", since, "--field", field), "updates"))
                .containsExactly(1L, 1L);
    }

    @Test
    @Order(3)
    void aMatchThatLeftTheFieldAloneDoesNotHideTheDamageToIt() {
        String since = history.now().toString();
        run("""
            a {create: 'users'}
            a {insert: 'users', documents: [{_id: 1}]}
            a {update: 'users', updates: [{q: {}, u: {$set: {mail: 'a'}}}]}
            a {update: 'users', updates: [{q: {}, u: {$unset: {mail: 1}}}]}
            """);
        sandbox.awaitRestorable(history.now());

        assertThat(count(
                        json("changes", "a.users", "--since", since, "--bad", "{mail: null}", "--field", "mail"),
                        "updates"))
                .isOne();
    }

    @Test
    @Order(1)
    void aHistoryIsNotCutShortOfItsUntil() {
        String tomorrow = Instant.now().plusSeconds(86_400).toString();
        assertFails(3, "before --until", "history", "a.towns", "--id", "Perth", "--until", tomorrow);
    }

    /** A transaction holds up the drop of the sharded collection, which comes first. */
    @Test
    @Order(3)
    void aDroppedDatabasesCollectionHasItsLastWriteAtItsLastGoodTime() {
        run("""
            admin {enableSharding: 'c', primaryShard: 'shard0'}
            admin {shardCollection: 'c.held', key: {_id: 1}}
            admin {moveChunk: 'c.held', find: {_id: 1}, to: 'shard1'}
            c {insert: 'orders', documents: [{_id: 1}]}
            """);
        String since = history.now().toString();
        CompletableFuture<Void> drop;
        try (ClientSession session = client.startSession()) {
            session.startTransaction();
            client.getDatabase("c").getCollection("held").insertOne(session, new Document());
            drop = CompletableFuture.runAsync(() -> run("c {dropDatabase: 1}"), Thread::startVirtualThread);
            Await.until(
                    "the drop to reach the sharded collection",
                    () -> sandbox.cluster()
                                    .shard(0)
                                    .primary()
                                    .client()
                                    .getDatabase("config")
                                    .getCollection("system.sharding_ddl_coordinators")
                                    .countDocuments(BsonDocument.parse("{'collInfo._id': 'c.held'}"))
                            > 0);
            run("c {insert: 'orders', documents: [{_id: 2}]}");
        }
        drop.join();
        sandbox.awaitRestorable(history.now());

        BsonDocument dropped = json("changes", "c.orders", "--since", since)
                .getArray("events")
                .get(0)
                .asDocument();
        assertThat(ids(json("find", "c.orders", "--where", "{}", "--time", Fields.text(dropped, "lastGoodTime"))))
                .containsExactly(1, 2);
    }

    @Test
    @Order(4)
    void aSpanEndsAtTheNewestTimeOfWhatItNames() {
        run("a {insert: 'late', documents: [{_id: 1}]}");
        ClusterTime since = history.now();
        run("a {insert: 'late', documents: [{_id: 2}]}");
        sandbox.awaitRestorable(history.now());
        try (ObjectStore store = Stores.open(
                StoreAddress.parse(sandbox.store().url(), sandbox.store().endpoint()))) {
            new Archive(store)
                    .withdrawals()
                    .withdraw(new Withdrawal(
                            since,
                            ClusterTime.of(since.seconds() + 3600, 0),
                            "b.notes",
                            "by a test",
                            Instant.now(),
                            null));
        }

        assertThat(count(json("diff", "a.late", "--since", since.toString()), "inserted"))
                .isOne();
        assertThat(count(json("changes", "a.late", "--since", since.toString(), "--until", "latest"), "inserts"))
                .isOne();
    }

    @Test
    @Order(3)
    void theLastGoodTimeOfWhatARestoreReplacedCanBeRestored() {
        run("a {insert: 'carts', documents: [{_id: 1}]}");
        ClusterTime early = history.now();
        run("a {insert: 'carts', documents: [{_id: 2}]}");
        sandbox.awaitRestorable(history.now());
        json("restore", "--only", "a.carts", "--time", early.toString(), "--method", "load", "--yes");
        sandbox.awaitRestorable(history.now());

        BsonDocument replaced = json("changes", "a.carts", "--since", early.toString())
                .getArray("events")
                .getFirst()
                .asDocument();

        assertThat(ids(json("find", "a.carts", "--where", "{}", "--time", Fields.text(replaced, "lastGoodTime"))))
                .containsExactly(1, 2);
    }

    private static BsonDocument changes(List<Seen> span, String... options) {
        List<String> words = new ArrayList<>(List.of("changes", "a.parcels"));
        words.addAll(List.of("--since", span.getFirst().after().toString()));
        words.addAll(List.of("--until", span.getLast().by().toString()));
        words.addAll(List.of(options));
        return json(words.toArray(String[]::new));
    }

    private static void assertEnds(BsonDocument report, List<Seen> expected) {
        Map.of("first", expected.getFirst(), "last", expected.getLast())
                .forEach((name, write) -> assertThat(Sandbox.time(Document.parse(report.toJson()), name))
                        .as(name)
                        .isBetween(write.after().next(), write.by()));
    }

    private static Predicate<Seen> changed(String path) {
        return each -> each.was() != null
                && each.now() != null
                && !Objects.equals(valueAt(each.was(), path), valueAt(each.now(), path));
    }

    private static @Nullable BsonValue valueAt(BsonDocument document, String path) {
        int dot = path.indexOf('.');
        return dot < 0
                ? document.get(path)
                : document.getDocument(path.substring(0, dot)).get(path.substring(dot + 1));
    }

    private static boolean isInsertedAtAnotherDepot(BsonValue id, ClusterTime since) {
        BsonValue depot = null;
        for (Seen each : history.seen()) {
            if (each.id() != id.asInt32().getValue() || !each.by().isAfter(since)) {
                continue;
            }
            if (each.was() != null) {
                depot = each.was().get("depot");
            } else if (depot != null
                    && !depot.equals(Objects.requireNonNull(each.now()).get("depot"))) {
                return true;
            }
        }
        return false;
    }

    private static boolean isFree(@Nullable BsonDocument parcel) {
        return parcel != null && parcel.getInt32("price").getValue() == 0;
    }

    private static void assertFinds(
            String collection, String filter, ClusterTime time, Map<BsonValue, BsonDocument> expected) {
        assertThat(documents(json("find", "a." + collection, "--where", filter, "--time", time.toString())))
                .as(filter)
                .containsExactlyInAnyOrderElementsOf(expected.values());
    }

    private static Map<BsonValue, BsonDocument> snapshot(String collection, String filter, ClusterTime time) {
        BsonDocument find = Fields.of("find", collection, "filter", BsonDocument.parse(filter), "batchSize", 1000)
                .append("readConcern", Server.snapshotAt(time));
        return client
                .getDatabase("a")
                .runCommand(find, BsonDocument.class)
                .getDocument("cursor")
                .getArray("firstBatch")
                .stream()
                .map(BsonValue::asDocument)
                .collect(Collectors.toMap(document -> document.get("_id"), document -> document));
    }

    private static long count(BsonDocument json, String field) {
        return json.getNumber(field).longValue();
    }

    private static List<BsonDocument> documents(BsonDocument json) {
        return json.getArray("documents").stream().map(BsonValue::asDocument).toList();
    }

    private static List<Integer> ids(BsonDocument json) {
        return documents(json).stream()
                .map(each -> each.getInt32("_id").getValue())
                .toList();
    }

    private static void assertFails(int status, String message, String... words) {
        Cli.Result result = cutline(words);
        assertThat(result.err()).contains(message);
        assertThat(result.status()).isEqualTo(status);
    }

    private static BsonDocument json(String... words) {
        return BsonDocument.parse(
                cutline(ObjectArrays.concat(words, "--json")).succeeded().out());
    }

    private static Cli.Result cutline(String... words) {
        return sandbox.cli().run(words);
    }

    private static void run(String script) {
        script.lines().forEach(line -> {
            int space = line.indexOf(' ');
            client.getDatabase(line.substring(0, space)).runCommand(BsonDocument.parse(line.substring(space)));
        });
    }
}
