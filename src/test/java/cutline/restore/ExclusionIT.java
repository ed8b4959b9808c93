package cutline.restore;

import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.Updates;
import cutline.archive.Archive;
import cutline.archive.GroupView;
import cutline.base.ClusterTime;
import cutline.kit.Lab;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Sandbox;
import cutline.past.Name;
import cutline.run.KeyRange;
import cutline.run.RunReader;
import cutline.run.Version;
import cutline.store.server.LocalStore;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.bson.Document;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What is excluded is in no object of the store, and no restore touches it or pretends to have it. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ExclusionIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static final String SECRET = "not for the store";

    private static Sandbox sandbox;
    private static Restoring cluster;
    private static Cli cli;

    @BeforeAll
    static void backUp() {
        sandbox = LAB.sandbox(ClusterSpec.sharded(2).members(1));
        cluster = new Restoring(sandbox);
        cli = sandbox.cli();
        sandbox.cluster().admin(Document.parse("{shardCollection: 'shop.cache', key: {_id: 'hashed'}}"));
        sandbox.cluster().admin(Document.parse("{shardCollection: 'shop.orders', key: {_id: 'hashed'}}"));
        cluster.client()
                .getDatabase("shop")
                .runCommand(Document.parse("{create: 'clicks', timeseries: {timeField: 'at'}}"));
        write("shop.orders", "plain");
        writeExcluded();
        sandbox.init("--exclude", "shop.cache", "--exclude", " scratch.* ", "--exclude", "shop.clicks");
        assertThat(cli.json("backup").getString("reason")).contains("the excluded scratch, shop.cache, shop.clicks");
    }

    @Test
    @Order(1)
    void nothingOfItIsStoredAndReadersSaySo() {
        writeExcluded();
        collection("shop.cache").updateMany(new Document(), Updates.set("more", SECRET));
        Menagerie.run(
                sandbox.cluster().config().primary().client(),
                "admin",
                "{setParameter: 1, reshardingMinimumOperationDurationMillis: 0}");
        sandbox.cluster()
                .admin(Document.parse("{reshardCollection: 'shop.cache', key: {_id: 1}, numInitialChunks: 1}"));
        String time = now();

        Archive archive =
                new Archive(LocalStore.connect(sandbox.store().endpoint(), cutline.lab.sandbox.LocalStore.PREFIX));
        for (GroupView group : archive.view().groups()) {
            List<Version> versions = new RunReader(archive.store())
                    .scan(group.sourcesAt(group.log().settled()).runs().all(), KeyRange.ALL)
                    .toList();
            assertThat(versions)
                    .isNotEmpty()
                    .noneMatch(version -> new String(version.body(), StandardCharsets.ISO_8859_1).contains(SECRET));
        }
        assertRefused(cli.run("get", "shop.cache", "--id", "1", "--time", time));
        assertRefused(cli.run("history", "shop.cache", "--id", "1"));
        assertRefused(cli.run("find", "shop.cache", "--where", "{}"));
        assertRefused(cli.run("restore", "--yes", "--time", time, "--only", "shop.cache", "--as", "shop.old"));
        assertRefused(cli.run("restore", "--yes", "--time", time, "--only", "scratch"));
        assertThat(cli.json("export", "--out", LAB.newFolder().toString()))
                .containsEntry("collections", 1)
                .containsEntry("excluded", List.of("scratch.notes", "shop.cache", "shop.clicks"));
        assertThat(cli.run("verify").succeeded().out()).contains("Not compared: shop.cache: it is excluded");
    }

    @ParameterizedTest
    @ValueSource(strings = {"rewind", "load", "files"})
    @Order(2)
    void aWholeRestoreLeavesItAlone(String method) {
        List<Document> orders = read("shop.orders");
        String time = now();
        write("shop.orders", "later");
        write("shop.later", "later");
        write("scratch." + method, SECRET);
        writeExcluded();
        List<String> names = List.of("shop.cache", "shop.clicks", "scratch.notes", "scratch." + method);
        List<List<Document>> excluded = names.stream().map(ExclusionIT::read).toList();

        Document result = cli.json("restore", "--yes", "--time", time, "--method", method);

        assertThat(result.getString("reason")).contains("left alone: scratch, shop.cache, shop.clicks.");
        assertThat(read("shop.orders")).isEqualTo(orders);
        assertThat(read("shop.later")).isEmpty();
        assertThat(names.stream().map(ExclusionIT::read)).isEqualTo(excluded);
    }

    @Test
    @Order(3)
    void aRenamedCollectionIsNeverHalfRestored() {
        List<Document> orders = read("shop.orders");
        String before = now();
        rename("shop.cache", "shop.promoted");
        rename("shop.orders", "shop.cache");
        write("shop.cache", SECRET);
        List<Document> promoted = read("shop.promoted");
        List<Document> cache = read("shop.cache");
        assertRefused(cli.run("get", "shop.promoted", "--id", "1", "--time", now()));
        assertThat(cli.run("restore", "--dry-run", "--time", before).succeeded().out())
                .contains("left alone: scratch, shop.cache, shop.clicks, shop.promoted.");

        cli.json("restore", "--yes", "--time", before, "--method", "rewind");

        assertThat(List.of(read("shop.orders"), read("shop.promoted"), read("shop.cache")))
                .containsExactly(orders, promoted, cache);
        String copied = cli.json("backup").getString("time");
        collection("shop.promoted").deleteMany(new Document());
        cli.json("restore", "--yes", "--time", copied, "--only", "shop.promoted");
        assertThat(read("shop.promoted")).isEqualTo(promoted);
    }

    @Test
    @Order(4)
    void aRewindDoesNotTrustTheLogOfATimeWhenItWasExcluded() {
        List<Document> orders = read("shop.orders");
        String before = now();
        cli.json("init", "--exclude", "shop.orders");
        Await.until("the log to leave it out", () -> {
            write("shop.orders", "unlogged");
            return cli.run("get", "shop.orders", "--id", "1", "--time", now()).status() == 3;
        });
        String during = now();

        String said = cli.run("init", "--include", "shop.orders").succeeded().out();
        cli.json("wait", said.strip().replaceFirst("(?s).*cutline wait ", ""));

        assertRefused(cli.run("restore", "--yes", "--time", during, "--only", "shop.orders"));
        assertRefused(cli.run("diff", "shop.orders", "--since", before));
        assertRefused(cli.run("undo", "shop.orders", "--since", before, "--until", during, "--yes"));
        Cli.Result changes = cli.run("changes", "--since", before).succeeded();
        assertThat(changes.err()).contains("Not counted: shop.orders was excluded from the backups");
        assertThat(changes.out()).contains("None were counted");
        assertThat(cli.run("verify").succeeded().out()).doesNotContain("shop.orders");
        cli.json("restore", "--yes", "--time", before, "--only", "shop.orders", "--method", "rewind");
        assertThat(read("shop.orders")).isEqualTo(orders);
        assertThat(cli.json("status").getList("withdrawn", Document.class)).isEmpty();
    }

    @Test
    @Order(5)
    void whatWasStoredBeforeOrAfterAnExclusionCanBeErased() {
        MongoCollection<Document> people = collection("shop.people");
        people.insertMany(List.of(new Document("_id", 1), new Document("_id", 2)));
        String before = now();
        cli.json("init", "--exclude", "shop.people");
        Await.until("the log to leave it out", () -> {
            write("shop.people", "unlogged");
            return cli.run("get", "shop.people", "--id", "1", "--time", now()).status() == 3;
        });
        people.deleteOne(new Document("_id", 1));

        assertErased("1", before);

        String said = cli.run("init", "--include", "shop.people").succeeded().out();
        cli.json("wait", said.strip().replaceFirst("(?s).*cutline wait ", ""));
        people.insertOne(new Document("_id", 3));
        String after = now();
        people.deleteOne(new Document("_id", 3));

        assertErased("3", after);
        assertThat(cli.run("forget", "shop.people", "--id", "2", "--yes").err()).contains("still has the _id 2");
    }

    @Test
    @Order(6)
    void whatTheStoreLacksNowIsNeverDestroyed() {
        cli.json("init", "--exclude", "feed.incoming");
        write("feed.stock", "stored");
        String before = now();
        Await.until("the log to leave it out", () -> {
            write("feed.incoming", SECRET);
            return cli.run("get", "feed.incoming", "--id", "1", "--time", now()).status() == 3;
        });
        rename("feed.incoming", "feed.prices");
        List<Document> prices = read("feed.prices");
        now();

        Document result = cli.json("restore", "--yes", "--time", before, "--only", "feed");

        assertThat(result.getString("reason")).contains("left alone: feed.incoming, feed.prices.");
        assertThat(read("feed.prices")).isEqualTo(prices);

        collection("feed.stock").drop();
        rename("feed.prices", "feed.stock");
        assertRefused(cli.run("restore", "--yes", "--time", before, "--only", "feed"));
        assertThat(read("feed.stock")).isEqualTo(prices);
        cli.json("restore", "--yes", "--time", before, "--only", "feed", "--no-undo");
        assertThat(read("feed.stock"))
                .extracting(document -> document.getString("text"))
                .containsOnly("stored");
    }

    /** A driver makes the state collections, so the test does. */
    @Test
    @Order(7)
    void theStateOfAnEncryptedCollectionStaysWithIt() {
        cli.json("init", "--exclude", "vault.cards");
        Menagerie.run(cluster.client(), "vault", "{create: 'cards', encryptedFields: {fields: []}}");
        List<String> state = List.of("vault.enxcol_.cards.esc", "vault.enxcol_.cards.ecoc");
        write(state.getFirst(), "earlier");
        write("vault.notes", "earlier");
        List<Document> notes = read("vault.notes");
        String time = now();
        write("vault.notes", "later");
        state.forEach(name -> write(name, "later"));
        List<List<Document>> kept = state.stream().map(ExclusionIT::read).toList();

        cli.json("restore", "--yes", "--time", time, "--only", "vault");

        assertThat(read("vault.notes")).isEqualTo(notes);
        assertThat(state.stream().map(ExclusionIT::read)).isEqualTo(kept);
    }

    @Test
    @Order(20)
    void itIsLeftAloneUnderANewNameAndUuid() {
        for (String db : List.of("web", "attic")) {
            sandbox.cluster().admin(new Document("enableSharding", db).append("primaryShard", "shard0"));
            write(db + ".pages", "stored");
        }
        cli.json("init", "--exclude", "web.sessions");
        Await.until("the log to leave it out", () -> {
            write("web.sessions", SECRET);
            return cli.run("get", "web.sessions", "--id", "1", "--time", now()).status() == 3;
        });
        List<Document> sessions = read("web.sessions");
        String before = now();
        rename("web.sessions", "attic.old");
        sandbox.cluster().admin(new Document("movePrimary", "attic").append("to", "shard1"));
        write("attic.later", "later");
        now();

        Document result = cli.json("restore", "--yes", "--time", before, "--only", "attic");

        assertThat(read("attic.old")).isEqualTo(sessions);
        assertThat(read("attic.later")).isEmpty();
        assertThat(result.getString("reason")).contains("left alone: attic.old.");
    }

    private static void assertErased(String id, String time) {
        assertThat(cli.run("forget", "shop.people", "--id", id, "--yes")
                        .succeeded()
                        .err())
                .doesNotContain("had no document");
        assertThat(cli.run("get", "shop.people", "--id", id, "--time", time).err())
                .contains("was erased");
    }

    private static void assertRefused(Cli.Result result) {
        assertThat(result.status()).as("%s", result).isEqualTo(3);
        assertThat(result.err()).contains("excluded from the backups");
    }

    private static String now() {
        return ClusterTime.of(cluster.remember().time()).toString();
    }

    private static void writeExcluded() {
        List.of("shop.cache", "shop.clicks", "scratch.notes").forEach(name -> write(name, SECRET));
    }

    private static void write(String namespace, String text) {
        collection(namespace)
                .insertMany(IntStream.range(0, 20)
                        .mapToObj(_ -> new Document("text", text).append("at", Instant.EPOCH))
                        .toList());
    }

    private static List<Document> read(String namespace) {
        return collection(namespace).find().sort(new Document("_id", 1)).into(new ArrayList<>());
    }

    private static void rename(String from, String to) {
        sandbox.cluster().admin(new Document("renameCollection", from).append("to", to));
    }

    private static MongoCollection<Document> collection(String namespace) {
        Name name = Name.parse(namespace);
        return cluster.client().getDatabase(name.db()).getCollection(name.collection());
    }
}
