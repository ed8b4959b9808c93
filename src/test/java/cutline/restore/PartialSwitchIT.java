package cutline.restore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.mongodb.ConnectionString;
import com.mongodb.MongoException;
import com.mongodb.client.ClientSession;
import cutline.base.ClusterTime;
import cutline.control.DirtySpans;
import cutline.kit.Lab;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Sandbox;
import cutline.mongo.Cluster;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.bson.BsonBinary;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.Document;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What happens between a partial restore's first check and its switch. Each test has a database of its own. */
class PartialSwitchIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static final Duration OFTEN = Duration.ofMillis(5);

    private static Sandbox sandbox;

    /** Some transactions stay open through a whole restore, which on a busy machine outlasts the default minute. */
    @BeforeAll
    static void start() {
        sandbox = Rewinding.backedUp(LAB.sandbox(ClusterSpec.sharded(2)
                .members(1)
                .testCommands()
                .mongodArguments("--setParameter", "transactionLifetimeLimitSeconds=3600")));
    }

    @ParameterizedTest
    @ValueSource(strings = {"load", "rewind"})
    void undoingItBringsBackEveryWriteThatItDiscarded(String method) {
        Rewinding db = withCollections("undone_" + method, "orders");
        Snapshot good = db.remember();
        String only = "--only=" + db.db() + ".orders";
        AtomicInteger next = new AtomicInteger();
        Set<Integer> acknowledged = ConcurrentHashMap.newKeySet();
        Document done;
        try (RepeatedWrite _ = new RepeatedWrite(OFTEN, () -> {
            db.collection("orders").insertOne(withId(next.incrementAndGet()));
            acknowledged.add(next.get());
        })) {
            done = Attempts.restore(sandbox, good, only, "--method", method)
                    .succeeded()
                    .json();
        }
        Set<Integer> kept = ids(db, "orders");

        Attempts.undo(sandbox, done, only);

        kept.addAll(ids(db, "orders"));
        assertThat(kept).containsAll(acknowledged);
    }

    /** The rewind has to load the collection, as its options have changed. */
    @ParameterizedTest
    @ValueSource(strings = {"load", "rewind"})
    void aWriteThatAQuietSwitchDiscardsStaysAtItsTime(String method) {
        Rewinding db = Rewinding.in(sandbox, "discarded_" + method);
        String orders = db.db() + ".orders";
        db.shardByK("orders");
        db.move("orders", 10, 20, 1, true);
        db.insert("orders", 1, _ -> "{_id: 0, k: 0}");
        Snapshot good = db.remember();
        db.run("{collMod: 'orders', validator: {k: {$gte: 0}}}");
        Cli.Running restore;
        String written;
        try (Trap rename = Trap.on(db.restoring().client(), "renameCollection");
                ClientSession session = db.restoring().client().startSession()) {
            restore = sandbox.cli()
                    .start(Rewinding.restore(good, "--yes", "--json", "--only", orders, "--method", method));
            rename.awaitHits(1);
            db.collection("orders").insertOne(session, withId(1).append("k", new BsonInt32(1)));
            db.collection("orders").insertOne(session, withId(2).append("k", new BsonInt32(11)));
            written = ClusterTime.of(session.getOperationTime()).toString();
        }
        String reason = restore.await().succeeded().json().getString("reason");
        assertThat(ids(db, "orders")).containsExactly(0);

        sandbox.cli().json("restore", "--time", written, "--only", orders, "--as", db.db() + ".then", "--yes");
        sandbox.cli().json("restore", "--time", written, "--only", orders, "--id", "2", "--yes");

        assertThat(ids(db, "then")).containsExactlyInAnyOrder(0, 1, 2);
        assertThat(ids(db, "orders")).containsExactlyInAnyOrder(0, 2);
        assertThat(reason).contains("What clients wrote meanwhile").doesNotContain("blocked");
        assertThat(sandbox.cli().json("history", orders, "--id", "1").getList("versions", Document.class))
                .extracting(version -> version.getString("change"))
                .startsWith("inserted");
        Attempts.assertRefused(
                sandbox.cli().run("restore", "--time", written, "--only", orders, "--yes", "--json"),
                "a restore was changing the cluster then");
    }

    /** Release 0.3.1 leaves such a span when its restore fails. */
    @Test
    void aQuietSwitchIsBlockedIfAnEarlierSpanHidesItsTimes() {
        Rewinding db = withCollections("hidden", "orders");
        Snapshot good = db.remember();
        try (Cluster cluster =
                Cluster.connect(new ConnectionString(sandbox.cluster().uri()))) {
            new DirtySpans(cluster.control()).begin("unfinished", ClusterTime.of(good.time()));
        }

        assertThat(db.restoring()
                        .restore(good, "--only", "hidden.orders", "--no-undo")
                        .getString("reason"))
                .contains("blocked");
    }

    @Test
    void undoingItBringsBackEveryViewThatItDiscarded() {
        Rewinding db = withCollections("undone_views", "orders");
        Snapshot good = db.remember();
        AtomicInteger next = new AtomicInteger();
        Set<String> acknowledged = ConcurrentHashMap.newKeySet();
        Document done;
        try (RepeatedWrite _ = new RepeatedWrite(Duration.ofMillis(50), () -> {
            db.run("{create: 'v%d', viewOn: 'orders', pipeline: []}".formatted(next.incrementAndGet()));
            acknowledged.add("v" + next.get());
        })) {
            done = db.restoring().restore(good, "--only", db.db());
        }
        Set<String> kept = names(db);

        assertThat(done.getString("reason")).contains("blocked", "To undo it");
        Attempts.undo(sandbox, done, "--only", db.db());

        kept.addAll(names(db));
        assertThat(kept).containsAll(acknowledged);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            index   | {createIndexes: 'orders', indexes: [{key: {n: 1}, name: 'n'}]}
            options | {collMod: 'orders', validator: {n: 1}}
            view    | {collMod: 'all', viewOn: 'orders', pipeline: [{$limit: 1}]}
            """)
    void aDefinitionThatChangesDuringTheSwitchDeniesTheUndo(String kind, String command) {
        Rewinding db = withCollections("late_" + kind, "orders");
        db.run("{create: 'all', viewOn: 'orders', pipeline: []}");
        Snapshot good = db.remember();
        Cli.Running restore;
        try (Trap rename = Trap.on(db.restoring().client(), "renameCollection")) {
            restore = db.restoring().start(good, "--only", db.db());
            rename.awaitHits(1);
            db.run(command);
        }

        assertThat(restore.await().succeeded().json().getString("reason")).contains("cannot be undone exactly");
    }

    /** No block stops these. The first row shows that the restore's own changes to them do not count. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            none    | {ping: '%s'}
            added   | {updateZoneKeyRange: '%s', min: {k: 5}, max: {k: 6}, zone: 'near'}
            removed | {updateZoneKeyRange: '%s', min: {k: 1}, max: {k: 2}, zone: null}
            setting | {configureCollectionBalancing: '%s', chunkSize: 9}
            """)
    void aZoneOrBalancerSettingThatChangesLateDeniesTheUndo(String kind, String command) {
        Rewinding db = Rewinding.in(sandbox, "zoned_" + kind);
        String orders = db.db() + ".orders";
        db.shardByK("orders");
        db.admin("{addShardToZone: '%s', zone: 'near'}".formatted(db.shard(0)));
        db.admin("{updateZoneKeyRange: '%s', min: {k: 1}, max: {k: 2}, zone: 'near'}".formatted(orders));
        db.admin("{configureCollectionBalancing: '%s', chunkSize: 7}".formatted(orders));
        Snapshot good = db.remember();
        db.admin("{configureCollectionBalancing: '%s', chunkSize: 8}".formatted(orders));
        db.insert("orders", 1, _ -> "{k: 1}");
        Cli.Running restore;
        try (Trap rewrite =
                Trap.on(sandbox.cluster().shard(0).primary().client(), "delete", "namespace: '%s'".formatted(orders))) {
            restore = db.start(good, "--only", orders);
            rewrite.awaitHits(1);
            db.admin(command.formatted(orders));
        }

        assertThat(restore.await().succeeded().json().getString("reason"))
                .contains(kind.equals("none") ? "To undo it" : "cannot be undone exactly");
    }

    /** Drops come before any rename. The restore itself removes the ranges of what it drops or replaces. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRangeThatIsRemovedDuringTheSwitchDeniesTheUndo(boolean removed) {
        Rewinding db = Rewinding.in(sandbox, "unzoned" + removed);
        String range = "{updateZoneKeyRange: '" + db.db() + ".orders', min: {k: 1}, max: {k: 2}, zone: %s}";
        db.shardByK("orders");
        db.admin("{addShardToZone: '%s', zone: 'near'}".formatted(db.shard(0)));
        db.admin(range.formatted("'near'"));
        Snapshot good = db.remember();
        db.shardByK("surplus");
        Cli.Running restore;
        try (Trap drop = Trap.on(db.restoring().client(), "drop")) {
            restore = db.restoring().start(good, "--only", db.db());
            drop.awaitHits(1);
            if (removed) {
                db.admin(range.formatted("null"));
            }
        }

        assertThat(restore.await().succeeded().json().getString("reason"))
                .contains(removed ? "cannot be undone exactly" : "To undo it");
    }

    /** More errors in a row than a restore has attempts. */
    @Test
    void aRestoreOfOneDocumentOutlastsMigrations() {
        Rewinding db = withCollections("migrating", "orders");
        db.insert("orders", 1, _ -> "{_id: 'moved'}");
        Snapshot good = db.remember();
        db.delete("orders", "{_id: 'moved'}");
        int migrationConflict = 272;
        db.admin("""
                {configureFailPoint: 'failCommand', mode: {times: 100},
                 data: {failCommands: ['insert'], namespace: 'migrating.orders', errorCode: %d}}""".formatted(migrationConflict));

        Attempts.restore(sandbox, good, "--only", "migrating.orders", "--id", "moved")
                .succeeded();

        assertThat(db.collection("orders").countDocuments(new Document("_id", "moved")))
                .isOne();
    }

    @Test
    void aCollectionThatIsRenamedOntoItDuringTheSwitchDeniesTheUndo() {
        Rewinding db = withCollections("onto", "orders", "newer");
        Snapshot good = db.remember();
        Cli.Running restore;
        try (Trap rename = Trap.on(db.restoring().client(), "renameCollection")) {
            restore = db.restoring().start(good, "--only", "onto.orders");
            rename.awaitHits(1);
            db.admin("{renameCollection: 'onto.newer', to: 'onto.orders', dropTarget: true}");
        }

        assertThat(restore.await().succeeded().json().getString("reason")).contains("cannot be undone exactly");
    }

    @Test
    void aRewindsOwnChangesToDefinitionsAreNotTakenForAClients() {
        Rewinding db = withCollections("redefined", "orders", "renamed");
        db.run("""
                {createIndexes: 'orders', indexes: [{key: {a: 1}, name: 'dropped'}, {key: {b: 1}, name: 'hidden'},
                    {key: {at: 1}, name: 'at', expireAfterSeconds: 60}]}""");
        db.run("{create: 'all', viewOn: 'orders', pipeline: []}");
        db.insert("system.js", 1, _ -> "{_id: 'kept'}");
        Snapshot good = db.remember();
        db.run("{dropIndexes: 'orders', index: 'dropped'}");
        db.run("{collMod: 'orders', index: {name: 'hidden', hidden: true}}");
        db.run("{createIndexes: 'orders', indexes: [{key: {c: 1}, name: 'surplus'}]}");
        db.run("{drop: 'all'}");
        db.run("{create: 'all', timeseries: {timeField: 't'}}");
        db.run("{create: 'later', viewOn: 'orders', pipeline: []}");
        db.insert("system.js", 1, _ -> "{_id: 'surplus'}");
        db.rename("renamed", "away");

        Cli.Result result = db.start(good, "--only", db.db()).await();

        assertThat(result.succeeded().json().getString("reason"))
                .contains("To undo it")
                .doesNotContain("blocked", "loaded");
    }

    @Test
    void noTransactionIsKeptByHalf() {
        String[] names = {"a", "b", "c", "d", "e", "f"};
        Rewinding db = withCollections("transfers", names);
        Snapshot good = db.remember();
        AtomicInteger next = new AtomicInteger();

        try (RepeatedWrite _ = new RepeatedWrite(Duration.ZERO, () -> insertInto(db, next.incrementAndGet(), names))) {
            db.restoring().restore(good, "--only", "transfers", "--no-undo");
        }

        assertThat(List.of(names)).allSatisfy(name -> assertThat(ids(db, name)).isEqualTo(ids(db, "a")));
        assertThat(sandbox.cli().run("events").out()).contains("clients are writing to transfers");
    }

    @ParameterizedTest
    @ValueSource(strings = {"load", "rewind"})
    void aTransactionThatIsOpenBeforeTheSwitchCannotCommitInIt(String method) {
        Rewinding db = withCollections("open_" + method, "orders");
        Snapshot good = db.remember();
        try (ClientSession session = db.restoring().client().startSession()) {
            session.startTransaction();
            db.collection("orders").insertOne(session, withId(1));

            Cli.Result result = Attempts.restore(sandbox, good, "--only", db.db() + ".orders", "--method", method);

            assertThat(result.succeeded().json().getString("reason")).contains("blocked", "To undo it");
            assertThatThrownBy(session::commitTransaction).isInstanceOf(MongoException.class);
        }
    }

    @Test
    void norCanOneThatCreatesTheCollection() {
        Rewinding db = withCollections("creating", "other");
        db.collection("orders").insertOne(withId(0));
        Snapshot good = db.remember();
        db.collection("orders").drop();
        try (ClientSession session = db.restoring().client().startSession()) {
            session.startTransaction();
            db.collection("orders").insertOne(session, withId(1));

            Cli.Result result = Attempts.restore(sandbox, good, "--only", "creating.orders", "--method", "load");

            assertThat(result.succeeded().json().getString("reason")).contains("blocked", "To undo it");
            assertThatThrownBy(session::commitTransaction).isInstanceOf(MongoException.class);
        }
    }

    @Test
    void anOpenTransactionOnAnotherCollectionIsLeftAlone() {
        Rewinding db = withCollections("unopened", "orders");
        Rewinding other = withCollections("opened", "orders");
        // A shard aborts a transaction that is the first to ask it for a name.
        assertThat(other.collection("absent").find().first()).isNull();
        Snapshot good = db.remember();
        try (ClientSession session = db.restoring().client().startSession()) {
            session.startTransaction();
            other.collection("orders").insertOne(session, withId(1));
            assertThat(other.collection("absent").find(session).first()).isNull();

            assertThat(db.restoring().restore(good, "--only", "unopened.orders").getString("reason"))
                    .doesNotContain("blocked");
            session.commitTransaction();
        }
        assertThat(ids(other, "orders")).contains(1);
    }

    @Test
    void aTransactionThatBeginsDuringTheSwitchDeniesSuccessAndTheUndo() {
        Rewinding db = withCollections("late", "a", "b");
        Snapshot good = db.remember();
        Cli.Running restore;
        try (Trap rename = Trap.on(db.restoring().client(), "renameCollection")) {
            restore = db.restoring().start(good, "--only", "late");
            rename.awaitHits(1);
            insertInto(db, 1, "a", "b");
        }

        Cli.Result result = restore.await();

        assertThat(result.status()).as(result.toString()).isOne();
        assertThat(result.json().getString("reason"))
                .contains("every document is restored, but a client's transaction", "cannot be undone exactly")
                .doesNotContain("To undo it");
        sandbox.cli().json("backup");
    }

    @Test
    void aClientsTransactionOfSeveralOplogEntriesDeniesTheUndo() {
        Rewinding db = withCollections("batch", "orders");
        Snapshot good = db.remember();
        Cli.Running restore;
        try (Trap rename = Trap.on(db.restoring().client(), "renameCollection");
                ClientSession session = db.restoring().client().startSession()) {
            restore = db.restoring().start(good, "--only", "batch.orders");
            rename.awaitHits(1);
            session.withTransaction(() ->
                    db.collection("orders").insertMany(session, List.of(padded(1, 9_000_000), padded(2, 9_000_000))));
        }

        assertThat(restore.await().succeeded().json().getString("reason")).contains("cannot be undone exactly");
    }

    /** The document leaves no room in its entry for the write to the fence. */
    @Test
    void aRewindsOwnTransactionOfSeveralOplogEntriesDoesNot() {
        Rewinding db = withCollections("bulky", "orders");
        db.collection("orders").insertOne(padded(1, (16 << 20) - 100));
        Snapshot good = db.remember();
        db.delete("orders", "{_id: 1}");

        Cli.Result result = db.start(good, "--only", "bulky.orders").await();

        assertThat(result.succeeded().json().getString("reason")).contains("Rewound 1 document", "To undo it");
    }

    @Test
    void aRewindThatOverwritesALateWriteOffersNoExactUndo() {
        Rewinding db = withCollections("overwritten", "orders");
        Snapshot good = db.remember();
        db.insert("orders", 1, _ -> "{_id: 1}");
        Cli.Running restore;
        try (Trap rewrite =
                Trap.on(sandbox.cluster().shard(0).primary().client(), "delete", "namespace: 'overwritten.orders'")) {
            restore = db.start(good, "--only", "overwritten.orders");
            rewrite.awaitHits(1);
            db.update("orders", "{_id: 1}", "{$set: {late: 1}}");
        }

        assertThat(restore.await().succeeded().json().getString("reason")).contains("cannot be undone exactly");
    }

    @ParameterizedTest
    @ValueSource(strings = {"load", "rewind"})
    void itsOwnWritesAreNotTakenForAClients(String method) {
        Rewinding db = withCollections("quiet_" + method, "orders");
        db.run("{create: 'visits', timeseries: {timeField: 't'}}");
        db.run("{create: 'all', viewOn: 'orders', pipeline: []}");
        Snapshot good = db.remember();
        db.run("{drop: 'all'}");
        db.delete("orders", "{}");

        Cli.Result result = Attempts.restore(sandbox, good, "--only", db.db(), "--method", method);

        assertThat(result.succeeded().json().getString("reason"))
                .contains("To undo it")
                .doesNotContain("blocked");
    }

    @Test
    void undoingSingleDocumentsBringsBackTheLastWriteBeforeTheCommit() {
        Rewinding db = Rewinding.in(sandbox, "last");
        db.insert("orders", 1, _ -> "{_id: 7}");
        Snapshot good = db.remember();
        Document done = restoreSeven(db, good, () -> db.update("orders", "{}", "{$set: {late: 1}}"))
                .json();

        Attempts.undo(sandbox, done, "--only", "last.orders", "--id", "7");

        assertThat(db.collection("orders").find().first()).containsKey("late");
    }

    /** A {@code deleteMany} is logged as expiry is. */
    @Test
    void expiryDoesNotMakeItBlockWrites() {
        Rewinding db = Rewinding.in(sandbox, "expiring");
        db.insert("sessions", 10_000, "{_id: %d}"::formatted);
        Snapshot good = db.remember();
        AtomicInteger next = new AtomicInteger();

        try (RepeatedWrite _ =
                new RepeatedWrite(OFTEN, () -> db.delete("sessions", "{_id: %d}".formatted(next.getAndIncrement())))) {
            assertThat(db.restoring().restore(good, "--only", "expiring").getString("reason"))
                    .doesNotContain("blocked");
        }
    }

    @Test
    void aTimeThatIsWithdrawnDuringTheFillIsRefused() {
        Rewinding db = withCollections("withdrawn", "orders");
        ClusterTime since = ClusterTime.of(db.remember().time());
        Snapshot bad = db.remember();
        insertInto(db, 1, "orders");
        String until = ClusterTime.of(db.remember().time()).toString();
        Cli.Running restore;
        try (Trap fill = Trap.on(sandbox.cluster().shard(0).primary().client(), "insert")) {
            restore = db.restoring().start(bad, "--only", "withdrawn");
            fill.awaitHits(1);
            sandbox.cli()
                    .json("withdraw", "--since", since.toString(), "--until", until, "--only", "withdrawn", "--yes");
        }

        Cli.Result result = restore.await();
        sandbox.cli()
                .json(
                        "withdraw",
                        "--reverse",
                        "--since",
                        since.toString(),
                        "--until",
                        until,
                        "--only",
                        "withdrawn",
                        "--yes");

        Attempts.assertRefused(result, "is withdrawn", "No live data was changed");
        assertThat(ids(db, "orders")).containsExactlyInAnyOrder(0, 1);
    }

    @Test
    void aDocumentThatAppearsAfterTheLookForItIsNotDoubled() {
        Rewinding db = Rewinding.in(sandbox, "doubled");
        db.shardByK("orders");
        db.move("orders", 10, 20, 1, true);
        db.insert("orders", 1, _ -> "{_id: 7, k: 1}");
        Snapshot good = db.remember();
        db.delete("orders", "{}");

        Cli.Result result = restoreSeven(db, good, () -> db.insert("orders", 1, _ -> "{_id: 7, k: 11}"));

        Attempts.assertRefused(result, "another shard key", "No live data was changed");
        assertThat(db.collection("orders").countDocuments()).isOne();
    }

    @Test
    void aDocumentThatIsBackIsReportedSoThoughAnotherShardFails() {
        Rewinding db = Rewinding.in(sandbox, "reported");
        db.insert("orders", 1, _ -> "{_id: 7}");
        Snapshot good = db.remember();
        db.delete("orders", "{}");

        Cli.Result result = restoreSeven(db, good, () -> failNoOpsOnSecondShard("alwaysOn"));
        failNoOpsOnSecondShard("off");

        assertThat(result.succeeded().json().getString("reason")).contains("To undo it");
        assertThat(ids(db, "orders")).containsExactly(7);
    }

    /** {@code meanwhile} runs when the transaction has begun, and has not reached the collection. */
    private static Cli.Result restoreSeven(Rewinding db, Snapshot to, Runnable meanwhile) {
        String hang = "{configureFailPoint: 'hangDuringBatchUpdate', mode: '%s', data: {nss: 'admin.cutline.tickets'}}";
        long hits = onConfig(hang.formatted("alwaysOn")).getNumber("count").longValue();
        Cli.Running restore = db.restoring().start(to, "--only", db.db() + ".orders", "--id", "7");
        try {
            onConfig("{waitForFailPoint: 'hangDuringBatchUpdate', timesEntered: %d, maxTimeMS: 90000}"
                    .formatted(hits + 1));
            meanwhile.run();
        } finally {
            onConfig(hang.formatted("off"));
        }
        return restore.await();
    }

    private static BsonDocument padded(int id, int bytes) {
        return withId(id).append("pad", new BsonBinary(new byte[bytes]));
    }

    private static BsonDocument onConfig(String command) {
        return Menagerie.run(sandbox.cluster().config().primary().client(), "admin", command);
    }

    private static void failNoOpsOnSecondShard(String mode) {
        Menagerie.run(
                sandbox.cluster().shard(1).primary().client(),
                "admin",
                "{configureFailPoint: 'failCommand', mode: '%s', data: {failCommands: ['appendOplogNote'], errorCode: 8}}"
                        .formatted(mode));
    }

    private static Rewinding withCollections(String name, String... collections) {
        Rewinding db = Rewinding.in(sandbox, name);
        List.of(collections).forEach(collection -> db.collection(collection).insertOne(withId(0)));
        return db;
    }

    private static void insertInto(Rewinding db, int id, String... collections) {
        try (ClientSession session = db.restoring().client().startSession()) {
            session.startTransaction();
            List.of(collections).forEach(name -> db.collection(name).insertOne(session, withId(id)));
            session.commitTransaction();
        }
    }

    private static BsonDocument withId(int id) {
        return new BsonDocument("_id", new BsonInt32(id));
    }

    private static Set<String> names(Rewinding db) {
        return db.restoring()
                .client()
                .getDatabase(db.db())
                .listCollectionNames()
                .into(new HashSet<>());
    }

    private static Set<Integer> ids(Rewinding db, String name) {
        return db.collection(name).distinct("_id", Integer.class).into(new HashSet<>());
    }
}
