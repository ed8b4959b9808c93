package cutline.restore;

import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.ConnectionString;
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
import java.util.Optional;
import org.bson.BsonBoolean;
import org.bson.BsonDocument;
import org.bson.Document;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Two shards of three with fresh damage for each test, on which a rewind can be slowed down and hit. */
abstract class RewindFaults {
    @RegisterExtension
    static final Lab LAB = new Lab();

    static final int DOCUMENTS = 24_000;
    static final String SLOW_INSERTS = "failCommands: ['insert'], blockConnection: true, blockTimeMS: 700";
    static final String SLOW_UPDATES = "failCommands: ['update'], blockConnection: true, blockTimeMS: 350";

    static Sandbox sandbox;
    static Rewinding shop;
    static ReplicaSet shard;
    static Snapshot good;
    static Control control;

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

    static void replaceWorkerOf(Cli.Running rewind) {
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

    /** Returns once the shard's worker has saved some progress in putting documents back. */
    static Cli.Running startSlowly(String... options) {
        return startUntil("PUT", SLOW_INSERTS, options);
    }

    static Cli.Running startUntil(String pass, String slowness, String... options) {
        fail(shard.primary(), "alwaysOn", slowness);
        Cli.Running rewind = shop.start(good, options);
        Await.until("saved progress", () -> {
            assertThat(rewind.process().isAlive())
                    .as(() -> rewind.await().toString())
                    .isTrue();
            return lease(shard)
                    .filter(lease -> lease.toString().matches(".*\"" + pass + "\", \"sealedKey\".*"))
                    .isPresent();
        });
        return rewind;
    }

    static boolean ordersMayMigrate() {
        BsonDocument orders = shop.restoring().config("collections").stream()
                .filter(tracked -> tracked.getString("_id").getValue().equals("shop.orders"))
                .findAny()
                .orElseThrow();
        return orders.getBoolean("permitMigrations", BsonBoolean.TRUE).getValue();
    }

    static Optional<Lease> lease(ReplicaSet group) {
        return control.operations().running().stream()
                .flatMap(restore -> control.leases().of(restore.id()).stream())
                .map(Row::value)
                .filter(lease -> lease.group().name().equals(group.name()))
                .findAny();
    }

    static Child holder(ReplicaSet group) {
        return sandbox.agent(
                sandbox.cluster().member(lease(group).orElseThrow().claimed().host()));
    }

    static void assertContinued(String id) {
        assertThat(events(id)).contains("from saved progress");
    }

    static String events(String id) {
        return sandbox.cli().run("events", id).succeeded().out();
    }

    static void fail(Node member, String mode, String data) {
        member.admin(Document.parse("{configureFailPoint: 'failCommand', mode: '%s', data: {%s, appName: 'cutline'}}"
                .formatted(mode, data)));
    }
}
