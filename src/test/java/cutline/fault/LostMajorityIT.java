package cutline.fault;

import static cutline.fault.Drill.CONFIG;
import static cutline.fault.Drill.SHARD;
import static org.assertj.core.api.Assertions.assertThat;

import cutline.kit.Lab;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.ReplicaSet;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.bson.Document;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LostMajorityIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static final Duration STATED_TIME = Duration.ofSeconds(75);
    private static Drill drill;

    @BeforeAll
    static void start() throws Exception {
        drill = Drill.start(LAB);
    }

    @ParameterizedTest
    @ValueSource(strings = {SHARD, CONFIG})
    void theBackupFailsForGoodAndTheNextOneWorks(String name) {
        String backup = drill.startSlowBackup();
        drill.awaitHalfCopied(backup, SHARD);
        ReplicaSet group = drill.cluster.group(name);
        List<Node> lost = group.secondaries();

        lost.forEach(drill::kill);
        Instant since = Instant.now();
        Path outcome = drill.sandbox.store().bucketFolder().resolve("tollmere/outcomes/" + backup);
        Await.until("the outcome", STATED_TIME, () -> Files.exists(outcome));
        Drill.report(
                "ms until failed, without " + name,
                Duration.between(since, Instant.now()).toMillis());

        lost.forEach(drill::revive);
        group.awaitHealthy();
        Document ended = drill.await(backup);
        assertThat(ended.getString("state")).isEqualTo("failed");
        assertThat(ended.getString("reason")).contains(name, "no primary");

        Await.until("the lock", () -> drill.hasEnded(backup));
        drill.requireExact(drill.startBackup());
        assertThat(drill.await(backup).getString("state")).isEqualTo("failed");
    }
}
