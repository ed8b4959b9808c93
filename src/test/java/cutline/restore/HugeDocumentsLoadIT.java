package cutline.restore;

import com.mongodb.client.model.Updates;
import cutline.kit.Lab;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Child;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Sandbox;
import java.util.Random;
import org.bson.Document;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Several collections of nearly the largest documents, which do not compress, beside others that are only just small. */
class HugeDocumentsLoadIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private final Random random = new Random(1);

    @Test
    void restoringThemFitsTheHeapOfAnAgentThatHoldsEveryJob() {
        Sandbox sandbox =
                LAB.sandbox(ClusterSpec.sharded(1).members(1).cacheMb(1024).oplogMb(1024));
        Restoring cluster = new Restoring(sandbox);
        for (int i = 0; i < 4; i++) {
            fill(cluster, "huge" + i, 4, 15_000_000);
        }
        for (int i = 0; i < 16; i++) {
            fill(cluster, "small" + i, 7, 500_000);
        }
        sandbox.init();
        sandbox.cli().json("backup");
        Snapshot good = cluster.remember();
        fill(cluster, "newer", 1, 1);

        for (int load = 0; load < 3; load++) {
            await(sandbox, cluster.start(good));
            cluster.assertHolds(good);
        }

        Snapshot loaded = cluster.remember();
        for (int i = 0; i < 4; i++) {
            cluster.client()
                    .getDatabase("heavy")
                    .getCollection("huge" + i)
                    .updateMany(new Document(), Updates.set("edited", 1));
        }
        await(sandbox, new Rewinding(sandbox, "heavy").start(loaded));
        cluster.assertHolds(loaded);
    }

    /** Without its only agent, a restore would wait for ever. */
    private static void await(Sandbox sandbox, Cli.Running restore) {
        Await.until("the restore to end", () -> {
            sandbox.agents().forEach(Child::requireAlive);
            return !restore.process().isAlive();
        });
        restore.await().succeeded();
    }

    private void fill(Restoring cluster, String collection, int documents, int bytes) {
        for (int id = 0; id < documents; id++) {
            byte[] body = new byte[bytes];
            random.nextBytes(body);
            cluster.client()
                    .getDatabase("heavy")
                    .getCollection(collection)
                    .insertOne(new Document("_id", id).append("body", body));
        }
    }
}
