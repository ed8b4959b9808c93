package cutline.undo;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.google.common.collect.Iterables;
import com.google.common.collect.ObjectArrays;
import com.google.common.util.concurrent.Uninterruptibles;
import com.mongodb.ConnectionString;
import com.mongodb.client.ClientSession;
import com.mongodb.client.MongoDatabase;
import cutline.base.ClusterTime;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Node;
import cutline.mongo.Cluster;
import cutline.oplog.Namespaces;
import cutline.restore.plan.Scope;
import cutline.restore.protocol.UndoPoint;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.bson.Document;
import org.bson.RawBsonDocument;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The undo command, with the server as the judge. */
final class UndoIT extends UndoOnTwoShards {
    /** One that has been replaced would still answer a read, and say that nothing is postponed. */
    @Test
    void theLeaderHasEachPrimaryCommitAWriteBeforeItAsksWhatWasPostponed() {
        Undoing orders = new Undoing(sandbox, "proved");
        orders.insert("{_id: 1, price: 10}");
        ClusterTime since = orders.now();
        orders.update("{}", "{$set: {price: 0}}");
        MongoDatabase admin = sandbox.cluster().shard(0).primary().client().getDatabase("admin");
        admin.runCommand(new Document("profile", 2));
        String id;
        try {
            id = orders.undo(since, orders.now()).getString("id");
        } finally {
            admin.runCommand(new Document("profile", 0));
        }

        Document fence = new Document("ns", "admin." + Namespaces.UNDO_FENCE);
        List<Document> commands = admin.getCollection("system.profile")
                .find(fence)
                .map(entry -> entry.get("command", Document.class))
                .into(new ArrayList<>());
        int asked = Iterables.indexOf(commands, command -> command.toJson().contains("\"postpones\": true"));
        assertThat(commands.get(asked - 1).toJson()).contains(id + "/lane/", "seals");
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
    void oddDocumentsComeBackByteForByte() {
        Undoing odd = new Undoing(sandbox, "odd")
                .run("{create: '%s', collation: {locale: 'en', strength: 2},"
                        + " clusteredIndex: {key: {_id: 1}, unique: true}}");
        odd.insert(
                "{_id: 'abc', v: 1}",
                "{_id: 1, v: 1}",
                "{_id: 2, '$top': '$v', 'a.b': 1.0, v: NumberLong(1), t: {x: {$timestamp: {t: 0, i: 0}}}}",
                "{_id: 3, v: 1, large: '%s'}".formatted("x".repeat(3 << 20)),
                "{_id: 4, '$textScore': 1.5, v: 1}",
                "{_id: 5, '$pt': 1.5, v: 1}",
                "{_id: {a: 1}, v: 1}");
        List<RawBsonDocument> before = odd.collection().find().into(new ArrayList<>());
        ClusterTime since = odd.now();
        odd.update("{}", "{$set: {v: 2}}");
        odd.delete("{_id: {$in: ['abc', 1]}}");
        odd.insert("{_id: 'ABC', v: 3}", "{_id: 1.0, v: 3}");

        assertThat(odd.undo(since, odd.now())).containsEntry("undone", 8).containsEntry("conflicts", 0);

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

    /** For a clustered collection the plan asks the store, as it does for a login that reads no documents. */
    @Test
    void thePlanFindsAnUnwrittenHolderOfTheIdInTheStore() {
        Undoing orders = new Undoing(sandbox, "silent")
                .run("{create: '%s', clusteredIndex: {key: {_id: 1}, unique: true}}")
                .sharded();
        orders.insert("{_id: 1, k: 0}", "{_id: 1, k: 1}", "{_id: 2, k: 0}");
        ClusterTime since = orders.now();
        orders.delete("{k: 0}");

        assertThat(sandbox.cli().json(orders.command(since, orders.now(), "--deletes", "--dry-run")))
                .containsEntry("reinserted", 1)
                .containsEntry("conflicts", 1);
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

        orders.assertHolds("{_id: 1, k: 1, price: 99}", "{_id: 3, k: 0}");
        assertThat(result).containsEntry("removed", 1).containsEntry("conflicts", 1);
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
    void aCommitThatTheMajorityIsSlowToTakeIsWaitedFor() {
        Undoing orders = new Undoing(sandbox, "lagging");
        orders.insert("{_id: 1, n: 5}");
        ClusterTime since = orders.now();
        orders.update("{}", "{$inc: {n: 50}}");
        ClusterTime until = orders.now();
        failOnFirstShard(
                "{times: 1}",
                "failCommands: ['commitTransaction'], writeConcernError: {code: 64, errmsg: 'slow', errInfo: {wtimeout: true}}");

        Document result = orders.undo(since, until);

        orders.assertHolds("{_id: 1, n: 5}");
        assertThat(sandbox.cli()
                        .run("events", result.getString("id"))
                        .succeeded()
                        .out())
                .doesNotContain("commit is not known");
    }

    /** A coordinator waits for its majority before it has the shards prepare. Meanwhile they seem to wait for a frozen holder. */
    @Test
    void soIsOneAcrossShardsWhoseCoordinatorIsSlow() {
        Undoing orders = new Undoing(sandbox, "coordinated").sharded();
        orders.insert("{_id: 1, k: 0}");
        ClusterTime since = orders.now();
        orders.collection().updateOne(Document.parse("{_id: 1, k: 0}"), Document.parse("{$set: {k: 1}}"));
        List<Node> primaries = List.of(
                sandbox.cluster().config().primary(),
                sandbox.cluster().shard(0).primary(),
                sandbox.cluster().shard(1).primary());
        long abortedBefore = aborted();
        String hold = "{configureFailPoint: 'hangBeforeWaitingForParticipantListWriteConcern', mode: '%s'}";
        primaries.forEach(each -> each.admin(Document.parse(hold.formatted("alwaysOn"))));
        Cli.Running undo;
        try {
            undo = orders.start(since, orders.now());
            Await.until(
                    "the commit",
                    () -> primaries.stream()
                            .anyMatch(each -> each.client()
                                            .getDatabase("config")
                                            .getCollection("transaction_coordinators")
                                            .countDocuments(Document.parse("{decision: null}"))
                                    > 0));
            Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(4));
        } finally {
            primaries.forEach(each -> each.admin(Document.parse(hold.formatted("off"))));
        }

        String id = undo.await().succeeded().json().getString("id");
        orders.assertHolds("{_id: 1, k: 0}");
        assertThat(sandbox.cli().run("events", id).succeeded().out()).doesNotContain("commit is not known");
        assertThat(aborted()).isEqualTo(abortedBefore);
    }

    /** On the shard that takes the document. The other sees a first try, which is given up for the router. */
    private static long aborted() {
        return sandbox.cluster()
                .shard(0)
                .primary()
                .admin(new Document("serverStatus", 1))
                .getEmbedded(List.of("transactions", "totalAborted"), Long.class);
    }

    @Test
    void theScopeOfAPartialRestoreOutlastsManyRestoresOfSingleDocuments() {
        Scope scope = new Scope(List.of("other.orders"), null);
        try (Cluster cluster =
                Cluster.connect(new ConnectionString(sandbox.cluster().uri()))) {
            new UndoPoint(ClusterTime.of(1, 0), scope, List.of(), "partial").save(cluster.control());
            IntStream.rangeClosed(1, 201)
                    .forEach(i -> new UndoPoint(ClusterTime.of(2, i), scope, List.of()).save(cluster.control()));

            assertThat(UndoPoint.all(cluster.control()))
                    .hasSize(201)
                    .map(UndoPoint::time)
                    .contains(ClusterTime.of(1, 0));
        }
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

    /** The encrypted collection itself is in no backup, and keeps the documents that these stand for. */
    @Test
    void theStateOfQueryableEncryptionIsNotUndone() {
        Undoing state = new Undoing(sandbox, "vault", "enxcol_.cards.esc").run("{create: '%s'}");
        Undoing notes = new Undoing(sandbox, "vault", "notes").run("{create: '%s'}");
        ClusterTime since = notes.now();
        List.of(state, notes).forEach(each -> each.insert("{_id: 1}"));
        ClusterTime until = notes.now();

        assertThat(new Undoing(sandbox, "vault", "*").undo(since, until)).containsEntry("removed", 1);
        assertEnds(state.start(since, until), 3, "Queryable Encryption");

        state.assertHolds("{_id: 1}");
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
}
