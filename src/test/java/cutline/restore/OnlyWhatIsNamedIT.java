package cutline.restore;

import static cutline.restore.Attempts.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.client.ClientSession;
import com.mongodb.client.MongoClient;
import cutline.base.ClusterTime;
import cutline.kit.Lab;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Sandbox;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.bson.BsonDocument;
import org.bson.Document;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Names and ids that are easily taken for others. Each test has a database of its own. */
final class OnlyWhatIsNamedIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static Sandbox sandbox;

    @BeforeAll
    static void start() {
        sandbox =
                Rewinding.backedUp(LAB.sandbox(ClusterSpec.sharded(2).members(1).testCommands()));
    }

    @Test
    void anIdIsNotOneThatTheCollationTakesForIt() {
        Rewinding db = Rewinding.in(sandbox, "collated");
        db.run("{create: 'people', collation: {locale: 'en', strength: 2}}");
        db.admin("{shardCollection: 'collated.people', key: {k: 1}, collation: {locale: 'simple'}}");
        db.move("people", 10, 20, 1, true);
        insert(db, "people", "{_id: 'anna', k: 1}", "{_id: 'Anna', k: 11}");
        Snapshot good = db.remember();
        db.update("people", "{k: 1}", "{$set: {bad: 1}}");

        restore(good, "--only", "collated.people", "--id", "\"anna\"").succeeded();

        db.restoring().assertHolds(good);
    }

    @Test
    void anotherTenantsDocumentWithTheSameIdStays() {
        Rewinding db = tenants("tenants");
        insert(db, "orders", "{_id: 7, k: 1}", "{_id: 8, k: 1}");
        Snapshot good = db.remember();
        insert(db, "orders", "{_id: 7, k: 11}", "{_id: 8, k: 11}");
        db.update("orders", "{_id: 7, k: 1}", "{$set: {bad: 1}}");
        db.delete("orders", "{_id: 8, k: 1}");
        Snapshot damaged = db.remember();

        Document first = restore(good, "--only", "tenants.orders", "--id", "7")
                .succeeded()
                .json();
        Cli.Result unsure = restore(good, "--only", "tenants.orders", "--id", "8");
        Document second = restore(good, "--only", "tenants.orders", "--id", "{_id: 8, k: 1}")
                .succeeded()
                .json();

        assertRefused(unsure, "--id '{\"_id\": 8, \"k\": 1}'");
        assertThat(sandbox.cli().run("events").out())
                .contains("put this one back beside it with --id ...")
                .doesNotContain("--id '{");
        assertHolds(db, "orders", "{_id: 7, k: 1}", "{_id: 8, k: 1}", "{_id: 7, k: 11}", "{_id: 8, k: 11}");
        undo(second, "--only", "tenants.orders", "--id", "{_id: 8, k: 1}");
        undo(first, "--only", "tenants.orders", "--id", "7");
        db.restoring().assertHolds(damaged);
    }

    @Test
    void oneOfTwoDocumentsThatSharedAnIdMustBeChosen() {
        Rewinding db = tenants("twins");
        insert(db, "orders", "{_id: 7, k: 1}", "{_id: 7, k: 11}");
        Snapshot good = db.remember();
        db.update("orders", "{}", "{$set: {later: 1}}");

        assertRefused(restore(good, "--only", "twins.orders", "--id", "7"), "\"k\": 1}", "\"k\": 11}");
        restore(good, "--only", "twins.orders", "--id", "{_id: 7, k: 11}").succeeded();

        assertHolds(db, "orders", "{_id: 7, k: 1, later: 1}", "{_id: 7, k: 11}");
    }

    @Test
    void aDocumentIsFollowedThroughAChangeOfItsShardKey() {
        Rewinding db = tenants("moved");
        insert(db, "orders", "{_id: 7, k: 1}", "{_id: 8, k: 1}");
        Snapshot good = db.remember();
        try (ClientSession session = db.restoring().client().startSession()) {
            for (List<String> update : List.of(
                    List.of("{_id: 7, k: 1}", "{$set: {k: 11}}"), List.of("{_id: 8, k: 1}", "{$set: {k: 2}}"))) {
                db.collection("orders")
                        .updateOne(
                                session, BsonDocument.parse(update.getFirst()), BsonDocument.parse(update.getLast()));
            }
        }

        Document done = restore(good, "--only", "moved.orders", "--id", "7", "--id", "8")
                .succeeded()
                .json();

        db.restoring().assertHolds(good);
        undo(done, "--only", "moved.orders", "--id", "7", "--id", "8");
        assertHolds(db, "orders", "{_id: 7, k: 11}", "{_id: 8, k: 2}");
    }

    @Test
    void aDocumentThatOnlyCameToTheSamePlaceIsNotTakenForIt() {
        Rewinding db = tenants("strangers");
        insert(db, "orders", "{_id: 7, k: 1}", "{_id: 8, k: 1}");
        Snapshot good = db.remember();
        changeKey(db, "{_id: 7, k: 1}", 11);
        db.delete("orders", "{_id: 7}");
        insert(db, "orders", "{_id: 7, k: 11, theirs: true}");

        assertRefused(restore(good, "--only", "strangers.orders", "--id", "7"), "another shard key");

        db.shardByK("next");
        insert(db, "next", "{_id: 8, k: 11, theirs: true}");
        db.admin("{renameCollection: 'strangers.next', to: 'strangers.orders', dropTarget: true}");

        assertRefused(restore(good, "--only", "strangers.orders", "--id", "8"), "another shard key");
    }

    @Test
    void aDocumentThatIsNamedWithItsShardKeyIsFollowedToo() {
        Rewinding db = tenants("keyed");
        insert(db, "orders", "{_id: 7, k: 1}", "{_id: 8, k: 1}");
        Snapshot good = db.remember();
        changeKey(db, "{_id: 7, k: 1}", 11);
        db.delete("orders", "{_id: 8}");
        String[] both = {"--only", "keyed.orders", "--id", "{_id: 7, k: 1}", "--id", "8"};

        Document done = restore(good, both).succeeded().json();

        assertHolds(db, "orders", "{_id: 7, k: 1}", "{_id: 8, k: 1}");
        changeKey(db, "{_id: 8, k: 1}", 12);
        undo(done, both);
        assertHolds(db, "orders", "{_id: 7, k: 11}");
    }

    /** Only the key that is in force keeps arrays out. */
    @Test
    void anArrayOnThePathOfAnEarlierOrLaterShardKeyIsNoObstacle() {
        Rewinding db = Rewinding.in(sandbox, "rekeyed");
        db.admin("{shardCollection: 'rekeyed.orders', key: {'to.zip': 1}}");
        insert(db, "orders", "{_id: 7, k: {n: 1}}", "{_id: 8, to: {zip: 1}, k: [{n: 1}]}");
        Snapshot good = db.remember();
        db.collection("orders").drop();
        db.admin("{shardCollection: 'rekeyed.orders', key: {'k.n': 1}}");
        insert(db, "orders", "{_id: 7, to: [{zip: 2}], k: {n: 1}}");

        assertRefused(restore(good, "--only", "rekeyed.orders", "--id", "8"), "an array", "k.n");
        restore(good, "--only", "rekeyed.orders", "--id", "7").succeeded();

        assertHolds(db, "orders", "{_id: 7, k: {n: 1}}");
    }

    @Test
    void anOrphanInTheWayIsDeleted() {
        Rewinding db = Rewinding.in(sandbox, "orphaned");
        db.shardByK("orders");
        insert(db, "orders", "{_id: 7, k: 1}");
        Snapshot good = db.remember();
        changeKey(db, "{_id: 7, k: 1}", 11);
        db.move("orders", 10, 20, 1, false);

        restore(good, "--only", "orphaned.orders", "--id", "7").succeeded();

        assertHolds(db, "orders", "{_id: 7, k: 1}");
    }

    /** Each try reads all the documents again, so one for each orphan would outlast the restore's patience. */
    @Test
    void manyOrphansCostOneMoreTry() {
        Rewinding db = Rewinding.in(sandbox, "orphanage");
        db.shardByK("orders");
        db.insert("orders", 5, "{_id: %d, k: 1}"::formatted);
        Snapshot good = db.remember();
        db.delete("orders", "{}");
        db.insert("orders", 5, "{_id: %d, k: 11}"::formatted);
        db.move("orders", 10, 20, 1, false);
        db.delete("orders", "{}");
        long before = abortedTransactions();

        restore(good, "--only=orphanage.orders", "--id=0", "--id=1", "--id=2", "--id=3", "--id=4")
                .succeeded();

        assertThat(db.collection("orders").countDocuments()).isEqualTo(5);
        assertThat(abortedTransactions() - before).isLessThan(5);
    }

    private static long abortedTransactions() {
        return Menagerie.run(sandbox.cluster().routers().getFirst().client(), "admin", "{serverStatus: 1}")
                .getDocument("transactions")
                .getNumber("totalAborted")
                .longValue();
    }

    @Test
    void anotherTenantsDocumentInTheWayIsNotTakenForAnOrphan() {
        Rewinding db = Rewinding.in(sandbox, "neighbour");
        db.shardByK("orders");
        insert(db, "orders", "{_id: 7, k: 1}");
        Snapshot good = db.remember();
        db.delete("orders", "{}");
        insert(db, "orders", "{_id: 7, k: 2}");

        assertRefused(
                restore(good, "--only", "neighbour.orders", "--id", "{_id: 7, k: 1}"),
                "holds another with that _id",
                "No live data was changed");
        assertHolds(db, "orders", "{_id: 7, k: 2}");
    }

    @Test
    void aWriteConflictDoesNotEndTheLeadersAttempt() {
        Rewinding db = Rewinding.in(sandbox, "busy");
        insert(db, "stock", "{_id: 1, price: 10}");
        Snapshot good = db.remember();
        db.update("stock", "{}", "{$set: {price: 0}}");
        MongoClient shard = sandbox.cluster().shard(0).primary().client();
        Menagerie.run(
                shard,
                "admin",
                "{configureFailPoint: 'failCommand', mode: {times: 20}, data: {failCommands: ['delete'], errorCode: 112, failInternalCommands: true, namespace: 'busy.stock'}}");

        restore(good, "--only", "busy.stock", "--id", "1").succeeded();

        assertHolds(db, "stock", "{_id: 1, price: 10}");
        assertThat(sandbox.cli().run("events").out()).doesNotContain("cut short");
    }

    @Test
    void aNameThatEndsInASpaceOrIsAStarMeansItself() {
        Rewinding db = Rewinding.in(sandbox, "odd");
        List<String> names = List.of("orders", "orders ", "*", "dotted.");
        names.forEach(name -> insert(db, name, "{_id: 1, of: '%s'}".formatted(name)));
        Snapshot good = db.remember();
        names.forEach(name -> db.delete(name, "{}"));
        insert(db, "dotted. ", "{_id: 1}");
        String time = ClusterTime.of(good.time()).toString();
        Path out = LAB.newFolder();

        restore(good, "--only", "odd.orders ", "--only", "odd.*").succeeded();

        assertThat(names)
                .filteredOn(name -> db.collection(name).countDocuments() == 1)
                .containsExactly("orders ", "*");
        assertRefused(restore(good, "--only", "odd.dotted. "), "did not exist");
        assertRefused(restore(good, "--only", "odd.orders", "--as", "odd.orders "), "never overwrites");
        assertThat(restore(good, "--only", "odd.orders \r").status()).isEqualTo(2);
        assertThat(restore(good, "--only", " odd.dotted.\r", "--dry-run").status())
                .isEqualTo(2);
        assertThat(sandbox.cli().json("get", "odd.orders ", "--id", "1", "--time", time))
                .containsEntry("of", "orders ");
        assertThat(sandbox.cli().run("history", "odd.orders ", "--id", "1").out())
                .contains("\"orders \"");
        assertThat(sandbox.cli().json("export", "--only", "odd.*", "--time", time, "--out", out.toString()))
                .containsEntry("collections", 1);
    }

    @Test
    void spacesAndAStarAreStillForgivenWhereNoSuchNameIsKnown() {
        Rewinding db = Rewinding.in(sandbox, "tidy");
        insert(db, "orders", "{_id: 'a'}", "{_id: 'b'}", "{_id: 'b '}");
        Snapshot good = db.remember();
        db.delete("orders", "{}");

        assertThat(restore(good, "--only", "tidy.orders", "--id", "b ").status())
                .isEqualTo(2);
        restore(good, "--only", " tidy.orders\r", "--id", "a\r").succeeded();
        assertHolds(db, "orders", "{_id: 'a'}");
        restore(good, "--only", "tidy.*").succeeded();

        db.restoring().assertHolds(good);
    }

    @Test
    void aNewNameThatTheServerWouldRefuseIsRefusedAtOnce() {
        Rewinding db = Rewinding.in(sandbox, "slip");
        insert(db, "orders", "{}");
        db.run("{create: 'look', viewOn: 'orders', pipeline: []}");
        Snapshot good = db.remember();

        for (String name : List.of(
                "slip..before", "é".repeat(32) + ".orders", "slip.tmp.agg_out.00000000-0000-4000-8000-000000000001")) {
            assertThat(restore(good, "--only", "slip.orders", "--as", name).status())
                    .as(name)
                    .isEqualTo(2);
        }
        assertRefused(restore(good, "--only", "slip.look", "--as", "slip." + "x".repeat(300)), "shorter --as");
    }

    /** Sharded by {@code k}, with 10 to 19 on the second shard. */
    @Test
    void documentsTooLargeForOneTransactionAreRefused() {
        Rewinding db = Rewinding.in(sandbox, "large");
        List<String> options = new ArrayList<>(List.of("--only", "large.scans"));
        for (int id = 0; id < 5; id++) {
            insert(db, "scans", "{_id: %d, image: '%s'}".formatted(id, "x".repeat(13_000_000)));
            options.addAll(List.of("--id", String.valueOf(id)));
        }
        Snapshot good = db.remember();
        db.collection("scans").deleteMany(new BsonDocument());

        assertRefused(restore(good, options.toArray(String[]::new)), "name fewer at a time");
        assertHolds(db, "scans");
    }

    private static Rewinding tenants(String name) {
        Rewinding db = Rewinding.in(sandbox, name);
        db.shardByK("orders");
        db.move("orders", 10, 20, 1, true);
        return db;
    }

    private static void changeKey(Rewinding db, String filter, int k) {
        db.collection("orders")
                .updateOne(BsonDocument.parse(filter), BsonDocument.parse("{$set: {k: %d}}".formatted(k)));
    }

    private static void insert(Rewinding db, String name, String... documents) {
        db.insert(name, documents.length, i -> documents[i]);
    }

    private static void assertHolds(Rewinding db, String name, String... documents) {
        assertThat(db.collection(name).find().into(new ArrayList<>()))
                .containsExactlyInAnyOrderElementsOf(
                        List.of(documents).stream().map(BsonDocument::parse).toList());
    }

    private static void undo(Document result, String... same) {
        assertThat(result.getString("reason")).contains("with the same --only and --id");
        Attempts.undo(sandbox, result, same);
    }

    private static Cli.Result restore(Snapshot to, String... options) {
        return Attempts.restore(sandbox, to, options);
    }
}
