package cutline.undo;

import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.ConnectionString;
import com.mongodb.client.ClientSession;
import com.mongodb.client.MongoCursor;
import com.mongodb.client.model.changestream.ChangeStreamDocument;
import cutline.archive.Archive;
import cutline.archive.Span;
import cutline.base.ClusterTime;
import cutline.kit.ExpectedFailure;
import cutline.kit.Given;
import cutline.lab.sandbox.AgentSpec;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.Sandbox;
import cutline.mongo.Cluster;
import cutline.restore.Trap;
import cutline.store.ObjectStore;
import cutline.store.StoreAddress;
import cutline.store.Stores;
import cutline.undo.write.Pace;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.bson.Document;
import org.bson.RawBsonDocument;
import org.junit.jupiter.api.Test;

/** The undo command where documents, ranges and databases change shards. */
final class UndoAmidMovesIT extends UndoOnTwoShards {

    /** Tenant 1 is on another shard than tenant 0, and tenant 2 on the same. */
    @Test
    void anUndoThatExchangesTwoTenantsDocumentsDoesNotMakeThemOne() {
        Undoing orders = new Undoing(sandbox, "exchanged").sharded();
        orders.insert("{_id: 1, k: 0, price: 5}", "{_id: 2, k: 0, price: 5}");
        ClusterTime since = orders.now();
        orders.update("{}", "{$set: {price: 0}}");
        orders.delete("{}");
        orders.insert("{_id: 1, k: 1, price: 0}", "{_id: 2, k: 2, price: 0}");
        ClusterTime until = orders.now();
        Document undo = orders.undo(since, until);
        orders.update("{}", "{$set: {paid: true}}");
        sandbox.awaitRestorable(orders.now());

        assertThat(sandbox.cli().json("changes", orders.namespace(), "--since=" + since, "--bad", ZERO_PRICE))
                .containsEntry("updates", 2)
                .containsEntry("inserts", 2);
        assertThat(sandbox.cli().json("diff", orders.namespace(), "--since=" + until))
                .containsEntry("updated", 0)
                .containsEntry("deleted", 2);
        assertThat(orders.reverse(undo)).containsEntry("conflicts", 2);
        sandbox.cli()
                .json(
                        "restore",
                        "--only",
                        orders.namespace(),
                        "--id",
                        "{\"_id\": 1, \"k\": 1}",
                        "--time=" + until,
                        "--yes");
        orders.assertHolds(
                "{_id: 1, k: 0, price: 5, paid: true}",
                "{_id: 1, k: 1, price: 0}",
                "{_id: 2, k: 0, price: 5, paid: true}");
    }

    /** The updates that show those keys to be the documents' own are before the span. */
    @Test
    void aDocumentIsFollowedWhenAnUndoOrARestoreGivesItsShardKeyBack() {
        Undoing orders = new Undoing(sandbox, "givenBack").sharded();
        orders.insert("{_id: 1, k: 0, price: 5}", "{_id: 2, k: 0, price: 5}");
        ClusterTime start = orders.now();
        orders.collection().updateOne(Document.parse("{_id: 1, k: 0}"), Document.parse("{$set: {k: 2}}"));
        ClusterTime moved = orders.now();
        orders.collection().updateOne(Document.parse("{_id: 2, k: 0}"), Document.parse("{$set: {k: 1, price: 6}}"));
        ClusterTime since = orders.now();
        orders.update("{}", "{$set: {price: 0}}");
        orders.undo(start, moved);
        sandbox.cli().json("restore", "--only", orders.namespace(), "--id", "2", "--time=" + start, "--yes");
        sandbox.awaitRestorable(orders.now());
        assertThat(sandbox.cli().json("diff", orders.namespace(), "--since=" + since))
                .containsAllEntriesOf(Map.of("updated", 2, "deleted", 0, "inserted", 0));
        assertThat(sandbox.cli().json("changes", orders.namespace(), "--since=" + since, "--field=k"))
                .containsEntry("updates", 2);

        Document undo = orders.undo(since, orders.now(), "--field=price");

        assertThat(undo).containsEntry("undone", 2).containsEntry("conflicts", 0);
        orders.assertHolds("{_id: 1, k: 0, price: 5}", "{_id: 2, k: 0, price: 6}");
    }

    @Test
    void aDocumentIsFollowedToAnotherShardAndBackInOneTransaction() {
        Undoing orders = new Undoing(sandbox, "thereAndBack").sharded();
        orders.insert("{_id: 1, k: 0, price: 5}");
        ClusterTime since = orders.now();
        try (ClientSession session = orders.client().startSession()) {
            session.withTransaction(() -> List.of(
                    orders.collection()
                            .updateOne(
                                    session,
                                    Document.parse("{_id: 1, k: 0}"),
                                    Document.parse("{$set: {k: 1, price: 0}}")),
                    orders.collection()
                            .updateOne(session, Document.parse("{_id: 1, k: 1}"), Document.parse("{$set: {k: 2}}"))));
        }

        assertThat(orders.undo(since, orders.now(), "--field=price")).containsEntry("conflicts", 0);
        orders.assertHolds("{_id: 1, k: 2, price: 5}");
    }

    /** The oplog has the same entries for an update of {@code k}, which an undo must follow. */
    @Test
    @ExpectedFailure("A transaction that deletes an _id on one shard and inserts it on another is taken for an update")
    void anIdThatATransactionHandsToAnotherTenantIsAnotherDocument() {
        Undoing orders = Given.value(() -> {
            Undoing given = new Undoing(sandbox, "handedOver").sharded();
            given.insert("{_id: 1, k: 0, price: 5}");
            ClusterTime since = given.now();
            given.update("{}", "{$set: {price: 0}}");
            ClusterTime until = given.now();
            try (ClientSession session = given.client().startSession()) {
                session.withTransaction(() -> List.of(
                        given.collection().deleteOne(session, Document.parse("{_id: 1, k: 0}")),
                        given.collection().insertOne(session, RawBsonDocument.parse("{_id: 1, k: 1, price: 0}"))));
            }
            given.undo(since, until);
            return given;
        });

        orders.assertHolds("{_id: 1, k: 1, price: 0}");
    }

    @Test
    @ExpectedFailure("A second undo lists an id whose newer document had been given the older one's shard key")
    void aSecondRunListsNothingAfterTwoDocumentsHadOneKey() {
        Document second = Given.value(() -> {
            Undoing orders = new Undoing(sandbox, "oneKeyInTurn").sharded();
            orders.insert("{_id: 1, k: 0, price: 5}");
            ClusterTime since = orders.now();
            orders.delete("{}");
            orders.insert("{_id: 1, k: 2, price: 7}");
            orders.collection().updateOne(Document.parse("{_id: 1, k: 2}"), Document.parse("{$set: {k: 0}}"));
            ClusterTime until = orders.now();
            orders.undo(since, until);
            Document again = orders.undo(since, until);
            orders.assertHolds("{_id: 1, k: 0, price: 5}");
            return again;
        });

        assertThat(second).containsEntry("conflicts", 0);
    }

    /** The oplog has one delete and two inserts, and does not say which insert is the update's. */
    @Test
    @ExpectedFailure(
            "A transaction that takes a document to another shard and inserts its twin is not seen as an update")
    void aDocumentIsFollowedWhenItsTransactionInsertsItsTwin() {
        Document changes = Given.value(() -> {
            Undoing orders = new Undoing(sandbox, "followedByTwin").sharded();
            orders.insert("{_id: 1, k: 0, price: 5}");
            ClusterTime since = orders.now();
            try (ClientSession session = orders.client().startSession()) {
                session.withTransaction(() -> List.of(
                        orders.collection()
                                .updateOne(
                                        session,
                                        Document.parse("{_id: 1, k: 0}"),
                                        Document.parse("{$set: {k: 1, price: 0}}")),
                        orders.collection().insertOne(session, RawBsonDocument.parse("{_id: 1, k: 2, price: 7}"))));
            }
            sandbox.awaitRestorable(orders.now());
            return sandbox.cli().json("changes", orders.namespace(), "--since=" + since, "--bad", ZERO_PRICE);
        });

        assertThat(changes).containsEntry("updates", 1).containsEntry("inserts", 0);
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

    @Test
    void aFieldThatIsBecomingTheShardKeyIsPutBack() {
        Undoing orders = new Undoing(sandbox, "resharding").sharded();
        orders.insert("{_id: 1, k: 0, price: 10}", "{_id: 2, k: 1, price: 3}");
        ClusterTime since = orders.now();
        orders.update("{}", "{$set: {price: 0}}");
        ClusterTime until = orders.now();
        Document result = whileReshardingByPrice(orders, () -> orders.undo(since, until));

        assertThat(orders.listed(result, "conflicts")).isEmpty();
        orders.assertHolds("{_id: 1, k: 0, price: 10}", "{_id: 2, k: 1, price: 3}");
    }

    /** Each stays on its shard, but would go to another after the reshard. The shard then logs a delete and an insert. */
    @Test
    void anUpdateOfTheShardKeyDuringAReshardIsFollowed() {
        Undoing orders = new Undoing(sandbox, "rekeyed").sharded();
        orders.insert(3, id -> "{_id: %d, k: 0, price: 10}".formatted(id));
        ClusterTime since = orders.now();
        Span job = whileReshardingByPrice(orders, () -> {
            ClusterTime start = orders.now();
            for (int id = 0; id < 2; id++) {
                orders.collection()
                        .updateOne(new Document("_id", id).append("k", 0), Document.parse("{$set: {k: 2, price: 0}}"));
            }
            try (ClientSession session = orders.client().startSession()) {
                session.withTransaction(() -> List.of(
                        orders.collection().deleteOne(session, Document.parse("{_id: 2, k: 0}")),
                        orders.collection().insertOne(session, RawBsonDocument.parse("{_id: 2, k: 2, price: 10}"))));
            }
            return new Span(start, orders.now());
        });
        orders.delete("{_id: 1}");
        sandbox.awaitRestorable(orders.now());

        assertThat(sandbox.cli().json("diff", orders.namespace(), "--since=" + job.from(), "--until=" + job.to()))
                .containsAllEntriesOf(Map.of("updated", 2, "deleted", 1, "inserted", 1));
        assertThat(orders.undo(since, job.to(), "--field=price")).containsEntry("undone", 1);
        orders.assertHolds("{_id: 0, k: 2, price: 10}", "{_id: 2, k: 2, price: 10}");
        assertThat(orders.undo(since, job.to())).containsEntry("conflicts", 1);
        orders.assertHolds("{_id: 0, k: 0, price: 10}", "{_id: 2, k: 0, price: 10}");
    }

    @Test
    void aReplacementWithANewShardKeyIsFollowedWhileAnotherCollectionIsRestored() {
        Undoing orders = new Undoing(sandbox, "saved").sharded();
        orders.insert("{_id: 1, k: 2, price: 10}");
        Undoing notes = new Undoing(sandbox, "other", "notes");
        notes.insert("{_id: 1}");
        ClusterTime since = orders.now();
        sandbox.awaitRestorable(since);
        CompletableFuture<Document> restore = CompletableFuture.supplyAsync(
                () -> sandbox.cli().json("restore", "--only", notes.namespace(), "--time=" + since, "--yes"),
                Thread::startVirtualThread);
        int k = 2;
        while (!restore.isDone()) {
            orders.collection()
                    .replaceOne(
                            new Document("_id", 1).append("k", k),
                            RawBsonDocument.parse("{_id: 1, k: %d, price: 0}".formatted(k + 1)));
            k++;
        }
        restore.join();

        assertThat(orders.undo(since, orders.now(), "--field=price")).containsEntry("conflicts", 0);
        orders.assertHolds("{_id: 1, k: %d, price: 10}".formatted(k));
    }

    /** Only Cutline gives a deleted document an earlier shard key back. */
    @Test
    void aClientsInsertIsNotTakenForThatOfARestoreOfAnotherCollection() {
        Undoing orders = new Undoing(sandbox, "besideRestore").sharded();
        orders.insert("{_id: 1, k: 0, price: 10}");
        Undoing notes = inDatabaseOfItsOwn("rewound");
        notes.insert("{_id: 1}");
        ClusterTime since = orders.now();
        notes.update("{}", "{$set: {bad: true}}");
        orders.collection().updateOne(Document.parse("{_id: 1, k: 0}"), Document.parse("{$set: {k: 2, price: 0}}"));
        orders.collection().updateOne(Document.parse("{_id: 1, k: 2}"), Document.parse("{$set: {k: 3}}"));
        orders.delete("{}");
        sandbox.awaitRestorable(orders.now());
        Cli.Running restore;
        try (Trap rewrite =
                Trap.on(sandbox.cluster().shard(0).primary().client(), "update", "namespace: 'rewound.orders'")) {
            restore = sandbox.cli().start("restore", "--only=rewound", "--method=rewind", "--time=" + since, "--yes");
            rewrite.awaitHits(1);
            orders.insert("{_id: 1, k: 2, price: 0}");
        }
        restore.await().succeeded();

        orders.undo(since, orders.now(), "--field=price");

        orders.assertHolds("{_id: 1, k: 2, price: 0}");
        assertThat(sandbox.cli().json("diff", orders.namespace(), "--since=" + since))
                .containsAllEntriesOf(Map.of("updated", 0, "deleted", 1, "inserted", 1));
    }

    /** Both prices belong on one shard after the reshard, so an update would have been logged as one. */
    @Test
    void anIdThatIsHandedOverOnOneShardDuringAReshardIsAnotherDocument() {
        Undoing orders = new Undoing(sandbox, "handedOverHere").sharded();
        orders.insert("{_id: 1, k: 0, price: 4}");
        ClusterTime since = orders.now();
        whileReshardingByPrice(orders, () -> {
            try (ClientSession session = orders.client().startSession()) {
                return session.withTransaction(() -> List.of(
                        orders.collection().deleteOne(session, Document.parse("{_id: 1, k: 0}")),
                        orders.collection().insertOne(session, RawBsonDocument.parse("{_id: 1, k: 2, price: 0}"))));
            }
        });

        orders.undo(since, orders.now(), "--field=price");

        orders.assertHolds("{_id: 1, k: 2, price: 0}");
    }

    @Test
    void butOneThatATransactionTakesAcrossTheComingRangesAndBackIsUpdated() {
        Undoing orders = new Undoing(sandbox, "acrossAndBack").sharded();
        orders.insert("{_id: 1, k: 0, price: 4}");
        ClusterTime since = orders.now();
        Document own = Document.parse("{_id: 1, k: 0}");
        whileReshardingByPrice(orders, () -> {
            try (ClientSession session = orders.client().startSession()) {
                return session.withTransaction(() -> List.of(
                        orders.collection().updateOne(session, own, Document.parse("{$set: {price: 9}}")),
                        orders.collection().updateOne(session, own, Document.parse("{$set: {k: 2, price: 0}}"))));
            }
        });

        orders.undo(since, orders.now(), "--field=price");

        orders.assertHolds("{_id: 1, k: 2, price: 4}");
    }

    private static <T> T whileReshardingByPrice(Undoing orders, Supplier<T> work) {
        Node config = sandbox.cluster().config().members().getFirst();
        String pause = "{configureFailPoint: 'reshardingPauseCoordinatorBeforeBlockingWrites', mode: '%s'}";
        config.admin(Document.parse(pause.formatted("alwaysOn")));
        CompletableFuture<Void> resharding = CompletableFuture.runAsync(
                () -> reshard(orders, "{price: 1}", "{price: 5}", 0), Thread::startVirtualThread);
        try {
            Await.until(
                    "the reshard to copy",
                    () -> config.client()
                                    .getDatabase("config")
                                    .getCollection("reshardingOperations")
                                    .countDocuments(new Document("state", "applying"))
                            > 0);
            return work.get();
        } finally {
            config.admin(Document.parse(pause.formatted("off")));
            resharding.join();
        }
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

    @Test
    void theAdviceAfterADropLeavesThatCollectionOut() {
        Undoing orders = inDatabaseOfItsOwn("several");
        Undoing invoices = new Undoing(sandbox, orders.db(), "invoices");
        List.of(invoices, orders).forEach(each -> each.insert("{_id: 1, price: 10}"));
        ClusterTime since = orders.now();
        List.of(invoices, orders).forEach(each -> each.update("{}", "{$set: {price: 0}}"));

        Cli.Result failed = overtaken(
                orders, invoices.command(since, orders.now(), orders.namespace(), "--yes"), orders.collection()::drop);

        String said = failed.out() + failed.err();
        Matcher again = Pattern.compile("run it again for the rest, with (.*?--except several.orders)")
                .matcher(said);
        assertThat(again.find()).as(said).isTrue();
        assertThat(said.lines().filter(line -> line.contains("--reverse")))
                .allMatch(line -> line.endsWith(" --except several.orders"));
        sandbox.cli().json(("undo several.* --yes " + again.group(1)).split(" "));
        invoices.assertHolds("{_id: 1, price: 10}");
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
}
