package cutline.retention;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.archive.Archive;
import cutline.archive.Hold;
import cutline.archive.KeepPolicy;
import cutline.archive.KeptBackup;
import cutline.archive.Outcome;
import cutline.archive.Withdrawal;
import cutline.base.ClusterTime;
import cutline.compaction.Compactor;
import cutline.compaction.ErasureDeadline;
import cutline.compaction.ModelGroup;
import cutline.store.MemoryStore;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class HeldBackupTest {
    private static final Duration KEEP = Duration.ofDays(20);

    private final Archive archive = new Archive(new MemoryStore());
    private final ModelGroup group = new ModelGroup(archive, ModelGroup.PLAIN, new Random(1), 50);
    private final Compactor compactor = new Compactor(archive, ModelGroup.PLAIN, 1);
    private ClusterTime held = ClusterTime.MIN;

    @BeforeEach
    void holdTheSecondDaysBackup() {
        group.done("first", group.copy("first", 2));
        assertThat(archive.ledger().read().leastWriter()).isNull();
        group.advance(86_400, 20);
        held = group.now();
        archive.begin("held");
        archive.decide(new Outcome("held", held, null, held.instant(), false, 0, 0, 0, List.of())
                .withHold(new Hold("audit", KEEP)));
    }

    @Test
    void itOutlivesTheLogWithNoPolicyAndThenExpires() {
        passDays(10);

        assertThat(archive.view().keptBelowFloor()).map(KeptBackup::id).containsExactly("held");
        group.assertExact(group.sourcesAt(held));

        passDays(11);
        assertThat(archive.view().kept().backups()).isEmpty();
    }

    @Test
    void oneThatAnOperatorWithdrewIsKeptAndTheNextStandsForItsDay() {
        archive.keptBackups().update(list -> list.withPolicy(new KeepPolicy(KEEP, Duration.ZERO, Duration.ZERO), null));
        archive.withdrawals().withdraw(new Withdrawal(held.previous(), held, null, "in doubt", Instant.EPOCH, null));
        group.advance(60, 1);
        group.done("next");

        passDays(10);

        assertThat(archive.view().keptBelowFloor()).map(KeptBackup::id).contains("held", "next");
        assertThat(archive.view().restorable()).noneMatch(span -> span.contains(held));
    }

    @Test
    void earlierReleasesStandBackAndAnErasureWaitsForIt() {
        assertThat(archive.ledger().read().leastWriter()).isEqualTo(2);
        assertThat(ErasureDeadline.after(
                        held,
                        Compactor.WEEK,
                        archive.view().kept(),
                        archive.contents().backups()))
                .isAfter(held.instant().plus(KEEP));
    }

    private void passDays(int days) {
        for (int day = 0; day < days; day++) {
            group.advance(86_400, 20);
            group.done("daily" + group.now().seconds());
            compactor.settle();
        }
    }
}
