package cutline.backup;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.archive.Archive;
import cutline.archive.Outcome;
import cutline.base.ClusterTime;
import cutline.compaction.Compactor;
import cutline.compaction.ModelGroup;
import cutline.control.BackupRules;
import cutline.store.MemoryStore;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class TicksTest {
    private static final Instant SUNDAY = Instant.parse("2027-01-10T02:00:00Z");
    private static final BackupRules.FullCopy RULE = new BackupRules.FullCopy("0 2 * * sun", hour(-100));
    private static final Outcome EARLIER = done(-90, true);

    @Test
    void theFullCopyIsAtItsHourAndOnlyThen() {
        assertThat(needsFull(-1, EARLIER)).isFalse();
        assertThat(needsFull(0, EARLIER)).isTrue();
        assertThat(needsFull(0, EARLIER, done(-1, true))).isTrue();
        assertThat(needsFull(167, EARLIER, done(5, true))).isFalse();
        assertThat(needsFull(168, EARLIER, done(5, true))).isTrue();
    }

    @Test
    void oneThatFailsIsMadeUpButNotOneThatIsCancelled() {
        assertThat(needsFull(2, EARLIER, Outcome.failed("x-scheduled", "lost", hour(1))))
                .isTrue();
        assertThat(needsFull(2, EARLIER, Outcome.cancelledBy("x-scheduled", "alice", hour(1))))
                .isFalse();
    }

    @Test
    void oneThatHasExpiredWasNotMissed() {
        assertThat(needsFull(100, done(76, false), done(99, false))).isFalse();
    }

    @Test
    void withoutARuleItIsAWeekAfterTheLastThoughThatHasExpired() {
        Archive archive = new Archive(new MemoryStore());
        ModelGroup group = new ModelGroup(archive, ModelGroup.PLAIN, new Random(1), 10);
        Instant copied = group.now().instant();
        assertThat(Ticks.needsFull(archive, null, copied)).isTrue();
        group.done("full", group.copy("full", 1));
        group.churn(86_400);
        group.churn(86_400);
        new Compactor(archive, ModelGroup.PLAIN, 1).settle();
        archive.ledger().update(ledger -> ledger.withBackups(List.of()));

        assertThat(Ticks.needsFull(archive, null, copied.plus(Duration.ofDays(6))))
                .isFalse();
        assertThat(Ticks.needsFull(archive, null, copied.plus(Duration.ofDays(7))))
                .isTrue();
    }

    private static boolean needsFull(int hour, Outcome... backups) {
        return Ticks.needsFull(List.of(backups), RULE, hour(hour));
    }

    private static Outcome done(int hour, boolean full) {
        return new Outcome(
                "at" + hour, ClusterTime.endOfSecond(hour(hour)), null, hour(hour), full, 0, 0, 0, List.of());
    }

    private static Instant hour(int afterSunday) {
        return SUNDAY.plus(Duration.ofHours(afterSunday));
    }
}
