package cutline.owner;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import com.mongodb.ConnectionString;
import com.mongodb.client.MongoCollection;
import cutline.archive.Group;
import cutline.base.ClusterTime;
import cutline.control.LateMember;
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
import cutline.mongo.Cluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.bson.Document;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The rows of docs/routine-changes.md that no other test has. */
class RoutineChangesIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    @Test
    void aNewShardAndThenAConfigShardAreBackedUpUnaided() {
        Shop shop = Shop.open(LAB.sandbox(ClusterSpec.sharded(1).members(1).withoutLogins()));
        LocalCluster cluster = shop.sandbox().cluster();
        ReplicaSet joined = cluster.addShard();
        joined.members().forEach(member -> shop.sandbox().startAgent(member, AgentSpec.beside(member)));
        moveShopTo(cluster, joined.name());
        shop.order("on the new shard");
        shop.backUp();
        Snapshot onNewShard = shop.remember();

        cluster.admin(new Document("transitionFromDedicatedConfigServer", 1));
        moveShopTo(cluster, "config");
        shop.order("on the config shard");

        shop.assertBacksUpExactly();
        shop.assertRestores(onNewShard);
    }

    @Test
    void aLoadBringsBackWhatAForcedReconfigLost() {
        Shop shop = Shop.open(LAB.sandbox(ClusterSpec.replicaSet().withoutLogins()));
        ReplicaSet set = shop.sandbox().cluster().config();
        Node survivor = set.secondaries().getFirst();
        shop.sandbox().agent(survivor).kill();
        survivor.stop();
        shop.order("that the survivor never saw");
        Snapshot whole = shop.remember();
        set.members().stream().filter(member -> !member.equals(survivor)).forEach(lost -> {
            shop.sandbox().agent(lost).kill();
            lost.kill();
        });

        survivor.start();
        Document config = Await.value(
                "its configuration",
                () -> Optional.of(
                        survivor.admin(new Document("replSetGetConfig", 1)).get("config", Document.class)));
        config.getList("members", Document.class)
                .removeIf(member -> !member.get("host").equals(survivor.address()));
        survivor.admin(new Document("replSetReconfig", config).append("force", true));
        Await.until("the survivor to lead", survivor::isPrimary);
        shop.sandbox().agent(survivor).start();
        shop.takeOverWhenAsked();

        shop.assertBacksUpExactly();
        assertThat(Shop.orders(shop.sandbox().cluster().client()).countDocuments())
                .isEqualTo(20);
        shop.assertRestores(whole, "--method", "load");
    }

    @Test
    void uninstallingLeavesTheApplicationAndNothingOfCutline() {
        Shop shop = Shop.open(LAB.sandbox(ClusterSpec.sharded(2).members(1)));
        Sandbox sandbox = shop.sandbox();
        LocalCluster cluster = sandbox.cluster();
        shop.assertRestores(shop.remember(), "--method", "rewind");
        cluster.admin(Document.parse("{createUser: 'anna', pwd: 'secret', roles: ['cutlineOperator', 'read']}"));
        cluster.client().getDatabase(Shop.DATABASE).createCollection("cutline.staging.0123456789abcdef.left");
        String[] uninstall = {"uninstall", "--cluster", cluster.administratorUri()};
        String[] withKey = {"--key-file", cluster.keyFile().toString(), "--yes"};

        Shop.assertRefused(run(shop, uninstall, withKey), "stop every agent");
        sandbox.agents().forEach(Child::stop);
        try (Cluster connected = Cluster.connect(new ConnectionString(cluster.uri()))) {
            Group group = new Group("s", "shard0", "shard0", Group.Role.SHARD);
            LateMember late = new LateMember(
                    "r1",
                    group,
                    "127.0.0.1:1",
                    ClusterTime.MIN,
                    ClusterTime.MIN,
                    LateMember.Step.BUILDING,
                    null,
                    Duration.ZERO);
            connected.control().lateMembers(group).insert(late.name(), late);
            Shop.assertRefused(run(shop, uninstall, withKey), "late member");
            connected.control().lateMembers(group).deleteAll();
        }
        assertThat(run(shop, uninstall, "--yes").toString()).contains("nothing was removed", "--key-file");
        Cli.Result unconfirmed = run(shop, uninstall, withKey[0], withKey[1]);
        assertThat(unconfirmed.status()).isEqualTo(2);
        assertThat(unconfirmed.err()).contains("collection admin.cutline.state", "shard1: role admin.cutlineBackup");
        sandbox.store().process().stop();
        run(shop, uninstall, withKey).succeeded();

        for (Node member : cluster.members()) {
            assertThat(namesIn(member)).as(member.name()).isNotEmpty().noneMatch(name -> name.contains("cutline"));
        }
        assertThat(cluster.admin(new Document("usersInfo", "anna")).toJson())
                .contains("\"read\"")
                .doesNotContain("cutline");
        assertThat(Shop.orders(cluster.client()).countDocuments()).isEqualTo(20);
        assertThat(run(shop, uninstall, withKey).succeeded().out()).contains("has nothing");
        assertThat(namesIn(shop.leader())).noneMatch(name -> name.contains("cutline"));
    }

    @Test
    void uninstallingWaitsForACopyToGetTheErasures() {
        Shop shop = Shop.open(LAB.sandbox(ClusterSpec.replicaSet().members(1)));
        LocalCluster cluster = shop.sandbox().cluster();
        MongoCollection<Document> people =
                cluster.client().getDatabase(Shop.DATABASE).getCollection("people");
        people.insertOne(new Document("_id", 1));
        shop.remember();
        String copy = "file://" + LAB.newFolder();
        shop.cli().json("copy", "--to", copy);
        people.deleteOne(new Document("_id", 1));
        shop.remember();
        shop.cli().json("forget", Shop.DATABASE + ".people", "--id", "1", "--yes");
        String[] uninstall = {"uninstall", "--cluster", cluster.administratorUri(), "--yes"};

        Shop.assertRefused(run(shop, uninstall), copy);

        Await.until("the copy to pass the erasure", () -> {
            shop.cli().json("copy", "--to", copy);
            return run(shop, uninstall).toString().contains("stop every agent");
        });
    }

    private static Cli.Result run(Shop shop, String[] command, String... options) {
        return shop.cli().run(ObjectArrays.concat(command, options, String.class));
    }

    /** Of every collection, user and role. */
    private static List<String> namesIn(Node member) {
        List<String> names = new ArrayList<>();
        for (String db : member.client().listDatabaseNames()) {
            member.client().getDatabase(db).listCollectionNames().into(names);
        }
        for (String table : List.of("system.users", "system.roles")) {
            member.client()
                    .getDatabase("admin")
                    .getCollection(table)
                    .distinct("_id", String.class)
                    .into(names);
        }
        return names;
    }

    private static void moveShopTo(LocalCluster cluster, String shard) {
        cluster.admin(new Document("movePrimary", Shop.DATABASE).append("to", shard));
    }
}
