package cutline.restore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import cutline.lab.sandbox.Child;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.Node;
import java.util.List;
import org.bson.Document;
import org.junit.jupiter.api.Test;

/** A rewind is hit while it rewrites, and still ends exact or says that it failed. */
final class RewindFaultsIT extends RewindFaults {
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
}
