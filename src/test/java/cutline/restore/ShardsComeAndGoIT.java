package cutline.restore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.mongodb.ConnectionString;
import com.mongodb.MongoSecurityException;
import cutline.kit.ExpectedFailure;
import cutline.kit.Given;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.LocalCluster;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.Sandbox;
import cutline.mongo.Cluster;
import cutline.restore.fence.Hosts;
import java.util.List;
import java.util.function.Supplier;
import org.bson.Document;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No write block keeps a shard from joining or leaving while a restore runs. */
final class ShardsComeAndGoIT extends ShardsThatChange {
    /** In the switch, the new shard's oplog begins after the block did. */
    @ParameterizedTest
    @ValueSource(strings = {"setUserWriteBlockMode", "renameCollection"})
    void aLoadGoesOnWhenAShardJoinsBefore(String command) {
        Rewinding shop = withOrders(1);
        Snapshot good = shop.remember();
        shop.delete("orders", "{k: 1}");
        Cli.Running restore;
        try (Trap step = Trap.on(shop.restoring().client(), command)) {
            restore = shop.restoring().start(good, "--no-undo");
            step.awaitHits(1);
            String joined = shop.sandbox().cluster().addShard().name();
            if (command.equals("setUserWriteBlockMode")) {
                shop.admin("{enableSharding: 'later', primaryShard: '%s'}".formatted(joined));
                new Rewinding(shop.sandbox(), "later").insert("notes", 1, _ -> "{}");
            }
        }

        restore.await().succeeded();

        shop.restoring().assertHolds(good);
    }

    @Test
    void aRewindGoesOnWhenAShardLeavesDuringTheRewrite() {
        Rewinding shop = withOrders(2);
        Sandbox sandbox = shop.sandbox();
        Snapshot good = shop.remember();
        shop.delete("orders", "{k: 1}");
        shop.collection("notes").drop();
        Node leaving = sandbox.cluster().shard(1).primary();
        Cli.Running rewind;
        try (Trap rewrite = onRewrite(shop)) {
            rewind = shop.start(good);
            rewrite.awaitHits(1);
            removeSecondShard(shop);
            sandbox.agent(leaving).kill();
            leaving.kill();
        }

        rewind.await().succeeded();

        shop.restoring().assertHolds(good);
    }

    @Test
    void andWhenItJoinsAgainAndIsGivenARange() {
        Rewinding shop = withOrders(2);
        shop.shardByK("moved");
        shop.insert("moved", 10, i -> "{_id: %d, k: %d}".formatted(i, i));
        Snapshot good = shop.remember();
        shop.delete("orders", "{k: 1}");
        Cli.Running rewind;
        try (Trap rewrite = onRewrite(shop)) {
            rewind = shop.start(good);
            rewrite.awaitHits(1);
            rejoinSecondShard(shop);
            shop.move("moved", 0, 5, 1, false);
        }

        assertThat(rewind.await().succeeded().json().getString("reason")).contains("loaded 1 collection");

        shop.restoring().assertHolds(good);
    }

    /** It gets no image while the restore holds the lock, so the proof has to do without its log. */
    @Test
    void andWhenOneJoinsThenAndIsGivenARange() {
        Rewinding shop = withOrders(1);
        shop.shardByK("moved");
        shop.insert("moved", 10, i -> "{_id: %d, k: %d}".formatted(i, i));
        Snapshot good = shop.remember();
        shop.delete("orders", "{k: 1}");
        Cli.Running rewind;
        try (Trap rewrite = onRewrite(shop)) {
            rewind = shop.start(good);
            rewrite.awaitHits(1);
            shop.sandbox().cluster().addShard();
            shop.move("moved", 0, 5, 1, false);
        }

        assertThat(rewind.await().succeeded().json().getString("reason"))
                .contains("Rewound 1 document", "loaded 1 collection");

        shop.restoring().assertHolds(good);
    }

    /** No agent of the new shard takes part, so the leader fills the staging that lies there. */
    @Test
    void orADatabase() {
        Rewinding shop = withOrders(1);
        shop.run("{createIndexes: 'notes', indexes: [{key: {at: 1}, name: 'at'}]}");
        Snapshot good = shop.remember();
        shop.delete("orders", "{k: 1}");
        Cli.Running rewind;
        try (Trap rewrite = onRewrite(shop)) {
            rewind = shop.start(good);
            rewrite.awaitHits(1);
            moveToANewShard(shop);
        }

        assertThat(rewind.await().succeeded().json().getString("reason"))
                .contains("Rewound 1 document", "loaded 2 collections");

        moveBack(shop);
        shop.restoring().assertHolds(good);
    }

    @Test
    void aRewindGoesOnWhenADatabaseMovesToANewShardBeforeTheBlock() {
        Rewinding shop = withOrders(1);
        Snapshot good = shop.remember();
        shop.delete("orders", "{k: 1}");
        Cli.Running rewind;
        try (Trap block = Trap.on(shop.restoring().client(), "setUserWriteBlockMode")) {
            rewind = shop.start(good, "--no-undo");
            block.awaitHits(1);
            moveToANewShard(shop);
        }

        rewind.await().succeeded();

        moveBack(shop);
        shop.restoring().assertHolds(good);
    }

    @Test
    void soDoesARestoreByFiles() {
        Rewinding shop = withOrders(1);
        restoreByFilesAcrossAMove(shop, () -> Trap.on(shop.restoring().client(), "setUserWriteBlockMode"));
    }

    /** The first holds it as it creates the indexes to be written, and the second as its member is to take the files. */
    @ParameterizedTest
    @ValueSource(strings = {"listIndexes", "shutdown"})
    void alsoBeforeTheMembersHaveTakenTheirFiles(String command) {
        Rewinding shop = withOrders(1);
        restoreByFilesAcrossAMove(
                shop, () -> Trap.on(shop.sandbox().cluster().shard(0).primary().client(), command));
    }

    /** The held commands then reach a shard that is no longer the home. Without the orders, it has nothing left to write. */
    @Test
    void andWhileItsStagingIsCreated() {
        Rewinding shop = withOrders(2);
        shop.collection("orders").drop();
        Snapshot good = shop.remember();
        shop.delete("notes", "{}");
        Cli.Running restore;
        Node home = shop.sandbox().cluster().shard(0).primary();
        try (Trap create = Trap.on(home.client(), "create")) {
            restore = new Restoring(shop.sandbox(), "files").start(good, "--no-undo");
            create.awaitHits(1);
            Await.until(
                    "its member to build",
                    () -> FilesDrill.sideFiles(home).findAny().isPresent());
            shop.admin("{movePrimary: 'shop', to: '%s'}".formatted(shop.shard(1)));
        }

        restore.await().succeeded();

        moveBack(shop);
        shop.restoring().assertHolds(good);
    }

    private static void restoreByFilesAcrossAMove(Rewinding shop, Supplier<Trap> step) {
        Snapshot good = shop.remember();
        shop.delete("orders", "{k: 1}");
        shop.delete("notes", "{}");
        Cli.Running restore;
        try (Trap trap = step.get()) {
            restore = new Restoring(shop.sandbox(), "files").start(good, "--no-undo");
            trap.awaitHits(1);
            moveToANewShard(shop);
        }

        restore.await().succeeded();

        moveBack(shop);
        shop.restoring().assertHolds(good);
    }

    @Test
    void aShardThatLacksTheAgentsLoginIsPassedOverOnlyWhileItIsUnused() {
        LocalCluster servers = LAB.cluster(ClusterSpec.sharded(2).members(1));
        servers.shard(1).primary().admin(new Document("dropUser", "cutline-restore"));
        Cluster cluster = LAB.closing(
                Cluster.connect(new ConnectionString(servers.config().primary().uri())));
        Hosts hosts = new Hosts(cluster, List.of(), () -> {});

        assertThat(hosts.dataGroups()).containsExactly(hosts.shard("shard0"));
        servers.admin(new Document("enableSharding", "later").append("primaryShard", "shard1"));
        assertThatThrownBy(hosts::dataGroups).isInstanceOf(MongoSecurityException.class);
    }

    @Test
    @ExpectedFailure("A restore can fail if a shard that joins meanwhile gets data before 'cutline roles' has run")
    void aLoadGoesOnWhenSuchAShardIsUsed() {
        Rewinding shop = Given.value(() -> withOrders(1));
        Cli cli = shop.sandbox().cli();
        Cli.Running restore = Given.value(() -> {
            Snapshot good = shop.remember();
            try (Trap block = Trap.on(shop.restoring().client(), "setUserWriteBlockMode")) {
                Cli.Running load = shop.restoring().start(good, "--no-undo");
                block.awaitHits(1);
                String joined = shop.sandbox().cluster().addShardWithoutLogins().name();
                shop.admin("{enableSharding: 'later', primaryShard: '%s'}".formatted(joined));
                return load;
            }
        });

        // It repeats a refused login for two minutes before it fails.
        Given.that(() -> Await.until(
                "its end, or a refused login",
                () -> restore.result().isDone() || cli.run("events").out().contains("failed login")));

        assertThat(restore.result()).isCompletedWithValueMatching(result -> result.status() == 0);
    }

    private static Trap onRewrite(Rewinding shop) {
        return Trap.on(
                shop.sandbox().cluster().shard(0).primary().client(),
                "insert",
                "namespace: 'shop.orders', appName: 'cutline'");
    }
}
