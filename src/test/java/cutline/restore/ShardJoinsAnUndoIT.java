package cutline.restore;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.base.ClusterTime;
import cutline.kit.ExpectedFailure;
import cutline.kit.Given;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Cli;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** Nothing keeps a shard from joining while an undo runs. */
final class ShardJoinsAnUndoIT extends ShardsThatChange {

    @Test
    void anUndoOfUpdatesGoesOnWhenAShardJoins() {
        Rewinding shop = withOrders(1);
        Cli.Result undo = undoWhile(shop, markNotes(shop), shop.sandbox().cluster()::addShard)
                .await();

        assertThat(undo.succeeded().json()).containsEntry("undone", 1);
        assertThat(shop.collection("notes").find().first()).containsOnlyKeys("_id");
    }

    @Test
    void andWhenOneLeavesAndJoinsAgain() {
        Rewinding shop = withOrders(2);
        Cli.Result undo =
                undoWhile(shop, markNotes(shop), () -> rejoinSecondShard(shop)).await();

        assertThat(undo.succeeded().json()).containsEntry("undone", 1);
        assertThat(shop.collection("notes").find().first()).containsOnlyKeys("_id");
    }

    /** The shard's agent starts only once the undo needs its log. */
    @Test
    void andWhenItsCollectionMovesThere() {
        Rewinding shop = withOrders(1);
        Cli.Running undo = undoWhile(shop, markNotes(shop), () -> moveToANewShard(shop));
        Await.until(
                "the undo to wait",
                () -> shop.sandbox().cli().run("status").out().contains("log of shard1"));
        startAgent(shop, 1);

        assertThat(undo.await().succeeded().json()).containsEntry("undone", 1);
        assertThat(shop.collection("notes").find().first()).containsOnlyKeys("_id");
    }

    /** It is not left to wait out its two minutes. */
    @Test
    @ExpectedFailure("An undo stops if its documents move to a new shard that has no agent")
    void evenIfThatShardGetsNoAgent() {
        String status = Given.value(() -> {
            Rewinding shop = withOrders(1);
            Cli.Running undo = undoWhile(shop, markNotes(shop), () -> moveToANewShard(shop));
            Supplier<String> look = () -> shop.sandbox().cli().run("status").out();
            Await.until(
                    "the undo to end or wait",
                    () -> !undo.process().isAlive() || look.get().contains("log of shard1"));
            if (undo.process().isAlive()) {
                return "waiting for the log of shard1";
            }
            return undo.await().succeeded().json().getString("state");
        });

        assertThat(status).isEqualTo("done");
    }

    /** One new shard takes ranges, which needs a new holder. The other has neither data nor an agent. */
    @Test
    void soDoesOneThatPutsBackDocumentsOfSeveralCollections() {
        Rewinding shop = withOrders(1);
        shop.admin("{shardCollection: 'shop.notes', key: {_id: 1}}");
        Snapshot good = shop.remember();
        shop.delete("orders", "{}");
        shop.update("notes", "{}", "{$set: {marked: true}}");
        String[] command = "undo shop.* --since %s --until %s --yes --json"
                .formatted(
                        ClusterTime.of(good.time()),
                        ClusterTime.of(shop.remember().time()))
                .split(" ");

        Cli.Running undo = undoWhile(shop, command, () -> {
            String taker = shop.sandbox().cluster().addShard().name();
            shop.sandbox().cluster().addShard();
            startAgent(shop, 1);
            shop.admin("{moveRange: 'shop.notes', min: {_id: {$minKey: 1}}, toShard: '%s'}".formatted(taker));
            shop.update("notes", "{}", "{$set: {later: true}}");
        });

        assertThat(undo.await().succeeded().json()).containsEntry("undone", 11).containsEntry("conflicts", 0);
        assertThat(shop.collection("orders").countDocuments()).isEqualTo(10);
        assertThat(shop.collection("notes").find().first()).containsOnlyKeys("_id", "later");
    }

    /** Returns the command that undoes it. */
    private static String[] markNotes(Rewinding shop) {
        ClusterTime since = ClusterTime.of(shop.remember().time());
        shop.update("notes", "{}", "{$set: {marked: true}}");
        ClusterTime until = ClusterTime.of(shop.remember().time());
        return "undo shop.notes --since %s --until %s --yes --json"
                .formatted(since, until)
                .split(" ");
    }

    private static Cli.Running undoWhile(Rewinding shop, String[] command, Runnable meanwhile) {
        Cli.Running undo;
        try (Trap read = Trap.on(
                shop.sandbox().cluster().shard(0).primary().client(),
                "find",
                "namespace: 'shop.notes', appName: 'cutline'")) {
            undo = shop.sandbox().cli().start(command);
            read.awaitHits(1);
            meanwhile.run();
        }
        return undo;
    }
}
