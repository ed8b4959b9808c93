package cutline.owner;

import static cutline.owner.Shop.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import com.mongodb.ConnectionString;
import com.mongodb.client.ClientSession;
import cutline.archive.Archive;
import cutline.base.ClusterTime;
import cutline.image.ImageCopy;
import cutline.kit.ExpectedFailure;
import cutline.kit.Given;
import cutline.kit.Lab;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.AgentSpec;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.LocalCluster;
import cutline.lab.sandbox.LocalStore;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.ReplicaSet;
import cutline.lab.sandbox.Sandbox;
import cutline.mongo.Connector;
import cutline.mongo.MongoTable;
import cutline.store.server.Fault;
import cutline.store.server.FaultyStoreProxy;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.bson.BsonDocument;
import org.bson.Document;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Disks, and buckets, that go back to an earlier state. The agents must recover, with a take-over at most, and offer nothing wrong. */
class OldDisksIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    @Test
    void aRestoreThatWasLostWithTheDisksStopsNoBackup() {
        Shop shop = Shop.open(LAB.sandbox(ClusterSpec.replicaSet().members(1)));
        Path disk = Disks.snapshot(shop.leader(), LAB.newFolder());
        shop.order("lost with the disk");
        Snapshot lost = shop.remember();
        Archive archive = shop.archive();
        // What a restore has left in the ledger once it has begun to change data.
        archive.ledger().pin("20270105-140000-abcdef", ClusterTime.of(lost.time()));
        archive.ledger().beginDirty("20270105-140000-abcdef", ClusterTime.of(lost.time()));

        Disks.putBack(shop.leader(), disk);
        shop.leader().start();
        shop.order("on the old disk");
        shop.takeOverWhenAsked();

        shop.assertBacksUpExactly();
        Await.until("the pins to go", () -> archive.contents().pins().isEmpty());
        shop.assertRestores(lost);
    }

    @Test
    void aTakeOverLearnsTheStoresErasuresWithNoAgent() {
        Shop shop = Shop.open(LAB.sandbox(ClusterSpec.replicaSet().members(1).withoutLogins()));
        shop.sandbox().agent(shop.leader()).stop();
        shop.archive().erasures().add(StoreRecordsTest.erasure(20));

        shop.cli().run("init", "--take-over").succeeded();

        assertThat(shop.leader()
                        .client()
                        .getDatabase("admin")
                        .getCollection("cutline.erasures")
                        .countDocuments())
                .isOne();
    }

    @Test
    void aPrimaryFromBeforeLaterElectionsIsAccepted() {
        LocalCluster cluster = LAB.cluster(ClusterSpec.replicaSet().members(1).withoutLogins());
        ReplicaSet group = cluster.config();
        Node member = group.primary();
        Path disk = Disks.snapshot(member, LAB.newFolder());
        for (int elections = 0; elections < 2; elections++) {
            member.restart();
            group.primary();
        }
        try (Connector connector = new Connector(new ConnectionString(cluster.uri()))) {
            MongoTable table = new MongoTable(connector.primary(group.seedList()));
            assertThat(table.insert("lost", new BsonDocument())).isPresent();

            Disks.putBack(member, disk);
            member.start();

            Await.until(
                    "the table to be read from the old disk",
                    () -> table.get("lost").isEmpty());
        }
    }

    @Test
    @Tag("soak")
    void aRestoreThatComesBackWithTheDisksDoesNotRunAgain() {
        Shop shop = Shop.open(LAB.sandbox(ClusterSpec.replicaSet().members(1)));
        Snapshot early = shop.remember();
        shop.order("kept on the disk");
        shop.remember();
        shop.sandbox().agent(shop.leader()).pause();
        String restore = shop.restore(early, "--no-wait", "--json").json().getString("id");
        Path disk = Disks.snapshot(shop.leader(), LAB.newFolder());
        Snapshot onDisk = shop.judge().now();
        shop.sandbox().agent(shop.leader()).resume();
        shop.cli().run("wait", restore).succeeded();

        Disks.putBack(shop.leader(), disk);
        shop.leader().start();
        shop.sandbox().cluster().config().primary();

        assertRefused(shop.cli().run("wait", restore), "have gone back");
        assertThat(shop.judge().compare(onDisk)).isEmpty();
    }

    @Test
    void aBucketThatIsPutBackLosesNothingThatTheOplogHas() {
        Shop shop = Shop.open(LAB.sandbox(ClusterSpec.replicaSet().members(1)));
        LocalStore store = shop.sandbox().store();
        store.process().pause();
        Path earlier = Disks.copy(store.bucketFolder(), LAB.newFolder());
        store.process().resume();
        shop.order("stored, and then lost by the bucket");
        Snapshot between = shop.remember();

        store.process().kill();
        Disks.copy(earlier, store.bucketFolder());
        store.start();
        shop.order("afterwards");

        shop.assertBacksUpExactly();
        shop.assertRestores(between, "--method", "load");
    }

    @Test
    void theDefaultRestoreIsExactAcrossARebuiltShard() {
        Shop shop = Shop.open(LAB.sandbox(ClusterSpec.sharded(1).members(1)));
        ReplicaSet shard = shop.sandbox().cluster().shard(0);
        shop.sandbox()
                .cluster()
                .admin(new Document("shardCollection", "shop.orders").append("key", new Document("_id", 1)));
        Snapshot good = shop.remember();
        shop.order("bad");

        Disks.initiateAgain(shard, shop.sandbox().logs());
        shop.backUp();
        assertRefused(shop.restore(good, "--method", "rewind"), "has a gap");
        shop.assertRestores(good);

        Disks.initiateAgain(shard, shop.sandbox().logs(), Shop.DATABASE);
        shop.backUp();
        shop.restore(good).succeeded();
        assertThat(shop.judge().compare(good)).isEmpty();
    }

    @Test
    @ExpectedFailure("Disks of different moments are backed up with half of a transaction")
    void aBackupOfDisksFromDifferentMomentsHasATransactionWholeOrNotAtAll() {
        List<Integer> statusesOfGet = Given.value(() -> {
            Shop shop = Shop.open(LAB.sandbox(ClusterSpec.sharded(2).members(1).withoutLogins()));
            LocalCluster cluster = shop.sandbox().cluster();
            List<String> databases = List.of("paid", "owed");
            for (int shard = 0; shard < 2; shard++) {
                cluster.admin(new Document("enableSharding", databases.get(shard))
                        .append("primaryShard", cluster.shard(shard).name()));
                cluster.client().getDatabase(databases.get(shard)).createCollection("sums");
            }
            Node member = cluster.shard(1).primary();
            Path disk = Disks.snapshot(member, LAB.newFolder());
            try (ClientSession session = cluster.client().startSession()) {
                session.withTransaction(() -> databases.stream()
                        .map(name -> cluster.client()
                                .getDatabase(name)
                                .getCollection("sums")
                                .insertOne(session, new Document("_id", 1)))
                        .toList());
            }
            shop.remember();
            Disks.putBack(member, disk);
            member.start();
            cluster.shard(1).primary();

            String time = Sandbox.time(shop.backUp(), "time").toString();
            return databases.stream()
                    .map(name -> shop.cli()
                            .run("get", name + ".sums", "--id", "1", "--time", time)
                            .status())
                    .toList();
        });

        assertThat(statusesOfGet.getFirst()).isEqualTo(statusesOfGet.getLast());
    }

    @Test
    @Tag("soak")
    void anImageFromALostTimelineIsCopiedAgain() throws IOException {
        Sandbox sandbox = LAB.sandbox(ClusterSpec.replicaSet().testCommands());
        FaultyStoreProxy store =
                LAB.closing(new FaultyStoreProxy(sandbox.store().endpoint()));
        sandbox.cli()
                .run("init", "--store", sandbox.store().url(), "--endpoint", store.endpoint(), "--schedule", "off")
                .succeeded();
        Shop shop = new Shop(sandbox);
        shop.order("first");
        shop.backUp();
        ReplicaSet group = sandbox.cluster().config();
        Node survivor = group.secondaries().getFirst();
        List<Node> others = group.members().stream()
                .filter(member -> !member.equals(survivor))
                .toList();
        sandbox.agent(survivor).kill();

        String backup;
        try (FaultyStoreProxy.Rule _ = store.inject(
                call -> call.isPut() && call.target().contains("/log/"), new Fault.Answer(503, "SlowDown"))) {
            // The survivor must know of the backup, and have the end of the stored log.
            others.forEach(member -> sandbox.agent(member).pause());
            backup = shop.cli().json("backup", "--full", "--no-wait").getString("id");
            Await.until(
                    "the lock to reach the survivor",
                    () -> survivor.client()
                                    .getDatabase("admin")
                                    .getCollection("cutline.state")
                                    .countDocuments(new Document("_id", "lock"))
                            == 1);
            survivor.kill();
            shop.order("lost in the fork");
            others.forEach(member -> sandbox.agent(member).resume());
            Archive archive = shop.archive();
            String id = archive.contents().groups().getFirst().id();
            Await.until(
                    "the image to be whole",
                    () -> ImageCopy.chain(archive, backup, id).tail().state().base() != null);
            others.forEach(member -> sandbox.agent(member).kill());
            others.forEach(Node::kill);
        }
        survivor.start();
        Await.until("the forced reconfig", () -> {
            Document config =
                    survivor.admin(new Document("replSetGetConfig", 1)).get("config", Document.class);
            config.getList("members", Document.class)
                    .removeIf(member -> !member.getString("host").equals(survivor.address()));
            return survivor.admin(new Document("replSetReconfig", config).append("force", true))
                    .containsKey("ok");
        });
        group.primary();
        Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(1));
        sandbox.startAgent(survivor, AgentSpec.beside(survivor));

        shop.cli().run("wait", backup).succeeded();
        shop.assertBacksUpExactly();
    }
}
