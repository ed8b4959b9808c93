package cutline.undo;

import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.ConnectionString;
import com.mongodb.MongoClientSettings;
import com.mongodb.client.ClientSession;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.Updates;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ReplicaSet;
import java.util.concurrent.atomic.AtomicIntegerArray;
import org.bson.Document;
import org.junit.jupiter.api.Test;

/** An undo, or one of its transactions, is ended from outside while it writes. */
final class UndoEndedEarlyIT extends UndoFaults {
    @Test
    void aCancelledUndoCountsWhatItDidAndASecondRunDoesTheRestThroughAnElection() {
        Damaged damaged = Damaged.in("cancelled", 0);
        Cli.Running undo = damaged.startSlowly();
        assertThat(sandbox.cli().run("backup").status()).isEqualTo(3);
        sandbox.cli().json("cancel");
        Cli.Result cancelled = undo.await();
        long undone = damaged.orders().collection().countDocuments(new Document("n", 0));
        assertThat(cancelled.status()).isEqualTo(1);
        assertThat(cancelled.json().getInteger("undone")).isEqualTo(undone).isLessThan(DOCUMENTS);

        Cli.Running again = damaged.startSlowly();
        ReplicaSet shard = sandbox.cluster().shard(0);
        shard.stepUp(shard.secondaries().getFirst());
        speedUp();

        assertThat(again.await().succeeded().json().getInteger("undone")).isEqualTo(DOCUMENTS - undone);
        damaged.assertUndone(new AtomicIntegerArray(DOCUMENTS));
    }

    /** The transaction stands in for a frozen holder's. No seal comes after it, so only the agents' watch can end it. */
    @Test
    void anIdleTransactionOfAHolderIsEndedForTheClientThatWaits() {
        Damaged damaged = Damaged.in("held", 0);
        Undoing other = new Undoing(sandbox, "other");
        other.insert("{_id: 1, n: 0}");
        Cli.Running undo = damaged.startSlowly();
        MongoClientSettings asHolder = MongoClientSettings.builder()
                .applyConnectionString(
                        new ConnectionString(sandbox.cluster().shard(0).uri()))
                .applicationName("cutline")
                .build();
        try (MongoClient holder = MongoClients.create(asHolder);
                ClientSession session = holder.startSession()) {
            session.startTransaction();
            holder.getDatabase(Undoing.DB)
                    .getCollection(other.name())
                    .updateOne(session, Filters.eq(1), Updates.inc("n", 100));

            other.run("{update: '%s', updates: [{q: {_id: 1}, u: {$inc: {n: 1}}}], maxTimeMS: 30000}");

            assertThat(damaged.orders().collection().countDocuments(new Document("n", 50)))
                    .isPositive();
        }
        other.assertHolds("{_id: 1, n: 1}");
        speedUp();
        undo.await().succeeded();
    }
}
