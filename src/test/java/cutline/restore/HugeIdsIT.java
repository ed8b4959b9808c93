package cutline.restore;

import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.client.MongoCollection;
import cutline.kit.Lab;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Child;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Sandbox;
import java.util.Random;
import org.bson.Document;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** An {@code _id} can be megabytes long. What the agents keep about such documents does not pile up. */
@Tag("soak")
class HugeIdsIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    @Test
    void twoBeforeEachBackupStopNoAgentAndComeBack() {
        Sandbox sandbox =
                LAB.sandbox(ClusterSpec.replicaSet().members(1).cacheMb(1024).oplogMb(2048));
        Restoring cluster = new Restoring(sandbox);
        MongoCollection<Document> blobs = cluster.client().getDatabase("a").getCollection("blobs");
        Random random = new Random(1);
        sandbox.init();
        for (int backup = 0; backup < 30; backup++) {
            for (int i = 0; i < 2; i++) {
                byte[] id = new byte[5_000_000];
                random.nextBytes(id);
                blobs.insertOne(new Document("_id", id));
            }
            await(sandbox, sandbox.cli().start("backup"));
        }
        Snapshot good = cluster.remember();
        blobs.drop();

        await(sandbox, cluster.start(good));

        assertThat(cluster.judge().compare(good)).isEmpty();
    }

    private static void await(Sandbox sandbox, Cli.Running command) {
        Await.until("the command to end", () -> {
            sandbox.agents().forEach(Child::requireAlive);
            return !command.process().isAlive();
        });
        command.await().succeeded();
    }
}
