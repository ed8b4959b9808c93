package cutline.restore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.mongodb.MongoCommandException;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.Child;
import cutline.lab.sandbox.Cli;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A rewind's worker or leader is paused or killed, and its successor ends it exactly. */
final class RewindTakeoverIT extends RewindFaults {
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
}
