package cutline.restore;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.kit.Lab;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Sandbox;
import java.time.Duration;
import java.util.List;
import org.bson.Document;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** When a rewind takes the earlier documents from the primary, and when from the store. */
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
                LAB.sandbox(ClusterSpec.replicaSet().members(1).snapshotHistory(Duration.ofHours(1))));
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

    private static Rewinding stocked(String db) {
        Rewinding shop = Rewinding.in(sandbox, db);
        shop.insert(
                "orders",
                700,
                i -> "{_id: %s, n: %d}".formatted(IDS.get(i % IDS.size()).formatted(i), i));
        return shop;
    }

    private static String eventsOfRewind(Rewinding shop, Snapshot good) {
        shop.update("orders", "{n: {$lt: 400}}", "{$set: {bad: true}}");
        shop.delete("orders", "{n: {$gte: 300, $lt: 600}}");
        shop.insert("orders", 100, i -> "{_id: NumberLong(%d)}".formatted(500 + i));

        Document result = shop.start(good).await().succeeded().json();

        shop.restoring().assertHolds(good);
        return events(result);
    }

    private static String events(Document result) {
        return sandbox.cli().run("events", result.getString("id")).succeeded().out();
    }
}
