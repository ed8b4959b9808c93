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

/** The undo command on two shards, with the server as the judge. {@code -Dundo.mongodb} names another version. */
final class UndoIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static final int HISTORIES = 400;
    private static final String ZERO_PRICE = "{price: 0}";

    private static Sandbox sandbox;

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

    /** The documents change shards by their key and by migrations, both during the span and after it. */
    @Test
    void randomHistoriesEndAsTheModelSays() {
        Undoing orders = new Undoing(sandbox, "histories").sharded();
        List<RandomHistory> histories =
                IntStream.range(0, HISTORIES).mapToObj(RandomHistory::draw).toList();
        play(orders, histories, 0);
        ClusterTime since = orders.now();
        play(orders, histories, 1);
        orders.move(1, 0);
        play(orders, histories, 2);
        orders.move(0, 1);
        play(orders, histories, 3);
        ClusterTime until = orders.now();
        play(orders, histories, 4);
        orders.move(1, 1);
        play(orders, histories, 5);
        orders.move(0, 0);
        play(orders, histories, 6);
        List<String> found = orders.contents();

        Document whole = orders.undo(since, until);
        assertAsModel(orders, histories, new UndoModel(false, List.of(), false), whole);

        orders.reverse(whole);
        assertThat(orders.contents()).isEqualTo(found);

        UndoModel model = new UndoModel(true, List.of(), true);
        String[] options = {"--bad", ZERO_PRICE, "--counter", "count"};
        assertAsModel(orders, histories, model, orders.undo(since, until, options));
        List<String> undone = orders.contents();
        assertThat(orders.undo(since, until, options).getInteger("undone")).isZero();
        assertThat(orders.contents()).isEqualTo(undone);
    }

    /** Each reshard takes every document to the other shard. The reversal must know the undo's writes under another UUID. */
    @Test
    void randomHistoriesAreFollowedThroughReshards() {
        Undoing orders = new Undoing(sandbox, "resharded").sharded();
        List<RandomHistory> histories =
                IntStream.range(0, HISTORIES / 4).mapToObj(RandomHistory::draw).toList();
        play(orders, histories, 0);
        ClusterTime since = orders.now();
        play(orders, histories, 1);
        reshard(orders, "{k: 1, _id: 1}", "{k: 1, _id: {$minKey: 1}}", 1);
        play(orders, histories, 2);
        play(orders, histories, 3);
        ClusterTime until = orders.now();
        IntStream.rangeClosed(4, 6).forEach(step -> play(orders, histories, step));
        List<String> found = orders.contents();

        Document whole = orders.undo(since, until);
        assertAsModel(orders, histories, new UndoModel(false, List.of(), false), whole);

        reshard(orders, "{k: 1}", "{k: 1}", 0);
        sandbox.awaitRestorable(orders.now());
        assertThat(orders.undo(since, until).getInteger("undone")).isZero();
        orders.reverse(whole);
        assertThat(orders.contents()).isEqualTo(found);
    }

    /** The keys below {@code middle} go to {@code lowShard}, and the others to the other shard. */
    private static void reshard(Undoing orders, String key, String middle, int lowShard) {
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

    @Test
    void thePlanChangesNothingAndForeseesTheResult() {
        Undoing orders = new Undoing(sandbox, "plain");
        orders.insert(4, "{_id: %d, price: 10, note: 'a'}"::formatted);
        ClusterTime since = orders.now();
        orders.update("{_id: 0}", "{$set: {price: 12}}");
        orders.update("{}", "{$set: {price: 0, note: 'b'}}");
        orders.update("{_id: 3}", "{$set: {note: 'other'}}");
        ClusterTime until = orders.now();
        orders.update("{_id: 1}", "{$set: {price: 7}}");
        sandbox.awaitRestorable(orders.now());
        List<String> damaged = orders.contents();

        Cli.Result asked = sandbox.cli().run(orders.command(since, until, "--field", "price"));
        assertThat(asked.status()).isEqualTo(2);
        assertThat(asked.err())
                .contains("3 documents undone", "1 conflict", "price: 0 -> 10", "In 1 document the span changed");
        String[] options = {"--bad", ZERO_PRICE, "--field", "price", "--where", "{note: /^b/}"};
        Document plan = sandbox.cli().json(orders.command(since, until, ObjectArrays.concat(options, "--dry-run")));
        assertThat(plan).containsEntry("undone", 2).containsEntry("conflicts", 1);
        assertThat(orders.contents()).isEqualTo(damaged);

        Document result = orders.undo(since, until, options);
        assertThat(result)
                .containsEntry("state", "done")
                .containsEntry("undone", 2)
                .containsEntry("conflicts", 1);
        assertThat(sandbox.cli().json("wait", result.getString("id"))).isEqualTo(result);
        orders.assertHolds(
                "{_id: 0, price: 12, note: 'b'}",
                "{_id: 1, price: 7, note: 'b'}",
                "{_id: 2, price: 10, note: 'b'}",
                "{_id: 3, price: 0, note: 'other'}");
        assertThat(orders.listed(result, "conflicts"))
                .containsExactly(Document.parse("{_id: 1, fields: ['price'], reason: 'written since'}"));
    }

    @Test
    void whatTheServerWouldRefuseOrExpireIsListed() {
        Undoing seats = new Undoing(sandbox, "seats")
                .run("{create: '%s', validator: {$expr: {$lte: ['$paid', '$price']}}}")
                .run("{createIndexes: '%s', indexes: [{key: {k: 1, seat: 1}, name: 'seat', unique: true},"
                        + " {key: {ends: 1}, name: 'ttl', expireAfterSeconds: 2000000000}]}")
                .sharded();
        String recent = "{$date: '" + Instant.now() + "'}";
        seats.insert(10, i -> "{_id: %d, k: 1, seat: %d, price: 10, paid: 0, ends: %s}".formatted(i, i, recent));
        ClusterTime since = seats.now();
        // A ring of three; a chain that runs against the order of the ids; and one seat given up.
        for (int[] move : new int[][] {{0, 99}, {1, 0}, {2, 1}, {0, 2}, {3, 30}, {4, 3}, {5, 4}, {6, 60}}) {
            seats.update("{_id: %d}".formatted(move[0]), "{$set: {seat: %d}}".formatted(move[1]));
        }
        seats.update("{_id: 7}", "{$set: {price: 100}}");
        seats.update("{_id: 8}", "{$set: {ends: {$date: '2200-01-01T00:00:00Z'}}}");
        ClusterTime until = seats.now();
        seats.update("{_id: 9}", "{$set: {seat: 6}}");
        seats.update("{_id: 7}", "{$set: {paid: 50}}");
        seats.update("{_id: {$ne: 8}}", "{$unset: {ends: 1}}");
        seats.run("{collMod: '%s', index: {name: 'ttl', expireAfterSeconds: 0}}");

        Document result = seats.undo(since, until);

        assertThat(result).containsEntry("undone", 6).containsEntry("conflicts", 3);
        assertThat(seats.contents())
                .map(json -> Document.parse(json).getInteger("seat"))
                .containsExactly(0, 1, 2, 3, 4, 5, 60, 7, 8, 6);
        assertThat(seats.listed(result, "conflicts"))
                .extracting(conflict -> conflict.get("_id"), conflict -> conflict.get("reason"))
                .containsExactlyInAnyOrder(
                        tuple(6, "another document now holds its unique value"),
                        tuple(7, "the validator refuses the result"),
                        tuple(8, "as it was, a TTL index would delete it now"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"sparse: true", "partialFilterExpression: {seat: {$gte: 100}}"})
    void anIndexThatLeavesDocumentsOutTiesNoneOfThemToAConflict(String option) {
        Undoing seats = new Undoing(sandbox, "left" + option.length())
                .run("{createIndexes: '%s', indexes: [{key: {phone: 1}, name: 'phone', unique: true, " + option + "},"
                        + " {key: {seat: 1}, name: 'seat', unique: true}]}");
        seats.insert(7, "{_id: %d, seat: %<d}"::formatted);
        ClusterTime since = seats.now();
        seats.update("{_id: 0}", "{$set: {seat: 100}}");
        for (int id = 1; id < 7; id += 2) {
            for (int[] move : new int[][] {{id, -1}, {id + 1, id}, {id, id + 1}}) {
                seats.update("{_id: %d}".formatted(move[0]), "{$set: {seat: %d}}".formatted(move[1]));
            }
        }
        ClusterTime until = seats.now();
        seats.insert("{_id: 99, seat: 0}");

        assertThat(seats.undo(since, until)).containsEntry("undone", 6).containsEntry("conflicts", 1);
    }

    @Test
    void aPartialExpiryIsJudgedUnderItsCollation() {
        Undoing orders = new Undoing(sandbox, "drafts")
                .run("{createIndexes: '%s', indexes: [{key: {at: 1}, name: 'ttl', expireAfterSeconds: 2000000000,"
                        + " partialFilterExpression: {state: 'draft'}, collation: {locale: 'en', strength: 2}}]}");
        String at = "{$date: '" + Instant.now() + "'}";
        orders.insert(2, i -> "{_id: %d, state: '%s', at: %s}".formatted(i, i == 0 ? "Draft" : "Paid", at));
        ClusterTime since = orders.now();
        orders.update("{}", "{$set: {state: 'open'}}");
        ClusterTime until = orders.now();
        orders.run("{collMod: '%s', index: {name: 'ttl', expireAfterSeconds: 0}}");

        assertThat(orders.listed(orders.undo(since, until), "conflicts"))
                .extracting(conflict -> conflict.get("_id"), conflict -> conflict.get("reason"))
                .containsExactly(tuple(0, "as it was, a TTL index would delete it now"));
    }

    @Test
    void aRefusalIsListedWithoutTheDocument() {
        Undoing depots = new Undoing(sandbox, "depots");
        depots.insert("{_id: 1, place: 'nowhere', door: 'the code'}");
        ClusterTime since = depots.now();
        depots.update("{}", "{$set: {place: [1, 2]}}");
        depots.run("{createIndexes: '%s', indexes: [{key: {place: '2dsphere'}, name: 'place'}]}");

        assertThat(depots.listed(depots.undo(since, depots.now()), "conflicts"))
                .map(conflict -> conflict.getString("reason"))
                .containsExactly("the server refuses the result, with error 16755");
    }

    @Test
    void aFilterThatRaisedAnErrorStopsNoLaterUndo() {
        Undoing orders = new Undoing(sandbox, "mistyped");
        orders.insert("{_id: 1, items: [1, 2]}", "{_id: 2, n: 5}");
        ClusterTime since = orders.now();
        orders.update("{_id: 1}", "{$set: {items: []}}");
        orders.update("{_id: 2}", "{$inc: {n: 1}}");
        ClusterTime until = orders.now();
        assertEnds(orders.start(since, until, "--bad", "{$expr: {$eq: [{$size: '$items'}, 0]}}"), 1, "$size");

        assertThat(orders.undo(since, until, "--bad", "{items: {$size: 0}}")).containsEntry("undone", 1);
        orders.assertHolds("{_id: 1, items: [1, 2]}", "{_id: 2, n: 6}");
    }

    @Test
    void theSameLineAgainLeavesLaterWrites() {
        Undoing orders = new Undoing(sandbox, "again");
        orders.insert("{_id: 1}");
        String[] line = {"undo", orders.namespace(), "--since", orders.now().toString(), "--yes"};
        orders.delete("{}");
        sandbox.awaitRestorable(orders.now());
        sandbox.cli().json(line);
        orders.insert("{_id: 2}");
        sandbox.awaitRestorable(orders.now());

        assertThat(sandbox.cli().run(line).succeeded().err()).contains("has been run before");
        orders.assertHolds("{_id: 1}", "{_id: 2}");

        sandbox.cli().json(ObjectArrays.concat(line, "--until=now"));
        orders.assertHolds("{_id: 1}", "{_id: 2}");
    }

    /** No first run is on record when either is typed, so only the time at which the span is settled protects the insert. */
    @Test
    void linesThatWaitForTheLockLeaveTheWritesOfThatTime() {
        Undoing orders = new Undoing(sandbox, "queued");
        orders.insert(
                100,
                i -> "{_id: %d, pad: '%s'}"
                        .formatted(i, UUID.randomUUID().toString().repeat(10_000)));
        String since = orders.now().toString();
        orders.delete("{_id: 0}");
        sandbox.awaitRestorable(orders.now());
        sandbox.cli().json("backup", "--full", "--max-rate", "1KB", "--no-wait");
        String[] line = {"undo", orders.namespace(), "--since", since, "--yes", "--wait-for-lock", "5min"};
        List<Cli.Running> undos =
                List.of(sandbox.cli().start(line), sandbox.cli().start(line));
        undos.forEach(undo -> Await.until("it to wait", () -> undo.errSoFar().contains("Waiting up to")));
        orders.insert("{_id: 'good'}");
        sandbox.awaitRestorable(orders.now());

        sandbox.cli().json("cancel");
        undos.forEach(undo -> undo.await().succeeded());

        assertThat(orders.collection().countDocuments()).isEqualTo(101);
    }

    @Test
    void aCounterThatARestoreHasSetIsNotTakenForIncremented() {
        Undoing orders = new Undoing(sandbox, "restored").sharded();
        orders.insert(3, "{_id: %d, k: 1, n: 5}"::formatted);
        ClusterTime since = orders.now();
        orders.update("{}", "{$inc: {n: 50}}");
        ClusterTime until = orders.now();
        orders.update("{}", "{$inc: {n: 1}}");
        restoreOne(orders, 0, since);

        assertThat(orders.undo(since, until, "--counter", "n"))
                .containsEntry("undone", 2)
                .containsEntry("conflicts", 0);
        restoreOne(orders, 1, until);

        assertThat(orders.listed(orders.undo(since, until, "--counter", "n"), "conflicts"))
                .extracting(conflict -> conflict.get("_id"))
                .containsExactly(1);
        orders.assertHolds("{_id: 0, k: 1, n: 5}", "{_id: 1, k: 1, n: 55}", "{_id: 2, k: 1, n: 6}");
    }

    private static void restoreOne(Undoing orders, int id, ClusterTime time) {
        sandbox.awaitRestorable(time);
        sandbox.cli()
                .json("restore", "--only", orders.namespace(), "--id", "" + id, "--time", time.toString(), "--yes");
    }

    @Test
    void onlyShardsThatStillExistGetWork() {
        Undoing orders = new Undoing(sandbox, "drained").sharded();
        orders.insert("{_id: 1, k: 1}");
        ClusterTime since = orders.now();
        orders.delete("{}");
        ClusterTime until = orders.now();
        sandbox.awaitRestorable(until);
        UndoRequest request = new UndoRequest(
                orders.namespace(), since, until, true, null, null, List.of(), List.of(), null, Pace.GENTLE, List.of());
        String first = sandbox.cluster().shard(0).name();

        try (Cluster cluster =
                        Cluster.connect(new ConnectionString(sandbox.cluster().uri()));
                ObjectStore store = Stores.open(StoreAddress.parse(
                        sandbox.store().url(), sandbox.store().endpoint()))) {
            DamageSurvey survey = new DamageSurvey(request, new Archive(store).view(), until, cluster);

            assertThat(survey.parts(List.of(first), "config"))
                    .map(UndoState.Part::shard)
                    .containsExactly(first);
            assertThat(survey.parts(List.of("new"), "config"))
                    .map(UndoState.Part::shard)
                    .containsExactly("config");
        }
    }

    @Test
    void oddDocumentsComeBackByteForByte() {
        Undoing odd = new Undoing(sandbox, "odd")
                .run("{create: '%s', collation: {locale: 'en', strength: 2},"
                        + " clusteredIndex: {key: {_id: 1}, unique: true}}");
        odd.insert(
                "{_id: 'abc', v: 1}",
                "{_id: 1, v: 1}",
                "{_id: 2, '$top': '$v', 'a.b': 1.0, v: NumberLong(1), t: {x: {$timestamp: {t: 0, i: 0}}}}",
                "{_id: 3, v: 1, large: '%s'}".formatted("x".repeat(3 << 20)),
                "{_id: {a: 1}, v: 1}");
        List<RawBsonDocument> before = odd.collection().find().into(new ArrayList<>());
        ClusterTime since = odd.now();
        odd.update("{}", "{$set: {v: 2}}");
        odd.delete("{_id: {$in: ['abc', 1]}}");
        odd.insert("{_id: 'ABC', v: 3}", "{_id: 1.0, v: 3}");

        assertThat(odd.undo(since, odd.now())).containsEntry("undone", 6).containsEntry("conflicts", 0);

        assertThat(odd.collection().find().map(UndoModel::bytes).into(new ArrayList<>()))
                .containsExactlyElementsOf(before.stream().map(UndoModel::bytes).toList());
    }

    @Test
    void splitTransactionsAndSharedIdsAreListed() {
        Undoing accounts = new Undoing(sandbox, "accounts").sharded();
        Undoing ledger = new Undoing(sandbox, "ledger").run("{create: '%s'}");
        accounts.insert(6, i -> "{_id: %d, k: %d, balance: 100}".formatted(i, i % 2));
        accounts.insert("{_id: 9, k: 0, balance: 1}", "{_id: 9, k: 1, balance: 2}");
        ClusterTime since = accounts.now();
        transfer(accounts, 0, 1, ledger, false);
        transfer(accounts, 2, 3, ledger, false);
        transfer(accounts, 4, 5, ledger, true);
        accounts.update("{_id: 9}", "{$set: {balance: 0}}");
        ClusterTime until = accounts.now();
        accounts.update("{_id: 3}", "{$inc: {balance: 1}}");
        sandbox.awaitRestorable(accounts.now());

        assertThat(sandbox.cli().json(accounts.command(since, until, "--dry-run")))
                .containsEntry("splitTransactions", 2);
        Document result = accounts.undo(since, until);

        assertThat(accounts.listed(result, "splitTransactions"))
                .extracting(
                        split -> split.get("ids"), split -> split.get("documents"), split -> split.get("collections"))
                .containsExactly(
                        tuple(List.of(2), 2, List.of("shop.accounts")),
                        tuple(List.of(4, 5), 3, List.of("shop.accounts", "shop.ledger")));
        assertThat(accounts.listed(result, "conflicts"))
                .extracting(conflict -> conflict.get("_id"))
                .containsExactlyInAnyOrder(3, 9);

        // The first run has put the other accounts back, and they must not lose the damage again.
        accounts.update("{_id: {$lt: 9}}", "{$inc: {balance: 10}}");
        assertThat(accounts.undo(since, until, "--counter", "balance")).containsEntry("undone", 1);
        assertThat(accounts.contents())
                .map(json -> Document.parse(json).getInteger("balance"))
                .containsExactly(110, 110, 110, 111, 110, 110, 0, 0);

        accounts.delete("{_id: {$in: [2, 3]}}");
        sandbox.cli().json("forget", accounts.namespace(), "--id", "2", "--id", "3", "--yes");
        assertThat(accounts.listed(result, "conflicts"))
                .extracting(conflict -> conflict.get("_id"))
                .containsExactly(9);
        assertThat(sandbox.cli().json("conflicts", result.getString("id"))).containsEntry("erased", 2);
        assertThat(sandbox.cli()
                        .run("conflicts", result.getString("id"))
                        .succeeded()
                        .err())
                .contains("Left out: 2 ids");
    }

    /** The damage put both into a range that then left, so their old shard has them as orphans. */
    @Test
    void anOrphanThatStaysDoesNotStopTheUndo() {
        Undoing orders = new Undoing(sandbox, "orphaned").sharded();
        orders.insert("{_id: 1, k: 0}", "{_id: 2, k: 0}", "{_id: 3, k: 5}");
        ClusterTime since = orders.now();
        changeShardKey(orders, 1);
        changeShardKey(orders, 2);
        Node donor = sandbox.cluster().shard(0).primary();
        donor.admin(new Document("setParameter", 1).append("orphanCleanupDelaySecs", 900));
        try {
            orders.move(5, 1);
            orders.delete("{_id: 2, k: 5}");
            Document result;
            try (MongoCursor<ChangeStreamDocument<RawBsonDocument>> changes =
                    orders.collection().watch().iterator()) {
                result = orders.undo(since, orders.now());
                orders.insert("{_id: 'end', k: 0}");

                assertThat(Stream.generate(changes::next)
                                .map(change -> change.getOperationTypeString() + " " + change.getDocumentKey())
                                .takeWhile(change -> !change.contains("end")))
                        .containsExactlyInAnyOrder(
                                "delete {\"k\": 5, \"_id\": 1}",
                                "insert {\"k\": 0, \"_id\": 1}",
                                "insert {\"k\": 0, \"_id\": 2}");
            }

            assertThat(result).containsEntry("undone", 2).containsEntry("conflicts", 0);
            orders.assertHolds("{_id: 1, k: 0}", "{_id: 2, k: 0}", "{_id: 3, k: 5}", "{_id: 'end', k: 0}");
            assertThat(heldBy(donor, orders))
                    .as("the orphan that was in nobody's way")
                    .containsExactly(3);
            sandbox.awaitRestorable(orders.now());
            assertThat(orders.reverse(result)).containsEntry("undone", 2).containsEntry("conflicts", 0);
            orders.assertHolds("{_id: 1, k: 5}", "{_id: 3, k: 5}", "{_id: 'end', k: 0}");
        } finally {
            donor.admin(new Document("setParameter", 1).append("orphanCleanupDelaySecs", 0));
        }
    }

    @Test
    void theCopyOfARangeThatIsMovingInIsNoOrphan() {
        Undoing orders = new Undoing(sandbox, "arriving").sharded();
        orders.move(5, 1);
        orders.insert("{_id: 1, k: 0}");
        ClusterTime since = orders.now();
        changeShardKey(orders, 1);
        ClusterTime until = orders.now();
        Node recipient = sandbox.cluster().shard(0).primary();
        Node donor = sandbox.cluster().shard(1).primary();
        String hold = "{configureFailPoint: 'moveChunkHangAtStep4', mode: '%s'}";
        donor.admin(Document.parse(hold.formatted("alwaysOn")));
        CompletableFuture<Void> move = CompletableFuture.runAsync(() -> orders.move(5, 0), Thread::startVirtualThread);
        Cli.Running undo;
        try {
            Await.until("the copy", () -> !heldBy(recipient, orders).isEmpty());
            undo = orders.start(since, until);
            awaitWaiting();

            assertThat(heldBy(recipient, orders)).containsExactly(1);
        } finally {
            donor.admin(Document.parse(hold.formatted("off")));
        }
        move.join();

        assertThat(undo.await().succeeded().json()).containsEntry("undone", 1);
        orders.assertHolds("{_id: 1, k: 0}");
    }

    /** Tenants 0 and 1 number their own orders, and only tenant 0 was damaged. */
    @Test
    void anotherTenantsDocumentUnderTheSameIdIsLeftAlone() {
        Undoing orders = new Undoing(sandbox, "tenants").sharded();
        orders.insert("{_id: 1, k: 0, price: 5}", "{_id: 2, k: 1, price: 7}", "{_id: 3, k: 0}", "{_id: 3, k: 1}");
        ClusterTime since = orders.now();
        orders.delete("{k: 1}");
        orders.delete("{k: 0}");
        orders.insert("{_id: 1, k: 1, price: 99}", "{_id: 2, k: 0, price: 0}");
        ClusterTime until = orders.now();

        assertThat(orders.undo(since, until, "--field", "price")).containsEntry("undone", 0);
        Document result = orders.undo(since, until, "--where", "{k: 0}");

        orders.assertHolds("{_id: 1, k: 1, price: 99}");
        assertThat(result).containsEntry("removed", 1).containsEntry("conflicts", 2);
    }

    @Test
    void aLockedDocumentIsWaitedForAndHoldsUpNoOther() {
        Undoing orders = new Undoing(sandbox, "locked").sharded();
        orders.insert(3, "{_id: %d, k: 0, price: 10}"::formatted);
        ClusterTime since = orders.now();
        orders.update("{}", "{$set: {price: 0}}");
        ClusterTime until = orders.now();
        Cli.Running undo;
        try (ClientSession session = orders.client().startSession()) {
            session.startTransaction();
            orders.collection().updateOne(session, Document.parse("{_id: 0, k: 0}"), Document.parse("{$set: {n: 1}}"));
            undo = orders.start(since, until);
            awaitWaiting();

            assertThat(orders.collection().countDocuments(Document.parse(ZERO_PRICE)))
                    .isOne();
            session.commitTransaction();
        }

        assertThat(undo.await().succeeded().json()).containsEntry("undone", 3).containsEntry("conflicts", 0);
        orders.assertHolds("{_id: 0, k: 0, price: 10, n: 1}", "{_id: 1, k: 0, price: 10}", "{_id: 2, k: 0, price: 10}");
    }

    /** The commit takes effect, but its session is ended while it waits for a majority. */
    @Test
    void anInterruptedCommitCountsOnce() {
        Undoing orders = new Undoing(sandbox, "interrupted");
        orders.insert("{_id: 1, n: 5}");
        ClusterTime since = orders.now();
        orders.update("{}", "{$inc: {n: 50}}");
        ClusterTime until = orders.now();
        orders.update("{}", "{$inc: {n: 1}}");
        failOnFirstShard(
                "{times: 1}", "failCommands: ['commitTransaction'], writeConcernError: {code: 11601, errmsg: 'ended'}");

        Document result = orders.undo(since, until, "--counter", "n");

        assertThat(result).containsEntry("undone", 1).containsEntry("conflicts", 0);
        orders.assertHolds("{_id: 1, n: 6}");
        assertThat(sandbox.cli().run("events", result.getString("id")).out()).contains("commit is not known");
    }

    @Test
    void aFieldThatIsBecomingTheShardKeyIsPutBack() {
        Undoing orders = new Undoing(sandbox, "resharding").sharded();
        orders.insert("{_id: 1, k: 0, price: 10}", "{_id: 2, k: 1, price: 3}");
        ClusterTime since = orders.now();
        orders.update("{}", "{$set: {price: 0}}");
        ClusterTime until = orders.now();
        Node config = sandbox.cluster().config().members().getFirst();
        String pause = "{configureFailPoint: 'reshardingPauseCoordinatorBeforeBlockingWrites', mode: '%s'}";
        config.admin(Document.parse(pause.formatted("alwaysOn")));
        CompletableFuture<Void> resharding = CompletableFuture.runAsync(
                () -> reshard(orders, "{price: 1}", "{price: 5}", 0), Thread::startVirtualThread);
        Document result;
        try {
            Await.until(
                    "the reshard to copy",
                    () -> config.client()
                                    .getDatabase("config")
                                    .getCollection("reshardingOperations")
                                    .countDocuments(new Document("state", "applying"))
                            > 0);
            result = orders.undo(since, until);
        } finally {
            config.admin(Document.parse(pause.formatted("off")));
            resharding.join();
        }

        assertThat(orders.listed(result, "conflicts")).isEmpty();
        orders.assertHolds("{_id: 1, k: 0, price: 10}", "{_id: 2, k: 1, price: 3}");
    }

    /** The first document is undone before the move. A client then changes the third, and changes that back. */
    @Test
    void anUndoThatMovePrimaryOvertakesGoesOnAndIsReversed() {
        Undoing orders = inDatabaseOfItsOwn("overtaken");
        orders.insert(3, "{_id: %d, n: 5, price: 10}"::formatted);
        ClusterTime since = orders.now();
        orders.update("{_id: 0}", "{$inc: {n: 50}}");
        orders.undo(since, orders.now());
        orders.update("{_id: {$gt: 0}}", "{$inc: {n: 50}, $set: {price: 0}}");
        ClusterTime until = orders.now();
        orders.update("{}", "{$inc: {n: 1}}");

        Cli.Result ended = overtaken(orders, orders.command(since, until, "--counter", "n", "--yes", "--json"), () -> {
            movePrimary(orders);
            orders.update("{_id: 2}", "{$set: {price: 7}}");
            orders.update("{_id: 2}", "{$set: {price: 0}}");
        });

        Document result = ended.succeeded().json();
        assertThat(result).containsEntry("undone", 1).containsEntry("conflicts", 1);
        String[] undone = {"{_id: 0, n: 6, price: 10}", "{_id: 1, n: 6, price: 10}", "{_id: 2, n: 6, price: 0}"};
        orders.assertHolds(undone);
        assertThat(orders.undo(since, until, "--counter", "n")).containsEntry("undone", 0);
        orders.assertHolds(undone);
        orders.reverse(result);
        orders.assertHolds("{_id: 0, n: 6, price: 10}", "{_id: 1, n: 56, price: 0}", "{_id: 2, n: 56, price: 0}");
    }

    @Test
    void anUndoThatAnotherCollectionOvertakesWritesNothingThere() {
        Undoing orders = inDatabaseOfItsOwn("replaced");
        orders.insert("{_id: 1, price: 10}");
        ClusterTime since = orders.now();
        orders.update("{}", "{$set: {price: 0}}");

        Cli.Result failed = overtaken(
                orders,
                orders.command(since, orders.now(), "--yes"),
                () -> orders.run("{aggregate: '%s', pipeline: [{$out: '%s'}], cursor: {}}"));

        String advice = "restore --only replaced.orders --time " + since + " --as replaced.orders_before";
        assertThat(failed.status()).isOne();
        assertThat(failed.out() + failed.err()).contains(advice).doesNotContain("run it again", "--reverse");
        orders.assertHolds("{_id: 1, price: 0}");
        sandbox.cli().json((advice + " --yes").split(" "));
        new Undoing(sandbox, orders.db(), "orders_before").assertHolds("{_id: 1, price: 10}");
    }

    /** Runs {@code meanwhile} while the undo waits for the collection on the first shard. */
    private static Cli.Result overtaken(Undoing orders, String[] command, Runnable meanwhile) {
        failOnFirstShard(
                "'alwaysOn'", "failCommands: ['find'], errorCode: 112, namespace: '%s'".formatted(orders.namespace()));
        Cli.Running undo = sandbox.cli().start(command);
        try {
            awaitWaiting();
            meanwhile.run();
        } finally {
            failOnFirstShard("'off'", "");
        }
        return undo.await();
    }

    @Test
    void anUndoIsReversedAfterMovePrimary() {
        Undoing orders = inDatabaseOfItsOwn("rehomed");
        orders.insert("{_id: 1, price: 10}");
        ClusterTime since = orders.now();
        orders.update("{}", "{$set: {price: 0}}");
        Document undo = orders.undo(since, orders.now());
        movePrimary(orders);
        sandbox.awaitRestorable(orders.now());

        sandbox.cli().run("undo", orders.namespace(), "--reverse", undo.getString("id"), "--yes");

        orders.assertHolds("{_id: 1, price: 0}");
    }

    private static Undoing inDatabaseOfItsOwn(String db) {
        sandbox.cluster()
                .admin(new Document("enableSharding", db)
                        .append("primaryShard", sandbox.cluster().shard(0).name()));
        return new Undoing(sandbox, db, "orders");
    }

    private static void movePrimary(Undoing orders) {
        sandbox.cluster()
                .admin(new Document("movePrimary", orders.db())
                        .append("to", sandbox.cluster().shard(1).name()));
    }

    private static void failOnFirstShard(String mode, String data) {
        sandbox.cluster()
                .shard(0)
                .members()
                .getFirst()
                .admin(Document.parse("{configureFailPoint: 'failCommand', mode: %s, data: {appName: 'cutline', %s}}"
                        .formatted(mode, data)));
    }

    private static void changeShardKey(Undoing orders, int id) {
        orders.collection().updateOne(new Document("_id", id).append("k", 0), Document.parse("{$set: {k: 5}}"));
    }

    /** The ids in the range that moves, whoever owns it. */
    private static List<Integer> heldBy(Node shard, Undoing orders) {
        return shard.client()
                .getDatabase(Undoing.DB)
                .getCollection(orders.name())
                .find(new Document("k", 5))
                .map(order -> order.getInteger("_id"))
                .into(new ArrayList<>());
    }

    private static void awaitWaiting() {
        Await.until("the undo to wait", () -> sandbox.cli().run("status").out().contains("locked or moving"));
    }

    /** The second run must find the first one's writes in the new shard's log, or it would subtract again. */
    @Test
    void theLogOfAShardThatJoinedInTheSpanIsRead() {
        Sandbox growing =
                Undoing.backedUp(LAB.sandbox(ClusterSpec.sharded(1).members(1).withoutLogins()));
        Undoing orders = new Undoing(growing, "orders");
        growing.cluster().admin(Document.parse("{shardCollection: 'shop.orders', key: {k: 1}}"));
        orders.insert("{_id: 1, k: 1, n: 5}");
        ClusterTime since = orders.now();
        orders.update("{}", "{$inc: {n: 50}}");
        ClusterTime until = orders.now();
        growing.cluster().addShard().members().forEach(member -> growing.startAgent(member, AgentSpec.beside(member)));
        orders.move(1, 1);
        orders.update("{}", "{$inc: {n: 1}}");
        growing.awaitRestorable(orders.now());

        assertThat(growing.cli().json("changes", "--since", since.toString())).containsEntry("updates", 2);
        assertThat(growing.cli()
                        .run("history", "shop.orders", "--id", "1")
                        .succeeded()
                        .out())
                .contains("55 -> 56");
        assertThat(orders.undo(since, until, "--counter", "n")).containsEntry("undone", 1);
        assertThat(orders.undo(since, until, "--counter", "n")).containsEntry("undone", 0);
        orders.assertHolds("{_id: 1, k: 1, n: 6}");
    }

    @Test
    void aPlainReplicaSetIsUndoneButForErasedDocuments() {
        Undoing orders = new Undoing(
                Undoing.backedUp(LAB.sandbox(ClusterSpec.replicaSet().members(1))), "orders");
        orders.insert(3, "{_id: %d, price: 10}"::formatted);
        ClusterTime since = orders.now();
        orders.delete("{_id: {$gt: 0}}");
        orders.update("{}", "{$set: {price: 0}}");
        orders.insert("{_id: 3}");
        ClusterTime until = orders.now();
        orders.sandbox().awaitRestorable(until);
        orders.sandbox().cli().json("forget", orders.namespace(), "--id", "2", "--yes");

        assertThat(orders.undo(since, until))
                .containsEntry("updated", 1)
                .containsEntry("reinserted", 1)
                .containsEntry("removed", 1)
                .containsEntry("erased", 1);
        orders.assertHolds("{_id: 0, price: 10}", "{_id: 1, price: 10}");
    }

    @Test
    void whatCannotBeUndoneIsRefusedByName() {
        Undoing capped = new Undoing(sandbox, "capped").run("{create: '%s', capped: true, size: 4096}");
        Undoing series = new Undoing(sandbox, "series").run("{create: '%s', timeseries: {timeField: 't'}}");
        Undoing remade = new Undoing(sandbox, "remade").run("{create: '%s'}");
        Undoing fine = new Undoing(sandbox, "fine").run("{create: '%s'}");
        ClusterTime since = capped.now();
        remade.run("{drop: '%s'}").run("{create: '%s'}");
        ClusterTime until = capped.now();

        assertEnds(capped.start(since, until), 3, "is capped");
        assertEnds(series.start(since, until), 3, "is a time series");
        assertEnds(remade.start(since, until), 3, "dropped or renamed");
        assertEnds(new Undoing(sandbox, "none").start(since, until), 3, "no collection shop.none");
        assertEnds(fine.start(since, until, "--bad", "{a: {$nonsense: 1}}"), 2, "$nonsense");
        assertEnds(fine.start(since, until, "--field", "a..b"), 2, "--field");
        assertEnds(sandbox.cli().start("undo", "shop.fine", "--reverse", "nothing"), 3, "no undo 'nothing'");
        assertEnds(sandbox.cli().start("undo", "shop.fine", "--yes"), 2, "--since");
    }

    private static void assertEnds(Cli.Running command, int status, String message) {
        Cli.Result result = command.await();
        assertThat(result.status()).as(result::toString).isEqualTo(status);
        assertThat(result.err()).contains(message);
    }

    private static void transfer(Undoing accounts, int from, int to, Undoing ledger, boolean booked) {
        try (ClientSession session = accounts.client().startSession()) {
            session.withTransaction(() -> {
                accounts.collection()
                        .updateOne(session, new Document("_id", from), Document.parse("{$inc: {balance: -5}}"));
                accounts.collection()
                        .updateOne(session, new Document("_id", to), Document.parse("{$inc: {balance: 5}}"));
                return booked
                        && ledger.collection()
                                .insertOne(session, RawBsonDocument.parse("{_id: 1}"))
                                .wasAcknowledged();
            });
        }
    }

    private static void assertAsModel(Undoing orders, List<RandomHistory> histories, UndoModel model, Document result) {
        List<UndoModel.Expected> expected = histories.stream().map(model::undo).toList();
        assertThat(orders.contents())
                .containsExactlyElementsOf(expected.stream()
                        .map(UndoModel.Expected::document)
                        .filter(Objects::nonNull)
                        .map(BsonDocument::toJson)
                        .toList());
        assertThat(orders.listed(result, "conflicts"))
                .map(conflict -> conflict.getInteger("_id"))
                .containsExactlyInAnyOrderElementsOf(IntStream.range(0, expected.size())
                        .filter(id -> expected.get(id).conflict())
                        .boxed()
                        .toList())
                .hasSize(result.getInteger("conflicts"))
                .isNotEmpty();
        assertThat(result.getInteger("undone"))
                .isEqualTo(expected.stream()
                        .filter(each -> each.changed() && !each.conflict())
                        .count())
                .isPositive();
    }

    private static void play(Undoing orders, List<RandomHistory> histories, int step) {
        List<WriteModel<RawBsonDocument>> writes = new ArrayList<>();
        for (RandomHistory history : histories) {
            BsonDocument before = step == 0 ? null : history.states().get(step - 1);
            BsonDocument state = history.states().get(step);
            RawBsonDocument after = state == null ? null : new RawBsonDocument(state, new BsonDocumentCodec());
            Document filter = before == null ? null : new Document("_id", history.id()).append("k", before.get("k"));
            if (before != null && after != null && !before.get("k").equals(after.get("k"))) {
                // The server changes a shard key only in a write of its own.
                orders.collection().replaceOne(filter, after);
            } else if (filter != null) {
                writes.add(after == null ? new DeleteOneModel<>(filter) : new ReplaceOneModel<>(filter, after));
            } else if (after != null) {
                writes.add(new InsertOneModel<>(after));
            }
        }
        orders.collection().bulkWrite(writes, new BulkWriteOptions().ordered(false));
    }
}
