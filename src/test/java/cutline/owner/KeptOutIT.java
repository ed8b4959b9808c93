package cutline.owner;

import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.MongoNamespace;
import com.mongodb.WriteConcern;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.MongoDatabase;
import com.mongodb.client.model.Aggregates;
import com.mongodb.client.model.Field;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.RenameCollectionOptions;
import cutline.archive.Archive;
import cutline.archive.Base;
import cutline.archive.Erasures;
import cutline.archive.Manifest;
import cutline.base.ClusterTime;
import cutline.kit.Lab;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.LocalStore;
import cutline.lab.sandbox.Sandbox;
import cutline.past.ClusterAt;
import cutline.past.CollectionAt;
import cutline.run.KeyRange;
import cutline.run.RunReader;
import cutline.run.RunRef;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.bson.BsonInt32;
import org.bson.Document;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Erased and excluded documents stay out of a replica set whose store gets damaged, and is lost in the end. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class KeptOutIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static Sandbox sandbox;
    private static Shop shop;
    private static Cli cli;
    private static Snapshot beforeStaffBecameCrew;

    @BeforeAll
    static void backUp() {
        sandbox = LAB.sandbox(ClusterSpec.replicaSet().members(1).testCommands());
        collection("customers")
                .insertMany(IntStream.range(0, 5)
                        .mapToObj(id -> new Document("_id", id))
                        .toList());
        collection("cards").insertOne(new Document("_id", 1));
        shop = Shop.open(sandbox);
        cli = shop.cli();
    }

    @Test
    @Order(1)
    void aCollectionThatGetsNoMoreWritesIsNotInLaterBackups() {
        ClusterTime before = now();
        cli.json("init", "--exclude", "shop.cards");
        Await.until("it to be missing", Duration.ofMinutes(1), () -> {
            ClusterTime time = now();
            return ClusterAt.of(shop.archive().view(), time).isExcluded("shop", "cards");
        });

        assertThat(cli.run("get", "shop.cards", "--id", "1", "--time", before.toString())
                        .status())
                .isZero();
    }

    @Test
    @Order(2)
    void whatAnAggregationWritesToAnExcludedCollectionIsNotStored() {
        ClusterTime before = now();
        writeOut("secret", "cards");
        writeOut("public", "report");

        assertThat(loggedSince(before)).doesNotContain("secret").contains("public");
    }

    @Test
    @Order(2)
    void norIsItStoredByALogOrACopyThatMeetsTheAggregationAtWork() {
        ClusterTime before = now();
        whileUnfinished(() -> shop.backUp("--full"), () -> writeOut("secret", "cards"));
        whileUnfinished(KeptOutIT::now, () -> writeOut("public", "report"));

        assertThat(loggedSince(before)).doesNotContain("secret").contains("public");
        Base image = shop.archive().view().groups().getFirst().bases().getLast();
        assertThat(image.time()).isGreaterThan(before);
        assertThat(contentOf(new Manifest(shop.archive().store(), image.manifest()).runs(), before))
                .doesNotContain("secret");
    }

    @Test
    @Order(2)
    void norBesideAnAggregationWhoseOutputIsKept() {
        ClusterTime before = now();
        whileUnfinished(KeptOutIT::now, () -> writeOut("public", "report"), () -> writeOut("secret", "cards"));

        assertThat(loggedSince(before)).doesNotContain("secret").contains("public");
    }

    @Test
    @Order(2)
    void outputsThatCannotBeToldApartAreStoredOnlyOnceTheyTakeAKeptName() {
        ClusterTime before = now();
        MongoCollection<Document> secret = unexplainedOutput();
        MongoCollection<Document> kept = unexplainedOutput();
        secret.insertOne(new Document("note", "secret"));
        kept.createIndex(new Document("note", 1));
        kept.insertMany(List.of(new Document("_id", 1).append("note", "public"), new Document("_id", 2)));
        assertThat(loggedSince(before)).doesNotContain("secret", "public");

        kept.insertOne(new Document("_id", 3));
        rename(secret, "cards");
        rename(kept, "report");

        assertThat(loggedSince(before)).doesNotContain("secret");
        assertStored("report", 3, 2);
    }

    @Test
    @Order(2)
    void oneThatOnlyACopyHasLeftOutIsWholeThenToo() {
        MongoCollection<Document> kept = unexplainedOutput();
        shop.backUp("--full");

        rename(kept, "report");

        assertStored("report", 0, 1);
    }

    @Test
    @Order(3)
    void aDocumentThatIsCreatedOnceTheRecordIsMadeIsNoReasonToRefuse() {
        collection("customers").deleteOne(Filters.eq(0));
        Erasures erasures = shop.archive().erasures();

        Cli.Running forget = cli.start("forget", "shop.customers", "--id", "0", "--yes");
        Await.until("the record", () -> !erasures.from(ClusterTime.MIN).isEmpty());
        collection("customers").insertOne(new Document("_id", 0));

        forget.await().succeeded();
    }

    @Test
    @Order(4)
    void theIdsOfARestoreLeaveTheControlTables() {
        collection("customers").insertOne(new Document("_id", "ann@example.com"));
        Snapshot withIt = shop.remember();
        collection("customers").deleteOne(Filters.eq("ann@example.com"));
        shop.restore(withIt, "--only", "shop.customers", "--id", "ann@example.com")
                .succeeded();
        collection("customers").deleteOne(Filters.eq("ann@example.com"));

        cli.json("forget", "shop.customers", "--id", "ann@example.com", "--yes");

        MongoDatabase admin = sandbox.cluster().client().getDatabase("admin");
        assertThat(Stream.of("cutline.state", "cutline.events", "cutline.commands")
                        .flatMap(table -> admin.getCollection(table).find().into(new ArrayList<>()).stream()))
                .noneMatch(row -> row.toString().contains("ann@example.com"));
    }

    @Test
    @Order(5)
    void forgetWorksOverDamageThatHasBeenMended() {
        Archive archive = shop.archive();
        archive.store()
                .delete(archive.view().groups().getFirst().bases().getFirst().manifest());
        assertThat(cli.run("verify", "--store-only").status()).isOne();
        shop.backUp();
        ClusterTime mended = now();
        collection("customers").deleteOne(Filters.eq(1));

        cli.json("forget", "shop.customers", "--id", "1", "--yes");

        assertThat(cli.run("get", "shop.customers", "--id", "1", "--time", mended.toString())
                        .err())
                .contains("was erased");
    }

    @Test
    @Order(6)
    void theStoreThatACollectionWasLoadedFromDoesNotBringThemBack() {
        collection("staff").insertMany(List.of(new Document("_id", 1), new Document("_id", 2)));
        beforeStaffBecameCrew = shop.remember();
        collection("staff").renameCollection(new MongoNamespace(Shop.DATABASE, "crew"));
        collection("crew").aggregate(List.of(Aggregates.out("crew"))).toCollection();
        collection("guests").insertMany(List.of(new Document("_id", 1), new Document("_id", 2)));
        Snapshot underAnotherUuid = shop.remember();
        collection("guests").aggregate(List.of(Aggregates.out("guests"))).toCollection();
        Snapshot withIt = shop.remember();
        String[] fromOld = {
            "--from",
            sandbox.store().url(),
            "--endpoint",
            sandbox.store().endpoint(),
            "--only",
            "shop.guests",
            "--method",
            "load"
        };
        shop.restore(withIt, "--only", "shop.guests", "--method", "load").succeeded();
        cli.json("init", "--store", sandbox.store().url() + "-next", "--schedule", "off");
        shop.backUp();
        collection("guests").deleteOne(Filters.eq(1));
        cli.json("forget", "shop.guests", "--id", "1", "--yes");

        for (Snapshot time : List.of(underAnotherUuid, withIt)) {
            shop.restore(time, fromOld).succeeded();

            assertThat(collection("guests").distinct("_id", Integer.class)).containsExactly(2);
        }
    }

    @Test
    @Order(7)
    void norDoesOneThatWasOnlyLeftWhateverNameAndUuidTheCollectionHadThere() {
        collection("crew").deleteOne(Filters.eq(1));
        cli.json("forget", "shop.crew", "--id", "1", "--yes");

        LocalStore left = sandbox.store();
        shop.restore(beforeStaffBecameCrew, "--from", left.url(), "--endpoint", left.endpoint(), "--only", "shop.staff")
                .succeeded();

        assertThat(collection("staff").distinct("_id", Integer.class)).containsExactly(2);
    }

    @Test
    @Order(8)
    void anOlderCopyDoesNotBringThemBackOnceTheStoreIsLost() {
        try (LocalStore other = new LocalStore(LAB.newFolder())) {
            other.start();
            Snapshot withIt = shop.remember();
            cli.json("copy", "--to", other.url(), "--to-endpoint", other.endpoint());
            collection("customers").deleteMany(Filters.in("_id", 2, 3));
            cli.json("forget", "shop.customers", "--id", "2", "--yes");
            sandbox.store().process().kill();

            shop.restore(withIt, "--from", other.url(), "--endpoint", other.endpoint(), "--no-undo")
                    .succeeded();

            assertThat(collection("customers").distinct("_id", Integer.class)).containsExactlyInAnyOrder(0, 3, 4);
        }
    }

    /** A working collection that no running operation accounts for. */
    private static MongoCollection<Document> unexplainedOutput() {
        String name = "tmp.agg_out." + UUID.randomUUID();
        sandbox.cluster().client().getDatabase(Shop.DATABASE).createCollection(name);
        return collection(name).withWriteConcern(WriteConcern.MAJORITY);
    }

    private static void rename(MongoCollection<Document> working, String name) {
        working.renameCollection(
                new MongoNamespace(Shop.DATABASE, name), new RenameCollectionOptions().dropTarget(true));
    }

    private static void assertStored(String name, int documents, int indexes) {
        ClusterTime time = now();
        ClusterAt stored = ClusterAt.of(shop.archive().view(), time);
        CollectionAt found = stored.collection(Shop.DATABASE, name).orElseThrow();
        assertThat(found.indexes()).hasSize(indexes);
        assertThat(stored.find(found, List.of(new BsonInt32(1), new BsonInt32(2), new BsonInt32(3))))
                .hasSize(documents);
    }

    private static void writeOut(String note, String target) {
        collection("orders")
                .aggregate(List.of(Aggregates.set(new Field<>("note", note)), Aggregates.out(target)))
                .toCollection();
    }

    /** Starts the aggregations in turn, and holds each between its last insert and its rename. */
    private static void whileUnfinished(Runnable meanwhile, Runnable... aggregations) {
        String point = "outWaitBeforeTempCollectionRename";
        MongoDatabase admin = sandbox.cluster().client().getDatabase("admin");
        admin.runCommand(new Document("configureFailPoint", point).append("mode", "alwaysOn"));
        List<CompletableFuture<Void>> running = new ArrayList<>();
        try {
            for (Runnable aggregation : aggregations) {
                running.add(CompletableFuture.runAsync(aggregation, Thread::startVirtualThread));
                Await.until("its last insert", () -> filledOutputs() == running.size());
            }
            // So that the present is after those inserts, which ask for no majority.
            collection("ticks").withWriteConcern(WriteConcern.MAJORITY).insertOne(new Document());
            meanwhile.run();
        } finally {
            admin.runCommand(new Document("configureFailPoint", point).append("mode", "off"));
        }
        running.forEach(CompletableFuture::join);
    }

    private static long filledOutputs() {
        long orders = collection("orders").countDocuments();
        return sandbox
                .cluster()
                .client()
                .getDatabase(Shop.DATABASE)
                .listCollectionNames()
                .into(new ArrayList<>())
                .stream()
                .filter(name ->
                        name.startsWith("tmp.agg_out.") && collection(name).countDocuments() == orders)
                .count();
    }

    private static String loggedSince(ClusterTime before) {
        ClusterTime after = now();
        return contentOf(
                shop.archive().view().groups().getFirst().logRuns(before, after).all(), before);
    }

    private static String contentOf(List<RunRef> runs, ClusterTime after) {
        return new RunReader(shop.archive().store())
                .scan(runs, KeyRange.ALL).toList().stream()
                        .filter(version -> version.time().isAfter(after))
                        .map(version -> new String(version.body(), StandardCharsets.ISO_8859_1))
                        .collect(Collectors.joining());
    }

    private static ClusterTime now() {
        return ClusterTime.of(shop.remember().time());
    }

    private static MongoCollection<Document> collection(String name) {
        return sandbox.cluster().client().getDatabase(Shop.DATABASE).getCollection(name);
    }
}
