package cutline.owner;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import com.mongodb.ConnectionString;
import com.mongodb.MongoNamespace;
import com.mongodb.WriteConcern;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.MongoDatabase;
import cutline.base.ClusterTime;
import cutline.kit.Lab;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.AgentSpec;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Child;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.LocalCluster;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.ReplicaSet;
import cutline.lab.sandbox.Sandbox;
import cutline.mongo.Connector;
import cutline.mongo.SnapshotHistory;
import java.time.Duration;
import java.util.List;
import org.bson.BsonTimestamp;
import org.bson.Document;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Routine changes after which a name, or a server, no longer means what it did. */
class ChangedTopologyIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    @Test
    void aReplicaSetThatIsRestartedAsAShardIsNoLongerBackedUpAsAWholeCluster() {
        Shop shop = Shop.open(LAB.sandbox(plainSet()));
        Node member = shop.leader();
        Child agent = shop.sandbox().agent(member);
        // The restart is too quick for the agent to see its member down.
        agent.pause();
        member.stop();
        Child shard = Disks.startOn(member, member.port(), shop.sandbox().logs(), "--shardsvr", "--replSet=rs");
        LAB.closing((AutoCloseable) shard::kill);
        awaitPrimary(member);
        ClusterTime converted =
                ClusterTime.of(member.admin(new Document("hello", 1)).get("operationTime", BsonTimestamp.class));
        agent.resume();

        Await.until(
                "the agent to notice",
                Duration.ofSeconds(40),
                () -> agent.log().contains("waiting for this shard to be added"));
        Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(4));
        assertThat(shop.archive().view().window().spans().getLast().to()).isLessThanOrEqualTo(converted);
    }

    @Test
    void everyMomentAfterAShardHasJoinedCanBeRestored() {
        Shop shop =
                Shop.open(LAB.sandbox(ClusterSpec.sharded(1).members(1).withoutLogins()), "--exclude", "shop.cache");
        LocalCluster cluster = shop.sandbox().cluster();
        ReplicaSet joined = cluster.addShard();
        Snapshot empty = shop.judge().now();
        cluster.admin(new Document("movePrimary", Shop.DATABASE).append("to", joined.name()));
        shop.order("before the shard has an agent");
        Snapshot filled = shop.judge().now();
        Shop.orders(cluster.client()).drop();
        shop.order("in another collection of that name");
        shop.sandbox().startAgent(joined.primary(), AgentSpec.beside(joined.primary()));

        shop.backUp();

        assertThat(shop.archive().view().window().spans()).hasSize(1);
        shop.assertRestores(filled);
        shop.assertRestores(empty);
    }

    @Test
    void soCanOneThatTheShardsSnapshotsNoLongerReach() {
        Shop shop = Shop.open(LAB.sandbox(ClusterSpec.sharded(1).members(1).withoutLogins()));
        LocalCluster cluster = shop.sandbox().cluster();
        ReplicaSet shard = cluster.addShard();
        Node joined = shard.primary();
        ClusterTime justAfter = ClusterTime.of(shop.judge().time());
        Snapshot empty = shop.judge().now();
        cluster.admin(new Document("movePrimary", Shop.DATABASE).append("to", shard.name()));
        shop.order("before the shard has an agent");
        Snapshot filled = shop.judge().now();
        shop.order("later");
        dropSnapshots(joined, justAfter);
        shop.sandbox().startAgent(joined, AgentSpec.beside(joined));

        shop.backUp();

        assertThat(shop.archive().view().window().spans()).anyMatch(span -> span.contains(justAfter));
        shop.assertRestores(filled);
        shop.assertRestores(empty);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void neitherAFullBackupNorExcludedWritesCostThoseTimes(boolean full) {
        Shop shop =
                Shop.open(LAB.sandbox(ClusterSpec.sharded(1).members(1).withoutLogins()), "--exclude", "shop.cache");
        LocalCluster cluster = shop.sandbox().cluster();
        ReplicaSet joined = cluster.addShard();
        cluster.admin(new Document("movePrimary", Shop.DATABASE).append("to", joined.name()));
        shop.order("before the shard has an agent");
        Snapshot filled = shop.judge().now();
        shop.order("later");
        if (full) {
            shop.cli().run("backup", "--full", "--no-wait").succeeded();
        } else {
            MongoCollection<Document> cache =
                    cluster.client().getDatabase(Shop.DATABASE).getCollection("cache");
            cache.insertOne(new Document());
            cache.drop();
        }
        shop.sandbox().startAgent(joined.primary(), AgentSpec.beside(joined.primary()));

        shop.backUp();

        assertThat(shop.archive().view().window().spans()).hasSize(1);
        shop.assertRestores(filled);
    }

    @Test
    void aLateCopyCostsOnlyTheCollectionsThatTheShardCameWithAndThatChanged() {
        Shop shop = Shop.open(LAB.sandbox(ClusterSpec.sharded(1).members(1).withoutLogins()));
        Sandbox spare = LAB.sandboxWithoutAgents(plainSet());
        Node joined = spare.cluster().members().getFirst();
        MongoDatabase brought = joined.client().getDatabase("hr").withWriteConcern(WriteConcern.MAJORITY);
        List.of("kept", "updated", "dropped", "renamed")
                .forEach(name -> brought.getCollection(name).insertOne(new Document("_id", 1)));
        joined.stop();
        LAB.closing(
                (AutoCloseable) Disks.startOn(joined, joined.port(), spare.logs(), "--shardsvr", "--replSet=rs")::kill);
        awaitPrimary(joined);
        shop.sandbox().cluster().admin(new Document("addShard", "rs/" + joined.address()));
        shop.order("after the joining");
        String time = ClusterTime.of(shop.judge().time()).toString();
        MongoDatabase hr = shop.sandbox().cluster().client().getDatabase("hr");
        hr.getCollection("updated").updateOne(new Document(), Document.parse("{$set: {pay: 2}}"));
        hr.getCollection("dropped").drop();
        hr.getCollection("renamed").renameCollection(new MongoNamespace("hr.other"));
        dropSnapshots(joined, ClusterTime.of(shop.judge().time()));
        spare.startAgent(joined, AgentSpec.beside(joined));

        shop.backUp();

        for (String name : List.of("updated", "dropped", "renamed", "other")) {
            Shop.assertRefused(
                    shop.cli().run("get", "hr." + name, "--id", "1", "--time", time),
                    "before the new shard rs was copied");
        }
        shop.cli()
                .run("restore", "--time", time, "--only", "shop", "--only", "hr.kept", "--method", "load", "--yes")
                .succeeded();
        assertThat(Shop.orders(shop.sandbox().cluster().client()).countDocuments())
                .isEqualTo(40);
        assertThat(hr.getCollection("kept").countDocuments()).isOne();
        hr.getCollection("updated").deleteOne(new Document());
        shop.remember();
        shop.cli().run("forget", "hr.updated", "--id", "1", "--yes").succeeded();
        shop.assertBacksUpExactly();
        shop.cli().run("verify").succeeded();
    }

    @Test
    void aShardThatLeavesAndJoinsAgainUnseenIsCopiedAgain() {
        Shop shop = new Shop(LAB.sandbox(ClusterSpec.sharded(2).members(1).withoutLogins()));
        LocalCluster cluster = shop.sandbox().cluster();
        cluster.admin(new Document("enableSharding", Shop.DATABASE).append("primaryShard", "shard0"));
        Shop.open(shop.sandbox());
        Node member = cluster.shard(1).members().getFirst();
        Child agent = shop.sandbox().agent(member);
        agent.stop();
        Await.until(
                "the shard to go",
                () -> cluster.admin(new Document("removeShard", "shard1"))
                        .getString("state")
                        .equals("completed"));
        cluster.admin(new Document("addShard", "shard1/" + member.address()));
        cluster.admin(new Document("movePrimary", Shop.DATABASE).append("to", "shard1"));
        shop.order("before its agent is back");
        Snapshot unseen = shop.judge().now();
        agent.start();

        shop.order("after the shard is back");

        shop.backUp();
        assertThat(shop.archive().view().window().spans()).hasSize(1);
        shop.assertBacksUpExactly();
        shop.assertRestores(unseen);
    }

    @Test
    void noBackupIsDoneWhileMongoDbTakesARemovedShardForItsNamesake() {
        Shop shop = new Shop(LAB.sandbox(ClusterSpec.sharded(2).members(1).withoutLogins()));
        LocalCluster cluster = shop.sandbox().cluster();
        Node router = cluster.routers().getFirst();
        Node removed = cluster.shard(1).members().getFirst();
        cluster.admin(new Document("enableSharding", Shop.DATABASE).append("primaryShard", "shard0"));
        Shop.open(shop.sandbox());
        Snapshot before = shop.remember();
        Sandbox spare = LAB.sandboxWithoutAgents(plainSet());
        Node successor = restartEmpty(spare, "--shardsvr", "--replSet=shard1");
        successor.admin(new Document("replSetInitiate", configOf("shard1", successor)));
        awaitPrimary(successor);

        // A router forgets the old hosts if it happens to read the list of shards in between.
        router.pause();
        Document majority = new Document("w", "majority");
        Await.until(
                "the shard to go",
                () -> shop.leader()
                        .admin(new Document("_configsvrRemoveShard", "shard1").append("writeConcern", majority))
                        .getString("state")
                        .equals("completed"));
        Await.until(
                "the new shard",
                () -> shop.leader()
                        .admin(new Document("_configsvrAddShard", "shard1/" + successor.address())
                                .append("writeConcern", majority))
                        .containsKey("shardAdded"));
        router.resume();
        spare.startAgent(successor, AgentSpec.beside(successor));
        Await.until(
                "the old shard's agent to stand back",
                Duration.ofSeconds(60),
                () -> shop.sandbox().agent(removed).log().contains("standing back"));

        Cli.Result backup = shop.cli().run("backup", "--wait-for-lock", "2min");

        assertThat(backup.status()).as(backup.toString()).isOne();
        assertThat(backup.toString()).contains("takes " + removed.address() + " for shard shard1");
        assertThat(shop.cli().run("status").out()).contains("an earlier replica set of the same name");

        removed.kill();
        cluster.shard(0).members().getFirst().restart();
        router.restart();
        shop.order("after the restarts");
        cluster.admin(new Document("movePrimary", Shop.DATABASE).append("to", "shard1"));
        shop.order("on the new shard");
        shop.assertBacksUpExactly();
        shop.assertRestores(before);
    }

    @Test
    @Tag("soak")
    void replacingEveryMemberNeedsNoCommandAndLeavesNoGap() {
        Shop shop = Shop.open(LAB.sandbox(plainSet()));
        Node old = shop.leader();
        Sandbox spare = LAB.sandboxWithoutAgents(plainSet());
        Node successor = restartEmpty(spare, "--replSet=rs");
        Document added = new Document("_id", 1).append("host", successor.address());
        reconfigure(old, List.of(new Document("_id", 0).append("host", old.address()), added));
        spare.startAgent(successor, AgentSpec.beside(successor));
        Await.until(
                "the successor to lead",
                () -> successor.admin(new Document("replSetStepUp", 1)).containsKey("ok"));
        shop.cli().run("backup").succeeded();
        reconfigure(successor, List.of(added));
        shop.sandbox().agent(old).kill();
        old.kill();

        spare.startAgent(successor, AgentSpec.beside(successor));
        spare.cli().run("backup").succeeded();
        assertThat(shop.archive().view().window().spans()).hasSize(1);
    }

    private static void dropSnapshots(Node member, ClusterTime through) {
        member.admin(Document.parse("{setParameter: 1, minSnapshotHistoryWindowInSeconds: 1}"));
        try (Connector connector = new Connector(new ConnectionString(member.uri()))) {
            Await.until("its history to move on", () -> {
                member.admin(Document.parse("{appendOplogNote: 1, data: {}}"));
                return !SnapshotHistory.reaches(connector.direct(member.address()), through);
            });
        }
        // The judge reads later times from this member's history.
        member.admin(Document.parse("{setParameter: 1, minSnapshotHistoryWindowInSeconds: 300}"));
    }

    private static ClusterSpec plainSet() {
        return ClusterSpec.replicaSet().members(1).withoutLogins();
    }

    private static Node restartEmpty(Sandbox spare, String... arguments) {
        Node member = spare.cluster().members().getFirst();
        member.wipe();
        Child mongod = Disks.startOn(member, member.port(), spare.logs(), arguments);
        LAB.closing((AutoCloseable) mongod::kill);
        Await.until("a connection", () -> member.admin(new Document("ping", 1)).containsKey("ok"));
        return member;
    }

    private static Document configOf(String name, Node member) {
        return new Document("_id", name)
                .append("members", List.of(new Document("_id", 0).append("host", member.address())));
    }

    private static void reconfigure(Node primary, List<Document> members) {
        Await.until("the new members", () -> {
            Document config = primary.admin(new Document("replSetGetConfig", 1)).get("config", Document.class);
            config.append("members", members).append("version", config.getInteger("version") + 1);
            return primary.admin(new Document("replSetReconfig", config)).containsKey("ok");
        });
    }

    private static void awaitPrimary(Node member) {
        Await.until("a primary", () -> member.admin(new Document("hello", 1)).getBoolean("isWritablePrimary"));
    }
}
