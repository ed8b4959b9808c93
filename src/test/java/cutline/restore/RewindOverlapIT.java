package cutline.restore;

import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.ConnectionString;
import cutline.control.Control;
import cutline.kit.Lab;
import cutline.kit.StoredObjects;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.Sandbox;
import cutline.mongo.Cluster;
import cutline.restore.rewind.RewindPlanner;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.bson.BsonDocument;
import org.bson.Document;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A rewind so large that it looks keys up in the store only once writes are blocked. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
final class RewindOverlapIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static final int ORDERS = RewindPlanner.MANY_KEYS;
    private static final int SEATS = 2000;
    private static final String SLOW_UPDATES =
            "{configureFailPoint: 'failCommand', mode: '%s', data: {failCommands: ['update'], namespace: 'shop.orders',"
                    + " blockConnection: true, blockTimeMS: 500, appName: 'cutline'}}";

    private static Sandbox sandbox;
    private static Rewinding shop;

    @BeforeAll
    static void start() {
        sandbox =
                Rewinding.backedUp(LAB.sandbox(ClusterSpec.sharded(2).members(1).testCommands()));
        sandbox.cluster().admin(new Document("balancerStop", 1));
        shop = Rewinding.in(sandbox, "shop");
        shop.shardByK("orders");
        shop.move("orders", 1, 2, 1, true);
        shop.insert("orders", ORDERS + 200, i -> "{_id: %d, k: %d}".formatted(i, i < 200 ? 1 : 0));
    }

    /** It also brings a range from another shard, where some of it was deleted. */
    @Test
    void itIsExactAndCountsOnlyWhatWasWrong() {
        Snapshot good = shop.remember();
        shop.delete("orders", "{k: 1, _id: {$lt: 10}}");
        shop.move("orders", 1, 2, 0, true);
        shop.update("orders", "{k: 0}", "{$set: {bad: 1}}");
        shop.insert("orders", 300, i -> "{_id: 'new%d', k: 0}".formatted(i));
        shop.delete("orders", "{_id: 'new0'}");
        Rewinding.electAgain(sandbox.cluster().shard(0).primary());

        Document result = shop.start(good).await().succeeded().json();

        shop.restoring().assertHolds(good);
        assertThat(result.getString("reason")).contains("Rewound 250,309 documents in place.");
        assertThat(events(result)).contains("once writes are blocked").doesNotContain("going round again");
    }

    @Test
    void aSuccessorGoesOnThroughBothPassesOfUniqueValues() {
        shop.run("{createIndexes: 'seats', indexes: [{key: {seat: 1}, name: 'seat', unique: true}]}");
        shop.insert("seats", SEATS, i -> "{_id: %d, seat: %d}".formatted(i, i));
        Snapshot seated = shop.remember();
        shop.update("seats", "{}", "[{$set: {seat: {$subtract: [-1, '$_id']}}}]");
        shop.update("seats", "{}", "[{$set: {seat: {$subtract: [%d, '$_id']}}}]".formatted(SEATS - 1));
        shop.update("orders", "{k: 0}", "{$set: {bad: 2}}");
        Node member = sandbox.cluster().shard(0).primary();
        Control control = LAB.closing(
                        Cluster.connect(new ConnectionString(sandbox.cluster().uri())))
                .control();
        Rewinding.electAgain(member);
        member.admin(Document.parse(SLOW_UPDATES.formatted("alwaysOn")));

        Cli.Running rewind = shop.start(seated);
        Await.until(
                "saved progress among the orders",
                () -> control.operations().running().stream()
                        .flatMap(restore -> control.leases().of(restore.id()).stream())
                        .anyMatch(lease -> lease.toString().contains("\"PUT\", \"sealedKey\"")));
        sandbox.agent(member).kill();
        member.admin(Document.parse(SLOW_UPDATES.formatted("off")));
        sandbox.agent(member).start();
        Document result = rewind.await().succeeded().json();

        shop.restoring().assertHolds(seated);
        assertThat(events(result))
                .contains("from saved progress", "once writes are blocked")
                .doesNotContain("going round again");
    }

    /** It comes last, as the store stays damaged. */
    @Test
    @Order(Integer.MAX_VALUE)
    void itMeetsADamagedObjectBeforeItChangesAnything() throws IOException {
        sandbox.cli().json("backup", "--full");
        Snapshot good = shop.remember();
        List<Path> objects = StoredObjects.large(sandbox);
        shop.update("orders", "{k: 0}", "{$set: {bad: 3}}");
        shop.remember();
        Rewinding.electAgain(sandbox.cluster().shard(0).primary());
        StoredObjects.flipABitInEach(objects.stream()
                .filter(object -> object.toString().contains("/images/"))
                .toList());

        Cli.Result failed = shop.start(good).await();

        assertThat(failed.status()).isNotZero();
        assertThat(shop.restoring().config("user_writes_critical_sections")).isEmpty();
        assertThat(shop.collection("orders").countDocuments(BsonDocument.parse("{bad: 3}")))
                .isEqualTo(shop.collection("orders").countDocuments(BsonDocument.parse("{k: 0}")));
    }

    private static String events(Document result) {
        return sandbox.cli().run("events", result.getString("id")).succeeded().out();
    }
}
