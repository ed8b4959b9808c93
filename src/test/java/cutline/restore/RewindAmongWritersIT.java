package cutline.restore;

import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.client.ClientSession;
import com.mongodb.client.MongoCollection;
import cutline.base.ClusterTime;
import cutline.kit.Lab;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.Sandbox;
import java.time.Duration;
import java.util.ArrayList;
import java.util.function.Consumer;
import org.bson.BsonDocument;
import org.bson.Document;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A large partial rewind of a collection in use blocks only its last round, and what it takes back can be had again. */
final class RewindAmongWritersIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static final int DOCUMENTS = 7000;
    private static final int EXPIRY = 86_400;

    private static Sandbox sandbox;
    private static Rewinding shop;
    private static MongoCollection<BsonDocument> orders;

    @BeforeAll
    static void start() {
        sandbox =
                Rewinding.backedUp(LAB.sandbox(ClusterSpec.sharded(1).members(1).testCommands()));
        shop = Rewinding.in(sandbox, "shop");
        orders = shop.collection("orders");
        shop.admin("{shardCollection: 'shop.orders', key: {_id: 1}}");
        shop.run("{createIndexes: 'orders', indexes: [{key: {at: 1}, name: 'at', expireAfterSeconds: %d}]}"
                .formatted(EXPIRY));
        shop.insert("orders", DOCUMENTS, "{_id: %d, price: 5}"::formatted);
        shop.insert("visits", 1, _ -> "{}");
    }

    @Test
    void othersWriteOnAndNoWriteInItsScopeIsLostThoughItsLeaderDies() {
        Snapshot good = shop.remember();
        shop.update("orders", "{}", "{$set: {price: 0}}");
        Cli.Running rewind;
        ClusterTime amid;
        try (Trap rewriting = Trap.on(shard().client(), "update", "appName: 'cutline', namespace: 'shop.orders'")) {
            try (RepeatedWrite _ = new RepeatedWrite(Duration.ofMillis(200), RewindAmongWritersIT::raiseAPrice)) {
                rewind = shop.start(good, "--only", "shop.orders");
                rewriting.awaitHits(1);
            }
            shop.update("visits", "{}", "{$set: {seen: true}}");
            shop.update("visits", "{}", "{$unset: {seen: true}}");
            amid = timeOf(session -> {
                orders.updateOne(session, json("{_id: 1}"), json("{$set: {price: 7}}"));
                orders.deleteOne(session, json("{_id: 2}"));
                orders.insertOne(session, json("{_id: 'new'}"));
            });
            Node config = sandbox.cluster().config().primary();
            sandbox.agent(config).kill();
            sandbox.agent(config).start();
        }
        Document result = rewind.await().succeeded().json();

        shop.restoring().assertHolds(good);
        assertThat(result.getString("reason")).contains("blocked for under", "What clients wrote meanwhile");
        assertThat(sandbox.cli().run("events").out()).contains("blocked for the last round");
        assertOnlyReadAt(amid);
        assertCopiedWithTheUsersSettingsAt(amid);
        sandbox.cli().json("restore", "--time", amid.toString(), "--only", "shop.orders", "--id", "1", "--yes");
        assertThat(orders.find(json("{_id: 1}")).first()).isEqualTo(json("{_id: 1, price: 7}"));
    }

    private static void assertOnlyReadAt(ClusterTime amid) {
        Cli.Result inPlace = sandbox.cli().run("restore", "--time", amid.toString(), "--only", "shop.orders", "--yes");
        assertThat(inPlace.status()).as(inPlace.toString()).isEqualTo(3);
        assertThat(inPlace.err()).contains("a restore was changing the cluster then, so only 'get'");
        assertThat(sandbox.cli()
                        .run("get", "shop.orders", "--id", "1", "--time", amid.toString())
                        .succeeded()
                        .out())
                .contains("\"price\": 7");
        assertThat(sandbox.cli()
                        .run("history", "shop.orders", "--id", "1")
                        .succeeded()
                        .out())
                .contains(amid.seconds() + ",");
    }

    private static void assertCopiedWithTheUsersSettingsAt(ClusterTime amid) {
        sandbox.cli().json("restore", "--time", amid.toString(), "--only", "shop.orders", "--as", "shop.then", "--yes");
        sandbox.cli().json("resume-ttl");

        MongoCollection<BsonDocument> copy = shop.collection("then");
        assertThat(copy.find(json("{_id: {$in: [1, 2, 'new']}}")).into(new ArrayList<>()))
                .containsExactlyInAnyOrder(json("{_id: 1, price: 7}"), json("{_id: 'new'}"));
        assertThat(copy.listIndexes().into(new ArrayList<>()))
                .extracting(index -> index.get("expireAfterSeconds") instanceof Number time ? time.intValue() : 0)
                .containsExactlyInAnyOrder(0, EXPIRY);
        assertThat(Menagerie.collection(shop.restoring().client(), "config", "collections")
                        .countDocuments(json("{permitMigrations: false}")))
                .isZero();
    }

    private static void raiseAPrice() {
        shop.collection("orders").updateOne(json("{_id: 3}"), json("{$inc: {price: 1}}"));
    }

    private static ClusterTime timeOf(Consumer<ClientSession> writes) {
        try (ClientSession session = shop.restoring().client().startSession()) {
            writes.accept(session);
            return ClusterTime.of(session.getOperationTime());
        }
    }

    private static Node shard() {
        return sandbox.cluster().shard(0).primary();
    }

    private static BsonDocument json(String text) {
        return BsonDocument.parse(text);
    }
}
