package cutline.restore;

import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.Updates;
import cutline.archive.Archive;
import cutline.archive.LedgerState;
import cutline.base.ClusterTime;
import cutline.kit.Lab;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Child;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.LocalStore;
import cutline.lab.sandbox.Sandbox;
import cutline.store.Fixture;
import cutline.store.ObjectStore;
import cutline.store.StoreAddress;
import cutline.store.Stores;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.Document;
import org.bson.json.JsonMode;
import org.bson.json.JsonWriterSettings;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.extension.RegisterExtension;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;

/** The store of a cluster that was restored by files gives what the cluster held, at every time after the switch. */
class HistoryAcrossFilesIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private Sandbox sandbox;
    private Restoring files;
    private Snapshot good;

    /** At {@code good}, the first shard still has the range that it gave away. */
    @BeforeEach
    void backUpWithOrphans() {
        sandbox = LAB.sandbox(ClusterSpec.sharded(2).members(1));
        files = new Restoring(sandbox, "files");
        admin("{enableSharding: 'shop', primaryShard: '%s'}"
                .formatted(sandbox.cluster().shard(0).name()));
        admin("{shardCollection: 'shop.orders', key: {_id: 1}}");
        Menagerie.insert(files.client(), "shop", "orders", 200, i -> "{_id: %d, n: 0}".formatted(i));
        sandbox.init();
        sandbox.cli().json("backup");
        admin("{moveRange: 'shop.orders', min: {_id: 100}, max: {_id: {$maxKey: 1}}, toShard: '%s'}"
                .formatted(sandbox.cluster().shard(1).name()));
        orders().deleteMany(Filters.gte("_id", 190));
        orders().updateOne(Filters.eq(150), Updates.set("n", 1));
        good = files.remember();
        orders().deleteOne(Filters.eq(150));
    }

    @Test
    void everyReaderIsRightAcrossTwoRestoresInPlace() {
        files.restore(good);
        orders().updateOne(Filters.eq(150), Updates.inc("n", 1));
        Snapshot between = files.remember();
        assertThat(sandbox.cli().json("history", "shop.orders", "--id", "150").getList("versions", Document.class))
                .map(version -> Optional.ofNullable(version.get("document", Document.class))
                        .map(order -> order.getInteger("n"))
                        .orElse(null))
                .containsExactly(0, 1, null, 1, 2);
        assertStoreEqualsCluster();

        orders().deleteMany(Filters.lt("_id", 20));
        files.restore(between);
        files.assertHolds(between);
        orders().updateMany(Filters.lt("_id", 5), Updates.inc("n", 7));
        Snapshot after = files.remember();
        orders().deleteMany(Filters.gt("_id", 170));
        new Restoring(sandbox, "rewind").restore(after);
        files.assertHolds(after);
        files.restore(good, "--only", "shop.orders", "--as", "shop.then");
        sandbox.cli().json("backup");
        assertThat(ledger().lastDone().orElseThrow().bases())
                .as("images copied")
                .isEmpty();
        assertStoreEqualsCluster();

        Await.until(
                "the sources to be let go",
                Duration.ofMinutes(3),
                () -> ledger().pins().isEmpty());
        assertStoreEqualsCluster();
        assertThat(sandbox.agents())
                .filteredOn(agent -> agent.log().contains("a second fold confirms"))
                .hasSize(2);
        assertThat(sandbox.cli().json("list").getList("restorable", Document.class))
                .hasSize(4);
        assertThat(sandbox.cli().json("list").getList("withdrawn", Document.class, List.of()))
                .isEmpty();
        assertThat(sandbox.cli().json("verify", "--agents").getInteger("groups"))
                .isEqualTo(3);
        assertThat(List.of(exportedFrom(0), exportedFrom(1))).containsExactly(100, 90);
        new Restoring(sandbox).restore(between);
        files.assertHolds(between);
    }

    @Test
    void aClusterWithFewerShardsImportsWhatItGotFromAnotherStoreWhileItsOwnWasAway() {
        sandbox.destroyCluster();
        String[] source = files.asSource();
        sandbox = LAB.sandbox(ClusterSpec.sharded(1).members(1).prefix("new-"));
        files = new Restoring(sandbox, "files");
        sandbox.init();
        sandbox.cli().json("backup");

        sandbox.store().process().kill();
        files.restore(good, source);
        Snapshot first = files.judge().now();
        orders().updateMany(Filters.gt("_id", 95), Updates.inc("n", 1));

        sandbox.store().start();

        // Whenever it is offered, it has to be whole.
        sandbox.awaitRestorable(ClusterTime.of(first.time()));
        Document export = sandbox.cli()
                .json(
                        "export",
                        "--time",
                        ClusterTime.of(first.time()).toString(),
                        "--out",
                        LAB.newFolder().toString());
        assertThat(export.get("documents", Number.class).intValue()).isEqualTo(190);
        assertStoreEqualsCluster();
        assertThat(ledger().backups()).hasSize(1);
    }

    /** By then the shards have dropped every collection, and the config group has forgotten the ranges. */
    @Test
    void aDroppedDatabaseComesBackWholeFromItsLastGoodTime() {
        Menagerie.insert(files.client(), "shop", "notes", 3, i -> "{_id: %d}".formatted(i));
        Menagerie.run(files.client(), "shop", "{create: 'all', viewOn: 'orders', pipeline: []}");
        Snapshot before = files.remember();
        files.client().getDatabase("shop").drop();
        orders().insertOne(new BsonDocument());
        files.remember();

        List<Document> events = sandbox.cli()
                .json(
                        "changes",
                        "shop.orders",
                        "--since",
                        ClusterTime.of(before.time()).toString())
                .getList("events", Document.class);
        assertThat(events).map(event -> event.getString("what")).containsExactly("was dropped", "was created");
        assertThat(events.getLast().get("lastGoodTime")).isNull();
        Snapshot last =
                new Snapshot(Sandbox.time(events.getFirst(), "lastGoodTime").bson(), before.namespaces());

        files.restore(last);
        files.assertHolds(last);
        assertStoreEqualsCluster();
        new Restoring(sandbox).restore(last);
        files.assertHolds(last);
    }

    /** Writes the fixture of {@code StoredFormatTest}: a store whose newest times still need their source. */
    @Test
    @EnabledIfSystemProperty(named = "fixture.folder", matches = ".+")
    void makeFixture() throws IOException {
        List<String> lines = new ArrayList<>(List.of(remembered()));
        sandbox.cli().json("backup");
        files.restore(good);
        lines.add(remembered());
        orders().updateMany(Filters.gt("_id", 95), Updates.inc("n", 1));
        lines.add(remembered());
        orders().deleteMany(Filters.lt("_id", 10));
        lines.add(remembered());
        sandbox.agents().forEach(Child::kill);

        assertThat(ledger().pins()).hasSize(2);
        Path folder = Path.of(System.getProperty("fixture.folder"));
        new Fixture(folder).copyFrom(sandbox.store().bucketFolder().resolve(LocalStore.PREFIX));
        Files.move(folder.resolve("store.zip"), folder.resolve("filled.zip"));
        Files.write(folder.resolve("filled.jsonl"), lines);
    }

    private int exportedFrom(int shard) {
        String[] export = {
            "export",
            "--time",
            ClusterTime.of(good.time()).toString(),
            "--out",
            LAB.newFolder().toString(),
            "--shard",
            sandbox.cluster().shard(shard).name()
        };
        return sandbox.cli().json(export).get("documents", Number.class).intValue();
    }

    private String remembered() {
        return new BsonDocument("time", files.remember().time())
                .append("orders", new BsonArray(orders().find().into(new ArrayList<>())))
                .toJson(JsonWriterSettings.builder()
                        .outputMode(JsonMode.EXTENDED)
                        .build());
    }

    private void assertStoreEqualsCluster() {
        files.remember();
        Document live = sandbox.cli().json("verify").get("live", Document.class);
        assertThat(live.get("documents", Number.class).longValue()).isGreaterThanOrEqualTo(190);
        assertThat(live.getList("differences", String.class)).isEmpty();
        assertThat(live.getList("skipped", String.class)).isEmpty();
    }

    private LedgerState ledger() {
        StoreAddress address =
                StoreAddress.parse(sandbox.store().url(), sandbox.store().endpoint());
        try (ObjectStore store = Stores.openRaw(
                address,
                StaticCredentialsProvider.create(
                        AwsBasicCredentials.create(LocalStore.ACCESS_KEY, LocalStore.SECRET_KEY)))) {
            return new Archive(store).contents();
        }
    }

    private MongoCollection<BsonDocument> orders() {
        return Menagerie.collection(files.client(), "shop", "orders");
    }

    private void admin(String command) {
        files.client().getDatabase("admin").runCommand(BsonDocument.parse(command));
    }
}
