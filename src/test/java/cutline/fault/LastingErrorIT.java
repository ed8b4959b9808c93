package cutline.fault;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.kit.Lab;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Child;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Folders;
import cutline.lab.sandbox.LocalStore;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.Sandbox;
import java.time.Duration;
import java.time.Instant;
import org.bson.Document;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Each test waits out the two minutes for which failed attempts are put up with. */
@Tag("soak")
class LastingErrorIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static final Duration STATED_TIME = Duration.ofSeconds(150);

    private Sandbox sandbox;

    @BeforeEach
    void start() {
        sandbox = LAB.sandbox(ClusterSpec.sharded(1).members(1).testCommands());
        sandbox.cluster().client().getDatabase("shop").getCollection("orders").insertOne(new Document("_id", 1));
        sandbox.init();
        sandbox.cli().json("backup");
    }

    @Test
    void anErrorThatNeverPassesIsShownAndThenFailsTheBackup() {
        Node member = sandbox.cluster().shard(0).primary();
        FailPoints.refuseAll(member, "buildInfo");
        Cli.Running backup = sandbox.cli().limitedTo(STATED_TIME).start("backup", "--full", "--json");

        Await.until(
                "status to show it",
                Duration.ofSeconds(45),
                () -> sandbox.cli().run("status").out().contains("keeps failing in shard0"));
        Document ended = backup.await().json();
        assertThat(ended.getString("state")).isEqualTo("failed");
        assertThat(ended.getString("reason")).contains("shard0", "made no progress", "failCommand");

        FailPoints.clear(member);
        sandbox.cli().json("backup", "--full");
    }

    @Test
    void aBackupEndsAfterTheBucketWasEmptiedUnderTheAgents() {
        sandbox.agents().forEach(Child::pause);
        Folders.delete(sandbox.store().bucketFolder().resolve(LocalStore.PREFIX));
        sandbox.agents().forEach(Child::resume);
        Drill.sleepUntil(Instant.now().plusSeconds(20));

        Cli.Result backup = sandbox.cli().limitedTo(STATED_TIME).run("backup", "--json");

        Drill.report("the backup", backup);
        assertThat(backup.json().getString("state")).isIn("done", "failed", "refused");
        if (backup.status() == 0) {
            sandbox.cli().json("verify");
        }
    }
}
