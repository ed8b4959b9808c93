package cutline.restore;

import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.client.ClientSession;
import com.mongodb.client.MongoCursor;
import cutline.kit.Lab;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.Sandbox;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.bson.BsonDocument;
import org.bson.BsonValue;
import org.bson.Document;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Others have a hand in the collection that is rewound: migrations, reshardings, change streams and clients. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
final class RewindAmidOthersIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static final String[] ONLY = {"--only", "shop.orders"};

    private static Sandbox sandbox;
    private static Node first;
    private static Node second;
    private static Rewinding shop;

    @BeforeAll
    static void start() {
        sandbox = Rewinding.backedUp(LAB.sandbox(ClusterSpec.sharded(2)
                .members(1)
                .testCommands()
                .mongodArguments("--setParameter", "ttlMonitorSleepSecs=1")));
        sandbox.cluster().admin(new Document("balancerStop", 1));
        first = sandbox.cluster().shard(0).primary();
        second = sandbox.cluster().shard(1).primary();
        shop = Rewinding.in(sandbox, "shop");
    }

    @BeforeEach
    void empty() {
        List.of("orders", "rotated").forEach(name -> shop.collection(name).drop());
    }

    @AfterEach
    void cloneAtFullSpeed() {
        delayEachClone(0);
    }

    /** One damaged document has entered the range, and a copy from it has the id of one that the recipient must get back. */
    @Test
    void aMigrationThatRunsThroughTheRewriteNeverCommits() {
        fillTwoShards();
        shop.insert("orders", 1, _ -> "{_id: 100, k: 1000}");
        Snapshot good = shop.remember();
        shop.delete("orders", "{k: 1000}");
        shop.collection("orders").updateOne(json("{_id: 3, k: 3}"), json("{$set: {k: 100}}"));
        second.admin(new Document("setParameter", 1).append("migrateCloneInsertionBatchSize", 1));
        delayEachClone(3000);
        CompletableFuture<Void> move = CompletableFuture.runAsync(() -> shop.move("orders", 100, 200, 1, false));
        Await.until(
                "both copies to arrive",
                () -> second.client()
                                .getDatabase("shop")
                                .getCollection("orders")
                                .countDocuments(json("{k: 100}"))
                        == 2);

        shop.rewindTo(good);

        delayEachClone(0);
        Throwable ended = move.handle((_, error) -> error).join();
        shop.restoring().assertHolds(good);
        assertThat(ended).isNotNull();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{reshardCollection: 'shop.orders', key: {_id: 1}, numInitialChunks: 1}",
                "{moveCollection: 'shop.orders', toShard: '%s'}"
            })
    void aReshardingThatBeginsDuringAPartialRewindDoesNotOutliveIt(String command) {
        if (command.contains("reshard")) {
            shop.shardByK("orders");
        }
        shop.insert("orders", 100, i -> "{_id: %d, k: %d}".formatted(i, i));
        Snapshot good = shop.remember();
        shop.delete("orders", "{k: {$mod: [10, 0]}}");
        Cli.Running rewind;
        CompletableFuture<Void> resharding;
        try (Trap rewriting = Trap.on(first.client(), "insert")) {
            rewind = shop.start(good, ONLY);
            rewriting.awaitHits(1);
            resharding = CompletableFuture.runAsync(() -> shop.admin(command.replace("%s", shop.shard(1))));
            Await.until(
                    "the resharding to copy",
                    () -> reshardings().stream()
                            .anyMatch(state -> state.equals("cloning") || state.equals("applying")));
        }

        rewind.await().succeeded();

        assertThat(reshardings()).isSubsetOf("quiesced");
        resharding.handle((_, error) -> error).join();
        shop.restoring().assertHolds(good);
    }

    /** Changed keys take documents to the other shard in both directions, and into a range that then leaves its orphans. */
    @Test
    void aChangeStreamSeesOrdinaryWrites() {
        fillTwoShards();
        Snapshot good = shop.remember();
        for (int id = 0; id < 10; id++) {
            changeKey(id, 500);
            changeKey(id + 10, 150);
            changeKey(id + 200, 50);
        }
        shop.update("orders", "{_id: {$in: [20, 220]}}", "{$set: {bad: 1}}");
        shop.delete("orders", "{_id: {$in: [21, 221]}}");
        shop.insert("orders", 2, i -> "{_id: %d, k: %d}".formatted(-1 - i, 500 * i));
        shop.move("orders", 100, 200, 1, false);
        Map<BsonValue, BsonDocument> mirror = new HashMap<>();
        shop.collection("orders").find().forEach(order -> mirror.put(order.get("_id"), order));

        try (MongoCursor<BsonDocument> events = shop.collection("orders")
                .watch()
                .withDocumentClass(BsonDocument.class)
                .cursor()) {
            shop.rewindTo(good);
            List<BsonDocument> restored = shop.collection("orders").find().into(new ArrayList<>());
            shop.insert("orders", 1, _ -> "{_id: 'end', k: 0}");

            for (BsonDocument event = events.next();
                    !event.getDocument("documentKey").isString("_id"); ) {
                BsonDocument key = event.getDocument("documentKey");
                assertThat(key).containsOnlyKeys("k", "_id");
                if (event.containsKey("fullDocument")) {
                    mirror.put(key.get("_id"), event.getDocument("fullDocument"));
                } else {
                    assertThat(mirror.remove(key.get("_id"))).containsEntry("k", key.get("k"));
                }
                event = events.next();
            }
            assertThat(mirror.values()).containsExactlyInAnyOrderElementsOf(restored);
        }
    }

    @Test
    void aChangeStreamSeesNoWriteWithoutItsShardKey() {
        shop.shardByK("orders");
        shop.replay(BsonDocument.parse("{op: 'i', ns: 'shop.orders', o: {k: 1, _id: 1}}"));
        Snapshot good = shop.remember();
        shop.delete("orders", "{k: 1}");

        try (MongoCursor<BsonDocument> events = shop.collection("orders")
                .watch()
                .withDocumentClass(BsonDocument.class)
                .cursor()) {
            shop.rewindTo(good, ONLY);

            assertThat(events.next()).doesNotContainKey("documentKey");
        }
        assertThat(shop.collection("orders").find().first().getFirstKey()).isEqualTo("k");
    }

    /** A TTL index can be held at 68 years at most, so the proof finds such a document missing, and no rewind could keep it. */
    @Test
    void aLiveDocumentThatExpiresMeanwhileComesBackByALoad() {
        setTtlMonitor(false);
        shop.run("{createIndexes: 'orders', indexes: [{key: {at: 1}, name: 'ttl', expireAfterSeconds: 1}]}");
        shop.insert("orders", 2, i -> i == 0 ? "{_id: 0, at: {$date: '0001-01-01T00:00:00Z'}}" : "{_id: 1}");
        Snapshot good = shop.remember();
        shop.delete("orders", "{_id: 1}");
        Cli.Running rewind;
        try (Trap rewriting = Trap.on(first.client(), "insert")) {
            rewind = shop.start(good, ONLY);
            rewriting.awaitHits(1);
            setTtlMonitor(true);
            Await.until(
                    "the document to expire", () -> shop.collection("orders").countDocuments() == 0);
            setTtlMonitor(false);
        }

        assertThat(rewind.await().succeeded().json().getString("reason")).contains("loaded 1 collection anew");
        assertThat(shop.collection("orders").countDocuments()).isEqualTo(2);
        setTtlMonitor(true);
    }

    @Test
    void aDocumentThatAMigrationLeftBehindComesBack() {
        shop.shardByK("orders");
        shop.insert("orders", 2, i -> i == 0 ? "{_id: 0, k: 200}" : "{_id: 1, k: {$maxKey: 1}}");
        Snapshot good = shop.remember();
        shop.admin("{moveRange: 'shop.orders', min: {k: 100}, max: {k: {$maxKey: 1}}, toShard: '%s'}"
                .formatted(shop.shard(1)));

        shop.rewindTo(good);
    }

    /** An open transaction conflicts with every try, as a document does that is written all the time. */
    @Test
    void aDocumentThatClientsKeepBusyMakesAPartialRewindBlockWrites() {
        shop.insert("orders", 100, i -> "{_id: %d}".formatted(i));
        Snapshot good = shop.remember();
        shop.update("orders", "{}", "{$set: {bad: 1}}");
        first.admin(new Document("setParameter", 1).append("transactionLifetimeLimitSeconds", 600));

        try (ClientSession client = shop.restoring().client().startSession()) {
            client.startTransaction();
            shop.collection("orders").updateOne(client, json("{_id: 7}"), json("{$inc: {sold: 1}}"));

            assertThat(shop.rewindTo(good, ONLY)).contains("User writes were blocked");
        }
    }

    @Test
    void aCollectionThatIsRenamedAwayGetsItsExpiryAndBalancingBack() {
        shop.shardByK("orders");
        shop.run("{createIndexes: 'orders', indexes: [{key: {at: 1}, name: 'ttl', expireAfterSeconds: 86400}]}");
        shop.insert("orders", 10, i -> "{_id: %d, k: %d}".formatted(i, i));
        Snapshot good = shop.remember();
        shop.delete("orders", "{k: 3}");
        Cli.Running rewind;
        try (Trap rewriting = Trap.on(first.client(), "insert")) {
            rewind = shop.start(good, ONLY);
            rewriting.awaitHits(1);
            shop.rename("orders", "rotated");
        }

        rewind.await().succeeded();

        assertThat(shop.collection("orders").countDocuments()).isEqualTo(10);
        assertThat(shop.run("{listIndexes: 'rotated'}").toJson()).contains("\"expireAfterSeconds\": 86400");
        assertThat(shop.restoring().config("collections")).noneMatch(entry -> entry.containsKey("permitMigrations"));
    }

    /** It comes last, as the cluster keeps its new shard. */
    @Test
    @Order(Integer.MAX_VALUE)
    void aRangeThatMovesToTheConfigGroupAsItBecomesAShardIsRestored() {
        fillTwoShards();
        Snapshot good = shop.remember();
        shop.delete("orders", "{k: {$mod: [10, 0]}}");
        Cli.Running rewind;
        try (Trap blocking = Trap.on(sandbox.cluster().routers().getFirst().client(), "setUserWriteBlockMode")) {
            rewind = shop.start(good);
            blocking.awaitHits(1);
            shop.admin("{transitionFromDedicatedConfigServer: 1}");
            shop.admin("{moveRange: 'shop.orders', min: {k: 100}, max: {k: 200}, toShard: 'config'}");
        }

        rewind.await().succeeded();

        shop.restoring().assertHolds(good);
    }

    /** Each id is its key, and the second shard has the keys from 200 on. */
    private static void fillTwoShards() {
        shop.shardByK("orders");
        shop.move("orders", 200, 2000, 1, true);
        shop.insert("orders", 300, i -> "{_id: %d, k: %d}".formatted(i, i));
    }

    private static void setTtlMonitor(boolean enabled) {
        first.admin(new Document("setParameter", 1).append("ttlMonitorEnabled", enabled));
    }

    private static void changeKey(int id, int key) {
        shop.collection("orders")
                .updateOne(json("{_id: %d, k: %d}".formatted(id, id)), json("{$set: {k: %d}}".formatted(key)));
    }

    private static void delayEachClone(int millis) {
        second.admin(new Document("setParameter", 1).append("migrateCloneInsertionBatchDelayMS", millis));
    }

    private static List<String> reshardings() {
        return shop.restoring().config("reshardingOperations").stream()
                .map(resharding -> resharding.getString("state").getValue())
                .toList();
    }

    private static BsonDocument json(String text) {
        return BsonDocument.parse(text);
    }
}
