package cutline.restore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.mongodb.ConnectionString;
import com.mongodb.MongoClientSettings;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import cutline.base.ClusterTime;
import cutline.kit.Lab;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Sandbox;
import cutline.mongo.Access;
import java.time.Duration;
import org.bson.Document;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A root client, a refused step or a failure in the switch does not leave writes blocked until another restore. */
class NoOutageIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static Sandbox sandbox;
    private static Restoring cluster;
    private static Rewinding shop;
    private static MongoClient root;
    private static Snapshot good;

    @BeforeAll
    static void start() {
        sandbox = LAB.sandbox(ClusterSpec.sharded(1).members(1).testCommands());
        cluster = new Restoring(sandbox);
        shop = new Rewinding(sandbox, "shop");
        root = LAB.closing(MongoClients.create(MongoClientSettings.builder()
                .applyConnectionString(new ConnectionString(sandbox.cluster().administratorUri()))
                .applicationName("nightly")
                .build()));
        shop.admin("{shardCollection: 'shop.orders', key: {_id: 1}}");
        shop.insert("orders", 10, "{_id: %d, n: 0}"::formatted);
        Rewinding.backedUp(sandbox);
        good = cluster.remember();
    }

    @AfterEach
    void writesAndBackupsGoOn() {
        write();
        sandbox.cli().json("backup");
    }

    @ParameterizedTest
    @ValueSource(strings = {"load", "rewind"})
    void aRootClientThatKeepsWritingIsNamedBeforeAnythingChanges(String method) {
        shop.insert("later", 1, _ -> "{}");
        Cli.Result refused;
        try (RepeatedWrite _ = new RepeatedWrite(Duration.ofMillis(500), NoOutageIT::writeAsRoot)) {
            refused = restore(method).await();
        }

        assertThat(refused.status()).as(refused.toString()).isEqualTo(3);
        assertThat(refused.json().getString("reason"))
                .contains("shop.orders", "sandbox@admin from 127.0.0.1 (nightly)", "No live data was changed");
        assertThat(shop.collection("later").countDocuments()).isPositive();
    }

    @Test
    void aRootClientThatOutlastsEveryRoundOfARewindIsNamedAndKeepsItsWrites() {
        write();
        shop.insert("orders", 1, _ -> "{_id: 'bad'}");
        Cli.Result failed;
        Trap rewrite = Trap.on(shard(), "delete", "namespace: 'shop.orders'");
        Cli.Running restore = restore("rewind");
        rewrite.awaitHits(1);
        try (RepeatedWrite _ = new RepeatedWrite(Duration.ofMillis(10), NoOutageIT::writeAsRoot)) {
            rewrite.close();
            failed = restore.await();
        }

        assertThat(failed.status()).as(failed.toString()).isOne();
        assertThat(failed.json().getString("reason")).contains("every document is restored, but", "sandbox@admin");
        assertThat(shop.collection("orders").countDocuments()).isEqualTo(10);
        assertThat(shop.collection("orders").countDocuments(new Document("n", 0)))
                .isGreaterThanOrEqualTo(9);
    }

    @Test
    void aCollectionWhoseRewindIsRefusedIsLoaded() {
        write();
        refuse(shard(), "'alwaysOn'", "failCommands: ['update', 'delete'], namespace: 'shop.orders'");
        Cli.Result result = restore("rewind").await();
        refuse(shard(), "'off'", "failCommands: []");

        assertThat(result.succeeded().json().getString("reason")).contains("loaded 1 collection");
        cluster.assertHolds(good);
    }

    @Test
    void aDirtyStateCanBeAccepted() {
        ClusterTime mixed = failInTheSwitch();

        Cli.Result unasked = sandbox.cli().run("accept-dirty");
        assertThatThrownBy(NoOutageIT::write).hasMessageContaining("User writes blocked");
        sandbox.cli().json("accept-dirty", "--yes");

        assertThat(unasked.status()).as(unasked.toString()).isEqualTo(2);
        assertThat(sandbox.cli().run("events").out()).contains("accepted the mixed state");
        assertThat(sandbox.cli().run("accept-dirty", "--yes").status()).isEqualTo(3);
        assertOnlyLaterTimesCanBeRestored(mixed);
    }

    /** As when only the config group's disks were put back. */
    @Test
    void soCanOneThatOnlyTheStoreAndTheShardsKnowOf() {
        ClusterTime mixed = failInTheSwitch();
        MongoClient config = sandbox.cluster().config().primary().client();
        Menagerie.run(config, "admin", "{delete: 'cutline.state', deletes: [{q: {_id: /^restore/}, limit: 0}]}");
        Menagerie.run(config, "admin", "{delete: 'cutline.state', deletes: [{q: {_id: 'dirty'}, limit: 0}]}");
        Menagerie.run(config, "config", "{delete: 'user_writes_critical_sections', deletes: [{q: {}, limit: 0}]}");

        sandbox.cli().json("accept-dirty", "--yes");

        assertOnlyLaterTimesCanBeRestored(mixed);
    }

    @Test
    void aRestoreThatRemovesTheLoginThatOrderedItStillReportsSuccess() {
        sandbox.cluster().setAgentsLevel(Access.ACCOUNTS);
        shop.admin("{invalidateUserCache: 1}");
        Snapshot before = cluster.remember();
        shop.admin("{createUser: 'newcomer', pwd: 'secret', roles: ['root']}");
        String uri = "mongodb://newcomer:secret@"
                + sandbox.cluster().routers().getFirst().address();

        Cli.Result result =
                sandbox.cli().with("CUTLINE_CLUSTER", uri).run(Rewinding.restore(before, "--users", "--yes", "--json"));

        assertThat(result.succeeded().json().getString("state")).isEqualTo("done");
        assertThat(Menagerie.run(root, "admin", "{usersInfo: 'newcomer'}").getArray("users"))
                .isEmpty();
    }

    private static ClusterTime failInTheSwitch() {
        refuse(cluster.client(), "{times: 1}", "failCommands: ['renameCollection']");
        assertThat(restore("load").await().err()).contains("mixed state", "accept-dirty");
        return ClusterTime.of(cluster.judge().time());
    }

    private static void assertOnlyLaterTimesCanBeRestored(ClusterTime mixed) {
        write();
        Snapshot accepted = cluster.remember();
        write();
        assertThat(sandbox.cli()
                        .run("restore", "--yes", "--time", mixed.toString())
                        .status())
                .isEqualTo(3);
        shop.rewindTo(accepted);
    }

    private static Cli.Running restore(String method) {
        return sandbox.cli().start(Rewinding.restore(good, "--method", method, "--yes", "--json"));
    }

    private static void refuse(MongoClient server, String mode, String data) {
        String rule = "{configureFailPoint: 'failCommand', mode: %s, data: {%s, errorCode: 8, appName: 'cutline'}}"
                .formatted(mode, data);
        Menagerie.run(server, "admin", rule);
    }

    private static MongoClient shard() {
        return sandbox.cluster().shard(0).primary().client();
    }

    private static void write() {
        shop.collection("orders").updateMany(new Document(), Document.parse("{$inc: {n: 1}}"));
    }

    private static void writeAsRoot() {
        Menagerie.collection(root, "shop", "orders")
                .updateOne(new Document("_id", 1), Document.parse("{$inc: {n: 1}}"));
    }
}
