package cutline.owner;

import static cutline.owner.Shop.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.client.ClientSession;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.Updates;
import cutline.base.ClusterTime;
import cutline.bson.Fields;
import cutline.kit.Lab;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.Sandbox;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import org.bson.BsonBinary;
import org.bson.BsonInt64;
import org.bson.Document;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** One server's clock is fast for a moment. Cluster time follows it, and then stands still. */
class ClockJumpIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static final int SIGNATURE_BYTES = 20;

    @Test
    void timesOfDayAreRefusedAndNoHistoryExpires() {
        Shop shop = Shop.open(LAB.sandbox(ClusterSpec.replicaSet().members(1)));
        Snapshot before = shop.remember();
        jump(shop.leader().client(), Duration.ofDays(30));
        shop.order("after the jump");
        Document backup = shop.backUp();
        Snapshot atBackup = shop.judge().at(Sandbox.time(backup, "time").bson());
        String now = Instant.now().truncatedTo(ChronoUnit.SECONDS).toString();

        assertRefused(
                shop.cli().run("restore", "--yes", "--time", now),
                "clock was wrong",
                backup.getString("id"),
                "any from");
        assertThat(shop.cli().run("status").out()).contains("Cluster time is ahead");
        shop.assertRestores(atBackup);
        shop.cli().run("prune").succeeded();
        shop.assertRestores(before);
        assertForgetWaitsForTheDeletion(shop);
    }

    /** The stored log is then past the time of day, however far behind it is. */
    private static void assertForgetWaitsForTheDeletion(Shop shop) {
        MongoCollection<Document> orders = Shop.orders(shop.leader().client());
        orders.insertOne(new Document("_id", 42));
        shop.backUp();
        shop.sandbox().agent(shop.leader()).stop();
        orders.deleteOne(Filters.eq(42));
        Cli.Running forgetting =
                shop.cli().start("forget", orders.getNamespace().getFullName(), "--id", "42", "--yes");
        shop.sandbox().agent(shop.leader()).start();

        forgetting.await().succeeded();
    }

    @Test
    void aLeaseFromTheFutureIsTakenOver() {
        Shop shop = Shop.open(LAB.sandbox(ClusterSpec.replicaSet().members(1)));
        shop.sandbox().agent(shop.leader()).kill();
        shop.leader()
                .client()
                .getDatabase("admin")
                .getCollection("cutline.state")
                .updateMany(Filters.empty(), Updates.set("at", Instant.now().plus(Duration.ofHours(1))));
        shop.sandbox().agent(shop.leader()).start();

        shop.cli().limitedTo(Duration.ofMinutes(1)).run("backup").succeeded();
    }

    /** Only a client that is thrown away sees the jump, as any other would bring it back to the old disk. */
    @Test
    void oldDisksAfterAJumpAddNothingToAHistoryThatIsInTheirFuture() {
        Shop shop = Shop.open(LAB.sandbox(ClusterSpec.replicaSet().members(1).withoutLogins()));
        Node member = shop.leader();
        Snapshot early = shop.remember();
        Path disk = Disks.snapshot(member, LAB.newFolder());
        try (MongoClient client = MongoClients.create(member.uri())) {
            jump(client, Duration.ofMinutes(30));
        }
        shop.backUp();
        shop.sandbox().agent(member).kill();
        Disks.putBack(member, disk);
        member.start();
        shop.order("on the old disk");
        shop.sandbox().agent(member).start();

        assertRefused(shop.cli().run("backup"), "in this cluster's future", "cutline init --store");
        assertRefused(shop.restore(early, "--method", "rewind"), "in this cluster's future");

        String old = shop.sandbox().store().url();
        String endpoint = shop.sandbox().store().endpoint();
        Await.until(
                "a new prefix",
                () -> shop.cli()
                                .run("init", "--store", old + "-2", "--endpoint", endpoint, "--schedule", "off")
                                .status()
                        == 0);
        assertRefused(shop.restore(early, "--from", old, "--endpoint", endpoint), "no backup", "--no-undo");
        shop.assertBacksUpExactly();
        shop.assertRestores(early, "--from", old, "--endpoint", endpoint);
    }

    /** The time arrives as a peer's would, which a server takes from a client that has the key or needs none. */
    private static void jump(MongoClient client, Duration by) {
        try (ClientSession session = client.startSession()) {
            session.advanceClusterTime(Fields.of(
                    "clusterTime",
                    ClusterTime.of(Instant.now().plus(by).getEpochSecond(), 1).bson(),
                    "signature",
                    Fields.of("hash", new BsonBinary(new byte[SIGNATURE_BYTES]), "keyId", new BsonInt64(0))));
            Shop.orders(client).insertOne(session, new Document("note", "at the jump"));
        }
    }
}
