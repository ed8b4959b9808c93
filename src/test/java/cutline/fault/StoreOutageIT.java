package cutline.fault;

import static cutline.fault.Drill.SHARD;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import cutline.kit.Lab;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.Await;
import cutline.store.server.Fault;
import cutline.store.server.FaultyStoreProxy.Rule;
import cutline.store.server.StoreCall;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StoreOutageIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static Drill drill;

    @BeforeAll
    static void start() throws Exception {
        drill = Drill.start(LAB);
        drill.cli().json("backup");
    }

    @Test
    void aBackupWaitsOutAMinuteEachOfRefusalsAndAFullStore() throws Exception {
        String backup = drill.startSlowBackup();
        drill.awaitHalfCopied(backup, SHARD);
        // The oldest rule that matches wins, so each fault takes over from the last with no break.
        try (Rule busy = drill.store.inject(_ -> true, Fault.BUSY);
                Rule forbidden = drill.store.inject(_ -> true, Fault.FORBIDDEN);
                Rule full = drill.store.inject(StoreCall::isPut, Fault.FULL)) {
            for (Rule outage : List.of(busy, forbidden, full)) {
                Drill.sleepUntil(Instant.now().plusSeconds(60));
                assertThat(outage.hits()).isPositive();
                assertThat(drill.hasEnded(backup)).isFalse();
                outage.close();
            }
        }
        Snapshot beforeTheLogResumes = drill.judge.now();

        drill.requireExact(backup);
        drill.requireExact(beforeTheLogResumes);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void cancelFreesTheLockWhileTheStoreIsAway(boolean hangs) {
        String backup = drill.startSlowBackup();
        drill.awaitHalfCopied(backup, SHARD);

        try (Rule _ = drill.store.inject(_ -> true, hangs ? Fault.HOLD : Fault.FORBIDDEN)) {
            Stopwatch cancelling = Stopwatch.createStarted();
            assertThat(drill.cli().json("cancel")).containsEntry("id", backup).containsEntry("state", "failed");
            assertThat(cancelling.elapsed()).isLessThan(Duration.ofMinutes(1));
            assertThat(drill.cli().run("cancel").err()).contains("no backup or restore is running");
        }

        Path outcome = drill.sandbox.store().bucketFolder().resolve("tollmere/outcomes/" + backup);
        Await.until("the outcome in the store", () -> Files.exists(outcome));
        assertThat(drill.await(backup).getString("state")).isEqualTo("failed");
    }

    @Test
    void uploadsAreCutOrCorruptedAndRepliesLost() throws Exception {
        Random luck = new Random(8);
        String backup;
        try (Rule cut = drill.store.inject(call -> call.isPut() && luck.nextInt(8) == 0, Fault.CUT_UPLOAD);
                Rule corrupt = drill.store.inject(call -> call.isPut() && luck.nextInt(12) == 0, Fault.CORRUPT_UPLOAD);
                Rule lost = drill.store.inject(_ -> luck.nextInt(8) == 0, Fault.LOSE_REPLY)) {
            backup = drill.startSlowBackup();
            Await.until("the backup's end", () -> drill.hasEnded(backup));
            assertThat(List.of(cut, corrupt, lost)).allMatch(rule -> rule.hits() > 0);
        }

        drill.cli().run("verify", backup).succeeded();
        drill.requireExact(backup);
    }
}
