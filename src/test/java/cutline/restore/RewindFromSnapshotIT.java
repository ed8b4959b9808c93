package cutline.restore;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.archive.Archive;
import cutline.archive.Group;
import cutline.kit.Lab;
import cutline.kit.Standalone;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.Sandbox;
import cutline.store.ObjectStore;
import cutline.store.StoreAddress;
import cutline.store.server.LocalStore;
import java.time.Duration;
import java.util.List;
import org.bson.Document;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When a rewind takes the earlier documents from the primary, and when from the store. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
final class RewindFromSnapshotIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static final String FROM_SNAPSHOT = "from its primary's snapshot";
    private static final List<String> IDS = List.of(
            "%d", "%d.0", "%d.5", "NumberDecimal('-%d.00')", "'n%d'", "{$symbol: 'n%d'}", "{depot: 'd', n: %d}");

    private static Sandbox sandbox;

    @BeforeAll
    static void start() {
        sandbox = Rewinding.backedUp(
                LAB.sandbox(ClusterSpec.replicaSet().members(1).testCommands().snapshotHistory(Duration.ofHours(1))));
    }

    @Test
    void itReadsTheSnapshotUnlessARestoreHasRunSince() {
        Rewinding shop = stocked("twice");
        Snapshot good = shop.remember();

        assertThat(eventsOfRewind(shop, good)).contains(FROM_SNAPSHOT);
        assertThat(eventsOfRewind(shop, good)).doesNotContain(FROM_SNAPSHOT);
    }

    @Test
    void itReadsTheStoreAfterAnElection() {
        Rewinding shop = stocked("elected");
        Snapshot good = shop.remember();
        Rewinding.electAgain(sandbox.cluster().nodes().getFirst());

        assertThat(eventsOfRewind(shop, good)).doesNotContain(FROM_SNAPSHOT);
    }

    @Test
    void itReadsTheStoreAcrossANewCopy() {
        Rewinding shop = stocked("copied");
        Snapshot good = shop.remember();
        sandbox.cli().json("backup", "--full");

        assertThat(eventsOfRewind(shop, good)).doesNotContain(FROM_SNAPSHOT);
    }

    @Test
    void itReadsTheStoreAfterAnErasure() {
        Rewinding shop = stocked("erased");
        Snapshot good = shop.remember();
        shop.delete("orders", "{}");
        shop.remember();
        sandbox.cli().json("forget", "erased.orders", "--id", "7", "--yes");

        Document result = shop.start(good).await().succeeded().json();

        assertThat(shop.collection("orders").countDocuments()).isEqualTo(699);
        assertThat(events(result)).doesNotContain(FROM_SNAPSHOT);
    }

    /** The first worker has read the snapshot, and is held at its first write. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aKilledWorkersSuccessorReadsTheSnapshotUnlessThereWasAnElection(boolean elected) {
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
        int takeover = events.lastIndexOf(" took ");
        assertThat(events.substring(0, takeover)).contains(FROM_SNAPSHOT);
        assertThat(events.substring(takeover).contains(FROM_SNAPSHOT))
                .as(events)
                .isEqualTo(!elected);
    }

    /** No oplog has the insert, and every snapshot of the primary shows it. The new copy at the end serves the last test. */
    @Test
    @Order(Integer.MAX_VALUE - 1)
    void aDocumentThatOnlyThePrimaryHeldIsNotKept() {
        Rewinding shop = stocked("unlogged");
        Node member = sandbox.cluster().nodes().getFirst();
        Standalone.change(
                member, alone -> Menagerie.run(alone, shop.db(), "{insert: 'orders', documents: [{_id: 'odd'}]}"));
        Await.until(
                member + " to be primary again",
                () -> member.isPrimary() && shop.collection("orders").countDocuments() == 701);
        Snapshot good = shop.remember();
        shop.run("{update: 'orders', updates: [{q: {_id: 'odd'}, u: {bad: true}}]}");
        damage(shop);

        Document result =
                shop.start(good, "--only", shop.db()).await().succeeded().json();

        String events = events(result);
        long odd = shop.collection("orders").countDocuments(new Document("_id", "odd"));
        sandbox.cli().json("backup", "--full");
        assertThat(odd).as(events).isZero();
        assertThat(shop.collection("orders").countDocuments()).isEqualTo(700);
        assertThat(events).doesNotContain(FROM_SNAPSHOT);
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
        assertThat(eventsOfRewind(shop, good)).contains(FROM_SNAPSHOT);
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

    private static String eventsOfRewind(Rewinding shop, Snapshot good) {
        damage(shop);

        Document result = shop.start(good).await().succeeded().json();

        shop.restoring().assertHolds(good);
        return events(result);
    }

    private static String events(Document result) {
        return sandbox.cli().run("events", result.getString("id")).succeeded().out();
    }
}
