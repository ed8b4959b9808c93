package cutline.open;

import static cutline.lab.sandbox.LocalStore.PREFIX;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.mongodb.ConnectionString;
import com.mongodb.MongoCommandException;
import com.mongodb.MongoCursorNotFoundException;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import com.mongodb.client.MongoCursor;
import cutline.base.Records;
import cutline.base.SystemClock;
import cutline.control.MemoryTable;
import cutline.control.RowCopies;
import cutline.kit.Lab;
import cutline.kit.Mongosh;
import cutline.kit.Opened;
import cutline.kit.StoredObjects;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Child;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Ports;
import cutline.mongo.ErrorCodes;
import cutline.past.ClusterAt;
import cutline.past.Name;
import cutline.past.Reading;
import cutline.restore.deferred.Deferral;
import cutline.store.ObjectStore;
import cutline.store.server.LocalStore;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.bson.BsonDocument;
import org.bson.Document;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** {@code cutline open}, as its clients and its operator see it. */
class OpenIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static final String OTHER_LOOPBACK = "127.0.0.2";

    private static StoredShop shop;

    @BeforeAll
    static void backUp() {
        shop = new StoredShop(LAB, ClusterSpec.DEFAULT_VERSION);
    }

    @Test
    void itServesWhatARouterGaveToItsLoginAloneAndLeavesNothing() {
        Path dir = LAB.newFolder().resolve("new");
        try (Opened opened = shop.open(dir, "--only", "sh*")) {
            shop.assertAllIsServed(opened);

            for (String change : List.of(
                    "{insert: 'orders', documents: [{}]}",
                    "{drop: 'orders'}",
                    "{aggregate: 'orders', pipeline: [{$out: 'copy'}], cursor: {}}",
                    "{createUser: 'me', pwd: 'secret', roles: []}")) {
                assertUnauthorized(opened.client(), "shop", change);
            }
            assertUnauthorized(opened.client(), "admin", "{setParameter: 1, ttlMonitorEnabled: true}");
            String address = new ConnectionString(opened.answer().getString("uri"))
                    .getHosts()
                    .getFirst();
            try (MongoClient stranger = MongoClients.create("mongodb://" + address + "/?directConnection=true")) {
                assertUnauthorized(stranger, "shop", "{find: 'orders'}");
            }
            int port = Integer.parseInt(address.substring(address.indexOf(':') + 1));
            assertThatThrownBy(() -> new Socket(OTHER_LOOPBACK, port).close()).isInstanceOf(ConnectException.class);
            assertThat(servers(dir))
                    .singleElement()
                    .extracting(server -> server.info().commandLine().orElseThrow())
                    .asString()
                    .contains("ttlMonitorEnabled=false", "enableLocalhostAuthBypass=false", "--keyFile");
        }
        assertThat(dir).doesNotExist();
        assertThat(servers(dir)).isEmpty();
    }

    @Test
    void mongoshTakesTheOneLineThatItPrintsAndAKillLeavesNothing() {
        Path dir = LAB.newFolder().resolve("new");
        String port = String.valueOf(Ports.take());
        Cli.Running open =
                shop.alone.start(shop.command(dir, "--only", "shop.busiest", "--bind", OTHER_LOOPBACK, "--port", port));
        try {
            Await.until(
                    "the address",
                    () -> open.outSoFar().endsWith("\n") || !open.process().isAlive());
            assertThat(open.outSoFar()).as(open.errSoFar()).hasLineCount(1).contains("@" + OTHER_LOOPBACK + ":" + port);
            assertThat(open.errSoFar()).contains("The views read shop.busy, shop.orders");

            Cli.Result shell = new Mongosh(LAB.newFolder()).eval(open.outSoFar().strip(), """
                    const shop = db.getSiblingDB('shop');
                    print(shop.busiest.countDocuments(), shop.orders.find({tags: 'late'}).hint('tags_1').itcount());
                    print(shop.getCollectionNames().filter(name => !name.startsWith('system.')).sort().join());
                    try { shop.orders.deleteMany({}); } catch (refusal) { print(refusal.codeName); }
                    """);

            assertThat(shell.succeeded().out().lines()).containsExactly("9 300", "busiest,busy,orders", "Unauthorized");
        } finally {
            open.process().destroyForcibly();
        }
        Await.until("the server and its files to go", () -> servers(dir).isEmpty() && Files.notExists(dir));
    }

    @Test
    void aFilterReadsOnlyTheShardsThatCanMatch() throws IOException {
        // Compaction would replace some of the objects, or meet their damage.
        shop.sandbox.agents().forEach(Child::pause);
        Path first = StoredObjects.folderOf(shop.sandbox, 0);
        List<Path> ofFirst = StoredObjects.large(shop.sandbox).stream()
                .filter(object -> object.startsWith(first))
                .toList();
        assertThat(ofFirst).isNotEmpty();
        StoredObjects.flipABitInEach(ofFirst);
        try {
            try (Opened opened = shop.open(LAB.newFolder(), "--only", "shop", "--where", "{tenant: 7}")) {
                for (String name : List.of("orders", "heat", "log")) {
                    assertThat(StoredShop.read(opened.client(), name, "{}"))
                            .isNotEmpty()
                            .isEqualTo(ofTenant(7, shop.routerGave(name)));
                }
            }
            Cli.Result damaged =
                    shop.alone.run(shop.command(LAB.newFolder(), "--only", "shop.orders", "--where", "{tenant: 1}"));
            assertThat(damaged.status()).as(damaged.toString()).isEqualTo(1);
        } finally {
            StoredObjects.flipABitInEach(ofFirst);
            shop.sandbox.agents().forEach(Child::resume);
        }
    }

    @Test
    void itsOwnServerJudgesAFilterThatCutlineDoesNotKnow() {
        String filter = "{_id: {$mod: [5, 2]}}";
        try (Opened opened = shop.open(LAB.newFolder(), "--only", "shop.twins", "--where", filter)) {
            assertThat(StoredShop.withTwins(opened, "{}"))
                    .map(document -> document.getInt32("_id").getValue())
                    .containsExactlyInAnyOrder(2, 2, 7, 12);
        }
    }

    @Test
    void whatIsErasedOrWithdrawnWhileItServesGoesToo() {
        Path dir = LAB.newFolder();
        Cli cli = shop.sandbox.cli();
        String[] withdraw = {
            "withdraw",
            "--only",
            "shop.spare",
            "--since",
            shop.time.previous().toString(),
            "--until",
            shop.time.toString(),
            "--yes"
        };
        try (Opened opened = shop.open(dir, "--only", "shop.spare")) {
            erase(opened, "spare", 1);
            assertThat(StoredShop.read(opened.client(), "spare", "{}")).containsExactly(BsonDocument.parse("{_id: 2}"));

            cli.json(withdraw);
            assertThat(opened.command().await().status()).isEqualTo(3);
            assertThat(dir).isEmptyDirectory();
            assertRefused("is withdrawn", dir, "--only", "shop.sp*");
            assertThat(shop.alone
                            .run(shop.command(dir, "--only", "shop.log", "--for", "1s"))
                            .succeeded()
                            .out())
                    .startsWith("mongodb://");
        } finally {
            List<String> reverse = new ArrayList<>(List.of(withdraw));
            reverse.add("--reverse");
            cli.run(reverse.toArray(String[]::new));
        }
    }

    @Test
    void aCursorFromBeforeAnErasureDoesNotGiveTheDocument() {
        try (Opened opened = shop.open(LAB.newFolder(), "--only", "shop.people");
                MongoCursor<Document> sorted = opened.client()
                        .getDatabase("shop")
                        .getCollection("people")
                        .find()
                        .sort(Document.parse("{secret: 1, _id: 1}"))
                        .batchSize(1)
                        .cursor()) {
            assertThat(sorted.next()).containsEntry("_id", 1);

            erase(opened, "people", 3);

            assertThatThrownBy(() -> sorted.forEachRemaining(_ -> {})).isInstanceOf(MongoCursorNotFoundException.class);
            assertThat(StoredShop.read(opened.client(), "people", "{}")).hasSize(2);
        }
    }

    @Test
    void anIndexThatWasDeferredIsBuiltOrNamed() {
        List<BsonDocument> indexes = List.of(
                BsonDocument.parse("{v: 2, key: {about: 'text'}, name: 'words'}"),
                BsonDocument.parse("{v: 2, key: {place: '2dsphere'}, name: 'map'}"));
        try (ObjectStore store = LocalStore.connect(shop.sandbox.store().endpoint(), PREFIX)) {
            UUID notes = Reading.of(
                    store,
                    view -> ClusterAt.of(view, shop.time)
                            .collection("desk", "notes")
                            .orElseThrow()
                            .uuid());
            Deferral deferral = new Deferral(
                    "restore",
                    notes,
                    new Name("desk", "notes"),
                    indexes,
                    shop.time.previous(),
                    shop.time,
                    1,
                    null,
                    false);
            MemoryTable rows = new MemoryTable(new SystemClock());
            rows.insert(RowCopies.ENDED_DEFERRALS + "restore/" + notes, Records.toDocument(deferral));
            RowCopies.ofDeferrals(store).copyFrom(rows);
        }

        try (Opened opened = shop.open(LAB.newFolder(), "--only", "desk.notes")) {
            assertThat(opened.client()
                            .getDatabase("desk")
                            .getCollection("notes")
                            .find(Document.parse("{$text: {$search: 'cats'}}")))
                    .hasSize(1);
            assertThat(opened.answer().getList("remarks", String.class))
                    .singleElement()
                    .asString()
                    .contains("index map of desk.notes is left out");
        }
        String shard = shop.sandbox
                .cluster()
                .client()
                .getDatabase("config")
                .getCollection("databases")
                .find(new Document("_id", "desk"))
                .first()
                .getString("primary");
        String[] drill = shop.command(LAB.newFolder(), "--shard", shard);
        drill[0] = "drill";
        assertThat(shop.alone.json(drill).getList("deferredIndexes", Document.class))
                .map(index -> index.getString("index") + " " + index.getBoolean("built"))
                .containsExactly("words true", "map false");
    }

    @Test
    void itEndsWhenItsTimeIsUpThoughTheStoreHangs() {
        Path dir = LAB.newFolder();
        Cli.Running command = shop.alone.start(shop.command(dir, "--only", "shop.log", "--for", "13s", "--json"));
        Child store = shop.sandbox.store().process();
        try (Opened _ = Opened.unlessEnded(command).orElseThrow()) {
            store.pause();

            assertThat(command.await().succeeded().err()).doesNotContain("Still serving");
        } finally {
            store.resume();
        }
        assertThat(dir).isEmptyDirectory();
    }

    @Test
    void wrongInputIsRefusedByName() throws IOException {
        Path dir = LAB.newFolder();
        assertRefused("'shop.order' matches nothing", dir, "--only", "shop.order");
        assertRefused("'shop.secret' matches nothing", dir, "--only", "shop", "--except", "shop.secret");
        assertRefused("it would lack shop.orders", dir, "--only", "shop.busy", "--except", "shop.orders");
        assertRefused("only about the metaField", dir, "--only", "shop.heat", "--where", "{at: 1}");
        try (ServerSocket taken = new ServerSocket(Ports.take(), 1, InetAddress.ofLiteral(Ports.HOST))) {
            assertRefused("cannot listen", dir, "--only", "shop", "--port", String.valueOf(taken.getLocalPort()));
        }
        Cli.Result invalid = shop.alone.run(shop.command(dir, "--only", "shop.orders", "--where", "{a: {$what: 1}}"));
        assertThat(invalid.status()).as(invalid.toString()).isEqualTo(2);
        assertThat(dir).isEmptyDirectory();
    }

    private static void erase(Opened opened, String collection, int id) {
        shop.sandbox
                .cluster()
                .client()
                .getDatabase("shop")
                .getCollection(collection)
                .deleteOne(new Document("_id", id));
        shop.sandbox.cli().json("forget", "shop." + collection, "--id", String.valueOf(id), "--yes");
        Await.until(
                "the erasure to be heeded", () -> opened.command().errSoFar().contains("Left out: 1 document"));
    }

    private static List<BsonDocument> ofTenant(int tenant, List<BsonDocument> documents) {
        return documents.stream()
                .filter(document -> document.getInt32("tenant").getValue() == tenant)
                .toList();
    }

    private static void assertRefused(String message, Path dir, String... options) {
        Cli.Result result = shop.alone.run(shop.command(dir, options));
        assertThat(result.status()).as(result.toString()).isEqualTo(3);
        assertThat(result.err()).contains(message);
    }

    private static void assertUnauthorized(MongoClient client, String db, String command) {
        assertThatThrownBy(() -> client.getDatabase(db).runCommand(Document.parse(command)))
                .isInstanceOfSatisfying(
                        MongoCommandException.class,
                        e -> assertThat(e.getCode()).isEqualTo(ErrorCodes.UNAUTHORIZED));
    }

    private static List<ProcessHandle> servers(Path dir) {
        return ProcessHandle.allProcesses()
                .filter(process -> process.info().commandLine().orElse("").contains("--dbpath=" + dir))
                .toList();
    }
}
