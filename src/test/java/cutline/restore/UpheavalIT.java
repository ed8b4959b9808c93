package cutline.restore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.mongodb.client.MongoDatabase;
import com.mongodb.client.model.Filters;
import cutline.kit.Lab;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.ReplicaSet;
import cutline.lab.sandbox.Sandbox;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.bson.BsonTimestamp;
import org.bson.Document;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The log stays whole, and restores stay exact, while the cluster itself is rebuilt around them. */
class UpheavalIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private Sandbox sandbox;
    private Rewinding shop;

    @Test
    void anAbortedReshardAndThenARemovedShard() {
        start(ClusterSpec.sharded(2).members(1).mongodArguments("--setParameter=orphanCleanupDelaySecs=0"));
        // It lasts five minutes unless it is aborted.
        CompletableFuture<Void> reshard = CompletableFuture.runAsync(
                () -> shop.admin("{reshardCollection: 'shop.orders', key: {_id: 1}, numInitialChunks: 2}"));
        MongoDatabase local = sandbox.cluster().shard(0).primary().client().getDatabase("shop");
        Await.until(
                "documents in the new copy",
                () -> local.listCollectionNames().into(new ArrayList<>()).stream()
                        .anyMatch(name -> name.startsWith("system.resharding.")
                                && local.getCollection(name).estimatedDocumentCount() > 0));
        Snapshot resharding = change();
        shop.admin("{abortReshardCollection: 'shop.orders'}");
        assertThatThrownBy(reshard::join).hasMessageContaining("ReshardCollectionAborted");
        Snapshot aborted = change();
        shop.rewindTo(resharding);

        shop.admin("{balancerStart: 1}");
        Await.until(
                "the shard to drain",
                () -> sandbox.cluster()
                        .admin(new Document("removeShard", shop.shard(1)))
                        .getString("state")
                        .equals("completed"));
        sandbox.cluster().shard(1).members().forEach(member -> {
            sandbox.agent(member).kill();
            member.kill();
        });
        Snapshot drained = change();
        sandbox.cli().json("backup");

        restoreEach(List.of(aborted, drained, resharding));
        assertLogIsWhole();
    }

    @Test
    void aFailoverInsideARenameAndInsideADrop() {
        start(ClusterSpec.sharded(2).electionTimeout(Duration.ofSeconds(5)).testCommands());
        shop.insert("old", 5, i -> "{_id: %d}".formatted(i));
        Snapshot untouched = shop.remember();
        Failover rename = failOverInside(
                "{renameCollection: 'shop.orders', to: 'shop.old', dropTarget: true}",
                "admin",
                "_shardsvrRenameCollectionParticipant");
        Failover drop = failOverInside("{drop: 'old'}", "shop", "_shardsvrDropCollectionParticipant");

        // The shard that refuses its part of the rename still takes writes. The config group has forgotten what is
        // dropped.
        List<Snapshot> states = new ArrayList<>(rename.showing(untouched));
        states.add(rename.done());
        states.addAll(drop.showing(drop.done()));
        restoreEach(states);
        assertLogIsWhole();
    }

    @Test
    void aRollingUpgradeOfProgramsAndThenOfFeatures() {
        start(ClusterSpec.sharded(1).version("7.0.34").electionTimeout(Duration.ofSeconds(5)));
        List<Snapshot> states = new ArrayList<>();
        for (ReplicaSet group : sandbox.cluster().groups()) {
            Node primary = group.primary();
            group.awaitHealthy();
            group.secondaries().forEach(secondary -> {
                secondary.upgrade(ClusterSpec.DEFAULT_VERSION);
                group.awaitHealthy();
            });
            group.stepUp(group.secondaries().getFirst());
            states.add(change());
            primary.upgrade(ClusterSpec.DEFAULT_VERSION);
            group.awaitHealthy();
        }
        sandbox.cluster().routers().forEach(router -> router.upgrade(ClusterSpec.DEFAULT_VERSION));
        Await.until("the router", () -> !shop.restoring().config("shards").isEmpty());
        shop.admin("{setFeatureCompatibilityVersion: '8.0', confirm: true}");
        states.add(change());
        assertThat(sandbox.cli().json("backup").get("bytesRead", Number.class).longValue())
                .isZero();

        shop.rewindTo(states.get(1));
        restoreEach(List.of(states.getFirst(), states.getLast()));
        assertLogIsWhole();
    }

    private void start(ClusterSpec spec) {
        sandbox = LAB.sandbox(spec);
        shop = Rewinding.in(sandbox, "shop");
        shop.shardByK("orders");
        if (sandbox.cluster().shards().size() > 1) {
            shop.move("orders", 50, 100, 1, true);
        }
        shop.insert("orders", 100, i -> "{_id: %d, k: %d}".formatted(i, i));
        shop.run("{create: 'heat', timeseries: {timeField: 't', metaField: 'm'}}");
        shop.run("{create: 'recent', capped: true, size: 4096}");
        Rewinding.backedUp(sandbox);
    }

    private Snapshot change() {
        Await.until(
                "a write",
                () -> shop.collection("orders")
                                .updateMany(Filters.empty(), Document.parse("{$inc: {n: 1}}"))
                                .getModifiedCount()
                        > 0);
        shop.insert("heat", 3, i -> "{t: {$date: %d}, m: 1, v: %d}".formatted(System.currentTimeMillis(), i));
        shop.insert("recent", 1, _ -> "{}");
        return shop.remember();
    }

    /** @param times just before and just after the failover, both inside the command */
    private record Failover(List<BsonTimestamp> times, Snapshot done) {
        List<Snapshot> showing(Snapshot state) {
            return times.stream()
                    .map(time -> new Snapshot(time, state.namespaces()))
                    .toList();
        }
    }

    /** Kills the coordinator while the other shard refuses its part. Both commands are past their point of no return by then. */
    private Failover failOverInside(String command, String db, String participantCommand) {
        Node participant = sandbox.cluster().shard(1).primary();
        Document refuse = Document.parse(
                "{configureFailPoint: 'failCommand', mode: 'alwaysOn', data: {failCommands: ['%s'], errorCode: 6, failInternalCommands: true}}"
                        .formatted(participantCommand));
        int entered = participant.admin(refuse).get("count", Number.class).intValue();
        CompletableFuture<?> running =
                CompletableFuture.runAsync(() -> Menagerie.run(sandbox.cluster().client(), db, command));
        participant.admin(new Document("waitForFailPoint", "failCommand")
                .append("timesEntered", entered + 1)
                .append("maxTimeMS", Await.PATIENCE.toMillis()));
        ReplicaSet coordinators = sandbox.cluster().shard(0);
        Node coordinator = coordinators.primary();
        BsonTimestamp before = shop.restoring().judge().time();
        coordinator.kill();
        coordinators.primary();
        BsonTimestamp after = shop.restoring().judge().time();
        participant.admin(refuse.append("mode", "off"));
        // The client may be told of the failover, but the next coordinator finishes the command.
        running.exceptionally(_ -> null).join();
        Await.until(
                "the command to end",
                () -> Menagerie.collection(
                                        coordinators.primary().client(), "config", "system.sharding_ddl_coordinators")
                                .countDocuments()
                        == 0);
        coordinator.start();
        coordinators.awaitHealthy();
        return new Failover(List.of(before, after), shop.remember());
    }

    private void restoreEach(List<Snapshot> states) {
        for (Snapshot state : states) {
            shop.restoring().restore(state);
            shop.restoring().assertHolds(state);
        }
    }

    /** A log that broke would have had its group copied again. */
    private void assertLogIsWhole() {
        assertThat(sandbox.cli().json("list").getList("backups", Document.class))
                .filteredOn(backup -> backup.get("bytesRead", Number.class).longValue() > 0)
                .hasSize(1);
    }
}
