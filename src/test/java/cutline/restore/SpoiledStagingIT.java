package cutline.restore;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.mongodb.client.ClientSession;
import com.mongodb.client.MongoCollection;
import cutline.bson.Fields;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Child;
import cutline.lab.sandbox.Cli;
import java.util.ArrayList;
import java.util.List;
import org.bson.BsonDocument;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A client that the write block does not stop changes a restore's staging collections. */
final class SpoiledStagingIT extends PastTheBlock {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            router      | notes  | an insert        | insert: '@', documents: [{_id: 2}, {_id: 3}]
            router      | visits | an insert        | insert: '@', documents: [{t: {$date: 0}}]
            shard       | notes  | an update        | update: '@', updates: [{q: {}, u: {replaced: true}}]
            transaction | notes  | a delete         | delete: '@', deletes: [{q: {}, limit: 0}]
            router      | notes  | its index at     | collMod: '@', index: {name: 'at', hidden: true}
            shard       | notes  | its index more   | createIndexes: '@', indexes: [{key: {more: 1}, name: 'more'}]
            admin       | notes  | its shard key    | shardCollection: 'shop.@', key: {_id: 1}
            """)
    void aChangeToVerifiedStagingFailsALoadCleanly(String via, String name, String reason, String template) {
        Snapshot before = cluster.judge().now();
        Cli.Running restore;
        try (Trap block = Trap.on(cluster.client(), "setUserWriteBlockMode")) {
            restore = cluster.start(good);
            block.awaitHits(1);
            String command = "{" + template.replace("@", stagingOf(name)) + "}";
            switch (via) {
                case "router" -> run("shop", command);
                case "admin" -> run("admin", command);
                case "shard" -> Menagerie.run(shard(), "shop", command);
                default -> inTransaction(command);
            }
        }

        assertFailsCleanly(restore, before, "the staging copy of shop." + name, reason);
    }

    @Test
    void anOptionThatIsChangedBeforeTheFillFailsALoadCleanly() {
        Snapshot before = cluster.judge().now();
        Child holder = sandbox.agent(sandbox.cluster().shard(0).primary());
        holder.pause();
        Cli.Running restore = cluster.start(good);

        run("shop", "{collMod: '%s', validator: {a: 1}}".formatted(stagingOf("notes")));
        holder.resume();

        assertFailsCleanly(restore, before, "the staging copy of shop.notes", "its option validator");
    }

    @Test
    void aWriteIsFoundWhileAnotherCollectionIsStillBeingFilled() {
        Snapshot before = cluster.judge().now();
        try (Trap cap = Trap.on(shard(), "collMod")) {
            Cli.Running restore = cluster.start(good);
            // Enough tries for the holder to give up once, so that a successor inherits the verified collections.
            cap.awaitHits(14);

            run("shop", "{update: '%s', updates: [{q: {}, u: {$set: {n: 1}}}]}".formatted(stagingOf("notes")));

            assertFailsCleanly(restore, before, "the staging copy of shop.notes", "an update");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNewLeaderVerifiesAgainWhatTheOplogHasLost(boolean written) {
        Snapshot before = cluster.judge().now();
        Child leader = sandbox.agent(sandbox.cluster().groups().getFirst().primary());
        Cli.Running restore;
        try (Trap block = Trap.on(cluster.client(), "setUserWriteBlockMode")) {
            restore = cluster.start(good);
            block.awaitHits(1);
            leader.kill();
            if (written) {
                run("shop", "{update: '%s', updates: [{q: {}, u: {$set: {n: 1}}}]}".formatted(stagingOf("notes")));
            }
            wrapOplog();
            Menagerie.run(shard(), "admin", "{replSetStepDown: 1, force: true}");
        }
        leader.start();

        if (written) {
            assertFailsCleanly(restore, before, "the staging copy of shop.notes differs");
        } else {
            restore.await().succeeded();
            cluster.assertHolds(good);
        }
    }

    @ParameterizedTest
    @CsvSource({"setUserWriteBlockMode,", "renameCollection,shop"})
    void aStaleHolderThatRepeatsTheWorkRaisesNoAlarm(String heldAt, String only) {
        Cli.Running restore;
        try (Trap trap = Trap.on(cluster.client(), heldAt)) {
            restore = only == null ? cluster.start(good) : cluster.start(good, "--only", only);
            trap.awaitHits(1);

            String notes = stagingOf("notes");
            List.of(
                            "{insert: '%s', documents: [{_id: 1}]}".formatted(notes),
                            "{createIndexes: '%s', indexes: [{key: {at: 1}, name: 'at'}]}".formatted(notes),
                            "{collMod: '%s', cappedSize: 4096, cappedMax: 5}".formatted(stagingOf("recent")))
                    .forEach(command -> Menagerie.run(shard(), "shop", command));
        }

        restore.await().succeeded();
        cluster.assertHolds(good);
    }

    @ParameterizedTest
    @ValueSource(strings = {"{delete: '@', deletes: [{q: {}, limit: 0}]}", "{collMod: '@', validator: {a: 1}}"})
    void aChangeToStagingJustBeforeAPartialSwitchFailsIt(String template) {
        Cli.Running restore;
        try (Trap rename = Trap.on(cluster.client(), "renameCollection")) {
            restore = cluster.start(good, "--only", "shop.notes");
            rename.awaitHits(1);
            run("shop", template.replace("@", stagingOf("notes")));
        }
        Cli.Result failed = restore.await();
        Cli.Result repair = cluster.attempt(good, "--only", "shop.notes");

        assertThat(failed.status()).as(failed.toString()).isOne();
        assertThat(failed.json().getString("reason")).contains("changed a staging collection", "mixed state");
        repair.succeeded();
        cluster.assertHolds(good);
    }

    @ParameterizedTest
    @CsvSource({"depot,false,an insert", "store,true,differs from the backup"})
    void aWriteToStagingWhileARewindRewritesIsRepaired(String db, boolean wrapped, String reason) {
        run(db, "{insert: 'kept', documents: [{_id: 1}]}");
        run(db, "{insert: 'dropped', documents: [{_id: 1}]}");
        Snapshot whole = cluster.remember();
        run(db, "{insert: 'kept', documents: [{_id: 2}]}");
        run(db, "{drop: 'dropped'}");
        Cli.Running restore;
        try (Trap rewrite = Trap.on(shard(), "delete", "namespace: '%s.kept'".formatted(db))) {
            restore = sandbox.cli().start(restore("rewind", whole));
            rewrite.awaitHits(1);

            String staging = Iterables.find(names(db), name -> name.startsWith("cutline.staging."));
            Menagerie.run(
                    shard(),
                    db,
                    "{insert: '%s', documents: [{_id: 2}], mayBypassWriteBlocking: true}".formatted(staging));
            if (wrapped) {
                wrapOplog();
            }
        }
        String id = restore.await().succeeded().json().getString("id");

        assertThat(sandbox.cli().run("events", id).out())
                .contains("staging again", "the staging copy of " + db + ".dropped", reason);
        cluster.assertHolds(whole);
        run(db, "{dropDatabase: 1}");
    }

    @Test
    void aClientThatKeepsWritingToStagingLeavesARewindDirtyUntilTheNext() {
        run("yard", "{insert: 'kept', documents: [{_id: 1}]}");
        run("yard", "{insert: 'dropped', documents: [{_id: 1}]}");
        Snapshot whole = cluster.remember();
        run("yard", "{insert: 'kept', documents: [{_id: 2}]}");
        run("yard", "{drop: 'dropped'}");
        Cli.Running restore;
        try (Trap rewrite = Trap.on(shard(), "delete", "namespace: 'yard.kept'")) {
            restore = sandbox.cli().start(restore("rewind", whole));
            rewrite.awaitHits(1);
            spoilStaging("yard");
        }
        Await.until("the rewind to end", () -> {
            spoilStaging("yard");
            return restore.result().isDone();
        });
        Cli.Result failed = restore.await();

        assertThat(failed.status()).as(failed.toString()).isOne();
        assertThat(failed.json().getString("reason")).contains("yard.dropped", "mixed state");
        sandbox.cli().run(restore("rewind", whole)).succeeded();
        cluster.assertHolds(whole);
        run("yard", "{dropDatabase: 1}");
    }

    /** An update, since an insert would create the collection if it had just gone. */
    private static void spoilStaging(String db) {
        names(db).stream()
                .filter(name -> name.startsWith("cutline.staging."))
                .forEach(name -> Menagerie.run(
                        shard(),
                        db,
                        "{update: '%s', updates: [{q: {}, u: {$inc: {n: 1}}}], mayBypassWriteBlocking: true}"
                                .formatted(name)));
    }

    private static void inTransaction(String command) {
        try (ClientSession session = cluster.client().startSession()) {
            session.withTransaction(
                    () -> cluster.client().getDatabase("shop").runCommand(session, BsonDocument.parse(command)));
        }
    }

    /** Writes what no restore or log keeps, until the shard's oplog has lost all that it holds now. */
    private static void wrapOplog() {
        MongoCollection<BsonDocument> oplog = Menagerie.collection(shard(), "local", "oplog.rs");
        BsonDocument last = oplog.find().sort(Fields.of("$natural", -1)).first();
        Await.until("the oplog to wrap", () -> {
            Menagerie.run(shard(), "admin", "{appendOplogNote: 1, data: {pad: '%s'}}".formatted("x".repeat(200_000)));
            return oplog.find().first().getTimestamp("ts").compareTo(last.getTimestamp("ts")) > 0;
        });
    }

    private static void assertFailsCleanly(Cli.Running restore, Snapshot before, String... reasons) {
        Cli.Result failed = restore.await();
        assertThat(failed.status()).as(failed.toString()).isOne();
        assertThat(failed.json().getString("reason")).contains(reasons).contains("No live data was changed");
        Await.until(
                "the staging collections to go", () -> !names("shop").toString().contains("cutline.staging"));
        cluster.assertHolds(before);
    }

    /** A staging name ends in the UUID that its collection had in the backup. */
    private static String stagingOf(String name) {
        String ending = UUIDS.get(name).toString();
        return Await.value(
                "staging",
                () -> names("shop").stream()
                        .filter(each -> each.startsWith("cutline.staging.") && each.endsWith(ending))
                        .findAny());
    }

    private static List<String> names(String db) {
        return shard().getDatabase(db).listCollectionNames().into(new ArrayList<>());
    }
}
