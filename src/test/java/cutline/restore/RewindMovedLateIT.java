package cutline.restore;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.kit.Lab;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.AgentSpec;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Child;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.ReplicaSet;
import cutline.lab.sandbox.Sandbox;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.bson.Document;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A range moves once a rewind can no longer be cancelled, in a collection that it cannot follow through a move. */
final class RewindMovedLateIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static final String LOADED_ONE = "loaded 1 collection anew";

    private static Sandbox sandbox;
    private static Node config;
    private static Node donor;
    private static Rewinding shop;

    private Snapshot good;

    @BeforeAll
    static void start() {
        sandbox =
                Rewinding.backedUp(LAB.sandbox(ClusterSpec.sharded(2).members(1).testCommands()));
        config = sandbox.cluster().config().primary();
        donor = sandbox.cluster().shard(0).primary();
        shop = Rewinding.in(sandbox, "shop");
    }

    @BeforeEach
    void fill() {
        shop.admin("{balancerStop: 1}");
        List.of("french", "plain").forEach(name -> shop.collection(name).drop());
        shop.run("{create: 'french', collation: {locale: 'fr'}}");
        shop.admin("{shardCollection: 'shop.french', key: {k: 1}, collation: {locale: 'simple'}}");
        shop.shardByK("plain");
        List.of("french", "plain").forEach(name -> shop.insert(name, 100, i -> "{_id: %d, k: %d}".formatted(i, i)));
        good = shop.remember();
    }

    /** A migration that a failed test left held would make the next one's drop wait for ever. */
    @AfterEach
    void releaseTraps() {
        release(donor, "moveChunkHangAtStep4");
        List.of(config, donor).forEach(server -> release(server, "failCommand"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aMoveJustBeforeMigrationsStopMakesItLoadTheCollection(boolean whole) {
        damage("french", "plain");
        UUID plain = shop.uuid("plain");
        Cli.Running rewind = whole ? startUntilItStopsMigrations() : startUntilItStopsMigrations("--only", "shop");

        moveHalf("french");
        release(config, "failCommand");

        assertThat(finish(rewind)).contains("Rewound 10 documents in place", LOADED_ONE);
        assertThat(shop.uuid("plain")).isEqualTo(plain);
        moveHalf("french");
    }

    @Test
    void aMigrationFromBeforeTheRewindCommitsLateAndTheLeaderDiesInTheLoad() {
        damage("french", "plain");
        Trap cloned = trap(donor, "moveChunkHangAtStep4", "{}");
        CompletableFuture<Void> move = CompletableFuture.runAsync(() -> moveHalf("french"));
        cloned.awaitHit();
        Cli.Running rewind = startUntilItStopsMigrations();
        release(donor, "moveChunkHangAtStep4");
        move.join();

        Trap filling = holdUp(donor, "insert");
        release(config, "failCommand");
        filling.awaitHit();
        Child leader = sandbox.agent(sandbox.cluster().config().primary());
        leader.kill();
        release(donor, "failCommand");
        leader.start();

        assertThat(finish(rewind)).contains(LOADED_ONE);
    }

    @Test
    void anUndamagedCollectionStaysPutWhileAnotherIsRewritten() {
        damage("plain");
        UUID french = shop.uuid("french");
        Trap cloned = trap(donor, "moveChunkHangAtStep4", "{}");
        CompletableFuture<Void> move = CompletableFuture.runAsync(() -> moveHalf("french"));
        cloned.awaitHit();
        Trap rewriting = holdUp(donor, "insert");
        Cli.Running rewind = shop.start(good);
        rewriting.awaitHit();

        release(donor, "moveChunkHangAtStep4");
        Throwable refusal = move.handle((_, error) -> error).join();
        shop.admin("{balancerStart: 1}");
        release(donor, "failCommand");

        assertThat(finish(rewind)).doesNotContain("anew");
        assertThat(refusal).hasMessageContaining("error 117");
        assertThat(shop.uuid("french")).isEqualTo(french);
    }

    @Test
    void aMoveToAShardThatHasJoinedSinceMakesItLoadTheCollection() {
        ReplicaSet joined = sandbox.cluster().addShard();
        joined.members().forEach(member -> sandbox.startAgent(member, AgentSpec.beside(member)));
        Await.until(
                "the automatic backup",
                () -> sandbox.cli()
                                        .json("list")
                                        .getList("backups", Document.class)
                                        .size()
                                == 2
                        && sandbox.cli().json("status").get("operation") == null);
        damage("plain");
        Cli.Running rewind = startUntilItStopsMigrations();

        shop.move("plain", 0, 50, 2, true);
        release(config, "failCommand");

        assertThat(finish(rewind)).contains(LOADED_ONE);
    }

    private static void damage(String... collections) {
        List.of(collections).forEach(name -> shop.delete(name, "{k: {$mod: [10, 0]}}"));
    }

    private static void moveHalf(String collection) {
        shop.move(collection, 0, 50, 1, false);
    }

    private Cli.Running startUntilItStopsMigrations(String... options) {
        Trap stopping = holdUp(config, "applyOps");
        Cli.Running rewind = shop.start(good, options);
        stopping.awaitHit();
        return rewind;
    }

    private String finish(Cli.Running rewind) {
        String remarks = rewind.await().succeeded().json().getString("reason");
        shop.restoring().assertHolds(good);
        return remarks;
    }

    /** The agents try again until it is released. */
    private static Trap holdUp(Node server, String command) {
        return trap(
                server,
                "failCommand",
                "{failCommands: ['%s'], closeConnection: true, appName: 'cutline'}".formatted(command));
    }

    private static Trap trap(Node server, String failPoint, String data) {
        Document reply = server.admin(
                Document.parse("{configureFailPoint: '%s', mode: 'alwaysOn', data: %s}".formatted(failPoint, data)));
        return new Trap(server, failPoint, reply.get("count", Number.class).longValue());
    }

    private static void release(Node server, String failPoint) {
        server.admin(new Document("configureFailPoint", failPoint).append("mode", "off"));
    }

    private record Trap(Node server, String failPoint, long earlierHits) {
        void awaitHit() {
            server.admin(new Document("waitForFailPoint", failPoint)
                    .append("timesEntered", earlierHits + 1)
                    .append("maxTimeMS", Await.PATIENCE.toMillis()));
        }
    }
}
