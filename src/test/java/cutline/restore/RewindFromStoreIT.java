package cutline.restore;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.archive.Archive;
import cutline.archive.Group;
import cutline.kit.Lab;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.Sandbox;
import cutline.store.ObjectStore;
import cutline.store.StoreAddress;
import cutline.store.server.LocalStore;
import java.time.Duration;
import java.util.List;
import org.bson.BsonDocument;
import org.bson.Document;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A rewind takes the earlier documents from the store, as a load does. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
final class RewindFromStoreIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static final int MANY = 310_000;
    private static final List<String> IDS = List.of(
            "%d", "%d.0", "%d.5", "NumberDecimal('-%d.00')", "'n%d'", "{$symbol: 'n%d'}", "{depot: 'd', n: %d}");

    private static Sandbox sandbox;

    @BeforeAll
    static void start() {
        sandbox = Rewinding.backedUp(
                LAB.sandbox(ClusterSpec.replicaSet().members(1).testCommands().snapshotHistory(Duration.ofHours(1))));
    }

    /** No oplog has a {@code godinsert}, and every snapshot of the primary shows it. */
    @Test
    void aDocumentThatOnlyThePrimaryHeldIsNotKeptAmongVeryMany() {
        Rewinding shop = Rewinding.in(sandbox, "unlogged");
        shop.insert("orders", MANY, i -> "{_id: %d}".formatted(2 * i));
        Snapshot good = shop.remember();
        String odd = "{_id: %d}".formatted(2 * (MANY - 4000) + 1);
        shop.run("{godinsert: 'orders', obj: " + odd + "}");
        shop.run("{update: 'orders', updates: [{q: " + odd + ", u: {bad: true}}]}");
        shop.update("orders", "{bad: null}", "{$set: {bad: true}}");

        shop.start(good, "--only", "unlogged").await().succeeded();

        assertThat(shop.collection("orders").countDocuments(BsonDocument.parse(odd)))
                .isZero();
        shop.restoring().assertHolds(good);
        shop.run("{drop: 'orders'}");
    }

    @Test
    void itGoesToOneTimeTwice() {
        Rewinding shop = stocked("twice");
        Snapshot good = shop.remember();

        damageAndRewind(shop, good);
        damageAndRewind(shop, good);
    }

    @Test
    void itGoesAcrossANewCopy() {
        Rewinding shop = stocked("copied");
        Snapshot good = shop.remember();
        sandbox.cli().json("backup", "--full");

        damageAndRewind(shop, good);
    }

    @Test
    void itLeavesOutAnErasedDocument() {
        Rewinding shop = stocked("erased");
        Snapshot good = shop.remember();
        shop.delete("orders", "{}");
        shop.remember();
        sandbox.cli().json("forget", "erased.orders", "--id", "7", "--yes");

        shop.start(good).await().succeeded();

        assertThat(shop.collection("orders").countDocuments()).isEqualTo(699);
    }

    /** The first worker is held at its first write. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aKilledWorkersSuccessorEndsIt(boolean elected) {
        Rewinding shop = stocked("killed_" + elected);
        Snapshot good = shop.remember();
        Node member = sandbox.cluster().nodes().getFirst();
        damage(shop);
        Cli.Running rewind;
        try (Trap writes = Trap.on(member.client(), "update", "namespace: '" + shop.db() + ".orders'")) {
            rewind = shop.start(good);
            writes.awaitHits(1);
            sandbox.agent(member).kill();
        }
        if (elected) {
            Rewinding.electAgain(member);
        }
        sandbox.agent(member).start();

        String events = events(rewind.await().succeeded().json());

        shop.restoring().assertHolds(good);
        assertThat(events).contains(" took ");
    }

    /** It comes last, as the ledger keeps the groups that make the store seem large. */
    @Test
    @Order(Integer.MAX_VALUE)
    void aRestoreThatIsLeftToTheLeaderToCheckEndsAsAnyOther() {
        Rewinding shop = stocked("unchecked");
        Snapshot good = shop.remember();
        try (ObjectStore store = LocalStore.connect(
                sandbox.store().endpoint(),
                StoreAddress.parse(sandbox.store().url(), null).prefix())) {
            for (int i = 0; i < 8; i++) {
                new Archive(store).ledger().register(new Group("gone" + i, "gone" + i, "gone" + i, Group.Role.SHARD));
            }
        }

        Cli.Result refused = sandbox.cli().run("restore", "--time", "1000,1", "--method", "rewind", "--yes", "--json");

        assertThat(refused.status()).as(refused.toString()).isEqualTo(3);
        assertThat(refused.json()).containsEntry("state", "refused").containsEntry("refusal", "time");
        assertThat(refused.err()).contains("was refused");
        damageAndRewind(shop, good);
    }

    private static Rewinding stocked(String db) {
        Rewinding shop = Rewinding.in(sandbox, db);
        shop.insert(
                "orders",
                700,
                i -> "{_id: %s, n: %d}".formatted(IDS.get(i % IDS.size()).formatted(i), i));
        return shop;
    }

    private static void damage(Rewinding shop) {
        shop.update("orders", "{n: {$lt: 400}}", "{$set: {bad: true}}");
        shop.delete("orders", "{n: {$gte: 300, $lt: 600}}");
        shop.insert("orders", 100, i -> "{_id: NumberLong(%d)}".formatted(500 + i));
    }

    private static void damageAndRewind(Rewinding shop, Snapshot good) {
        damage(shop);

        shop.start(good).await().succeeded();

        shop.restoring().assertHolds(good);
    }

    private static String events(Document result) {
        return sandbox.cli().run("events", result.getString("id")).succeeded().out();
    }
}
