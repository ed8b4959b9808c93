package cutline.backup;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.archive.Archive;
import cutline.archive.Outcome;
import cutline.base.ClusterTime;
import cutline.compaction.Compactor;
import cutline.compaction.ModelGroup;
import cutline.control.BackupRules;
import cutline.control.CappedTables;
import cutline.control.Control;
import cutline.control.Event;
import cutline.control.ManualClock;
import cutline.control.MemoryTable;
import cutline.control.Operation;
import cutline.store.MemoryStore;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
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
        assertThat(needsFull(2, EARLIER, Outcome.failed(Operation.id(hour(0), "scheduled"), "lost", hour(1))))
                .isTrue();
        assertThat(needsFull(2, EARLIER, cancelled(hour(0), hour(1)))).isFalse();
    }

    @Test
    void oneThatWaitedForABackupWhichWasCancelledIsMadeUp() {
        assertThat(needsFull(2, EARLIER, cancelled(hour(-1), hour(1)))).isTrue();
    }

    @Test
    void withoutARuleOneThatIsCancelledWaitsAWeek() {
        Archive archive = new Archive(new MemoryStore());
        ModelGroup group = new ModelGroup(archive, ModelGroup.PLAIN, new Random(1), 10);
        group.done("full", group.copy("full", 1));
        IntFunction<Instant> day = days -> group.now().instant().plus(Duration.ofDays(days));
        IntConsumer cancelOn = days -> {
            Outcome outcome = cancelled(day.apply(days), day.apply(days));
            archive.begin(outcome.id());
            archive.decide(outcome);
        };

        cancelOn.accept(6);
        assertThat(Ticks.needsFull(archive, null, day.apply(7))).isTrue();
        cancelOn.accept(7);
        cancelOn.accept(9);
        assertThat(Ticks.needsFull(archive, null, day.apply(13))).isFalse();
        assertThat(Ticks.needsFull(archive, null, day.apply(14))).isTrue();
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

    @Test
    void aTickThatTwoAgentsStartIsPostedOnce() {
        List<String> posted = new ArrayList<>();
        CappedTables events = new CappedTables() {
            @Override
            public void ring(String reason) {}

            @Override
            public void post(String job, String source, String message) {
                posted.add(message);
            }

            @Override
            public List<Event> events() {
                return List.of();
            }
        };
        Control control = new Control(new MemoryTable(new ManualClock()), events);
        String id = Operation.id(SUNDAY, "scheduled");

        for (Instant seen : List.of(SUNDAY, SUNDAY.plusMillis(40))) {
            control.operations().start(Backups.operation(id, "the schedule", seen, new BackupRequest(false, 0)));
        }

        assertThat(posted).containsExactly("started backup");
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

    private static Outcome cancelled(Instant tick, Instant endedAt) {
        return Outcome.cancelledBy(Operation.id(tick, "scheduled"), "alice", endedAt);
    }
}
