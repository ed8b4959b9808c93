package cutline.restore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.mongodb.ConnectionString;
import com.mongodb.MongoCommandException;
import cutline.control.Control;
import cutline.control.Lease;
import cutline.control.Row;
import cutline.kit.Lab;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Child;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.ReplicaSet;
import cutline.lab.sandbox.Sandbox;
import cutline.mongo.Cluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.bson.BsonBoolean;
import org.bson.BsonDocument;
import org.bson.Document;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A rewind is hit while it rewrites, and still ends exact or says that it failed. */
final class RewindFaultsIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static final int DOCUMENTS = 24_000;
    private static final String SLOW_INSERTS = "failCommands: ['insert'], blockConnection: true, blockTimeMS: 700";
    private static final String SLOW_UPDATES = "failCommands: ['update'], blockConnection: true, blockTimeMS: 350";

    private static Sandbox sandbox;
    private static Rewinding shop;
    private static ReplicaSet shard;
    private static Snapshot good;
    private static Control control;

    @BeforeAll
    static void start() {
        sandbox = Rewinding.backedUp(LAB.sandbox(ClusterSpec.sharded(2).testCommands()));
        sandbox.cluster().admin(new Document("balancerStop", 1));
        shard = sandbox.cluster().shard(0);
        control = LAB.closing(
                        Cluster.connect(new ConnectionString(sandbox.cluster().uri())))
                .control();
        shop = Rewinding.in(sandbox, "shop");
        shop.shardByK("orders");
        shop.run("{createIndexes: 'orders', indexes: [{key: {k: 1, seat: 1}, name: 'seat', unique: true}]}");
        shop.move("orders", 1, 2, 1, true);
        shop.insert("orders", DOCUMENTS, i -> "{_id: %d, k: %d, seat: %d}".formatted(i, i < 100 ? 1 : 0, i));
        good = shop.remember();
    }

    /** Every seat changes hands. */
    @BeforeEach
    void damage() {
        shop.update("orders", "{}", "[{$set: {seat: {$subtract: [-1, '$_id']}}}]");
        shop.update("orders", "{}", "[{$set: {seat: {$subtract: [%d, '$_id']}}}]".formatted(DOCUMENTS - 1));
    }

    @AfterEach
    void stopFailing() {
        shard.members().forEach(member -> fail(member, "off", SLOW_INSERTS));
    }

    @Test
    void aPausedWorkerIsReplacedAndWritesNothingOnWaking() {
        replaceWorkerOf(startSlowly());
    }

    /** No seat has changed, so documents are replaced where they are. */
    @Test
    void aWorkerPausedAmidReplacementsWritesNothingOnWaking() {
        shop.rewindTo(good);
        shop.update("orders", "{}", "{$set: {edited: 1}}");

        replaceWorkerOf(startUntil("CLEAR", SLOW_UPDATES));
    }

    private static void replaceWorkerOf(Cli.Running rewind) {
        Child stale = holder(shard);
        stale.pause();

        String id = rewind.await().succeeded().json().getString("id");
        shop.restoring().assertHolds(good);
        assertContinued(id);

        shop.update("orders", "{}", "{$set: {afterwards: 1}}");
        Snapshot afterwards = shop.remember();
        stale.resume();
        Await.until("the stale worker to stop", () -> events(id).contains("token 1 stopped"));
        shop.remember();
        shop.restoring().assertHolds(afterwards);
    }

    @Test
    void aKilledWorkerAndLeaderAreReplacedWhileClientsKeepTrying() {
        Cli.Running rewind = startSlowly();
        List<Child> killed = List.of(holder(shard), holder(sandbox.cluster().config()));
        killed.forEach(Child::kill);
        assertThatThrownBy(() -> shop.delete("orders", "{k: 1}")).hasMessageContaining("User writes blocked");
        assertThatThrownBy(() -> shop.move("orders", 0, 1, 1, false)).isInstanceOf(MongoCommandException.class);
        assertThat(ordersMayMigrate()).isFalse();

        String id = rewind.await().succeeded().json().getString("id");

        shop.restoring().assertHolds(good);
        assertContinued(id);
        assertThat(ordersMayMigrate()).isTrue();
        killed.forEach(Child::start);
    }

    /** An expiry time is first tried under a staging name, which the next leader does not know. */
    @Test
    void aLeaderKilledInATrialLeavesNoStagingOnceItIsDone() {
        shop.run("{createIndexes: 'tickets', indexes: [{key: {at: 1}, name: 'at', expireAfterSeconds: 600}]}");
        Snapshot withTickets = shop.remember();
        shop.run("{drop: 'tickets'}");
        Cli.Running rewind;
        Child leader;
        try (Trap cleanUp = Trap.on(shard.primary().client(), "drop")) {
            rewind = shop.start(withTickets, "--only", "shop.tickets");
            cleanUp.awaitHits(1);
            leader = holder(sandbox.cluster().config());
            leader.kill();
        }
        leader.start();

        rewind.await().succeeded();

        List<String> names = shop.restoring()
                .client()
                .getDatabase("shop")
                .listCollectionNames()
                .into(new ArrayList<>());
        shop.run("{drop: 'tickets'}");
        assertThat(names).containsExactlyInAnyOrder("orders", "tickets");
    }

    /** An open transaction would turn the move down by itself, with a lock timeout, so none is left. */
    @Test
    void noRangeCanMoveEvenWhileNoWorkerIsAlive() {
        Cli.Running rewind = startSlowly();
        List<Child> agents = shard.members().stream().map(sandbox::agent).toList();
        agents.forEach(Child::kill);
        try {
            shard.primary().admin(new Document("killAllSessions", List.of()));
            assertThatThrownBy(() -> shop.move("orders", 0, 1, 1, false))
                    .hasMessageContainingAll("error 117", "chunks cannot be moved");
        } finally {
            agents.forEach(Child::start);
        }

        rewind.await().succeeded();

        shop.restoring().assertHolds(good);
        assertThat(ordersMayMigrate()).isTrue();
    }

    @Test
    void outlastsTheLossOfTheShardsPrimary() {
        Cli.Running rewind = startSlowly();
        Node primary = shard.primary();
        primary.kill();

        rewind.await().succeeded();

        shop.restoring().assertHolds(good);
        primary.start();
        shard.awaitHealthy();
    }

    @Test
    void aFailedRewindKeepsWritesBlockedUntilAnotherRepairsIt() {
        Cli.Running rewind = startSlowly();
        fail(shard.primary(), "alwaysOn", "failCommands: ['insert'], errorCode: 8");

        assertThat(rewind.await().status()).isEqualTo(1);
        assertThat(rewind.await().json().getString("reason")).contains("mixed state", "writes stay blocked");
        assertThatThrownBy(() -> shop.delete("orders", "{k: 1}")).hasMessageContaining("User writes blocked");

        stopFailing();
        assertThat(shop.rewindTo(good)).doesNotContain("anew");
    }

    /** A client takes a seat that a document still to be put back needs, and edits one that is back already. */
    @Test
    void aPartialRewindThatClientsDisturbGoesRoundAgainUnderTheBlock() {
        Cli.Running rewind = startSlowly("--only", "shop.orders");
        shop.insert("orders", 1, _ -> "{_id: 'late', k: 0, seat: %d}".formatted(DOCUMENTS - 1));
        shop.update("orders", "{_id: 100}", "{$set: {late: 1}}");

        String remarks = rewind.await().succeeded().json().getString("reason");

        shop.restoring().assertHolds(good);
        assertThat(remarks).contains("User writes were blocked");
    }

    /** Returns once the shard's worker has saved some progress in putting documents back. */
    private static Cli.Running startSlowly(String... options) {
        return startUntil("PUT", SLOW_INSERTS, options);
    }

    private static Cli.Running startUntil(String pass, String slowness, String... options) {
        fail(shard.primary(), "alwaysOn", slowness);
        Cli.Running rewind = shop.start(good, options);
        Await.until("saved progress", () -> {
            assertThat(rewind.process().isAlive())
                    .as(() -> rewind.await().toString())
                    .isTrue();
            return lease(shard)
                    .filter(lease -> lease.toString().matches(".*\"" + pass + "\", \"lastKey\".*"))
                    .isPresent();
        });
        return rewind;
    }

    private static boolean ordersMayMigrate() {
        BsonDocument orders = shop.restoring().config("collections").stream()
                .filter(tracked -> tracked.getString("_id").getValue().equals("shop.orders"))
                .findAny()
                .orElseThrow();
        return orders.getBoolean("permitMigrations", BsonBoolean.TRUE).getValue();
    }

    private static Optional<Lease> lease(ReplicaSet group) {
        return control.operations().running().stream()
                .flatMap(restore -> control.leases().of(restore.id()).stream())
                .map(Row::value)
                .filter(lease -> lease.group().name().equals(group.name()))
                .findAny();
    }

    private static Child holder(ReplicaSet group) {
        return sandbox.agent(
                sandbox.cluster().member(lease(group).orElseThrow().claimed().host()));
    }

    private static void assertContinued(String id) {
        assertThat(events(id)).contains("from saved progress");
    }

    private static String events(String id) {
        return sandbox.cli().run("events", id).succeeded().out();
    }

    private static void fail(Node member, String mode, String data) {
        member.admin(Document.parse("{configureFailPoint: 'failCommand', mode: '%s', data: {%s, appName: 'cutline'}}"
                .formatted(mode, data)));
    }
}
