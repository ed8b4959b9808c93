package cutline.selfcheck;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import cutline.base.ClusterTime;
import cutline.store.StoreAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PassScheduleTest {
    private static final Duration WEEK = Duration.ofDays(7);
    private static final long HOUR = 3600;
    private static final long TERABYTE = 1L << 40;

    @Test
    void aLargeStoreIsReadWithinItsRetentionAndLittleMoreOften() {
        PassSchedule schedule = PassSchedule.of(null, WEEK, TERABYTE);
        List<ClusterTime> starts = startsInAYear(schedule);

        assertThat(starts).hasSizeBetween(52, 70);
        assertThat(Duration.ofSeconds(starts.get(1).seconds() - starts.get(0).seconds())
                        .plus(schedule.length().multipliedBy(2)))
                .isLessThanOrEqualTo(WEEK);
    }

    @Test
    void aKeptBackupIsReadFourTimesAYear() {
        PassSchedule schedule = PassSchedule.of(null, WEEK, TERABYTE);
        List<ClusterTime> starts = startsInAYear(schedule);

        assertThat(IntStream.range(1, starts.size())
                        .filter(pass -> schedule.takesIn(starts.getFirst(), starts.get(pass - 1), starts.get(pass))))
                .hasSize(4);
    }

    @Test
    void aSmallStoreRestsBetweenPassesAndAChosenPeriodHoldsAtAnySize() {
        assertThat(startsInAYear(PassSchedule.of(null, WEEK, 100_000_000))).hasSizeBetween(365, 10 * 365);
        assertThat(startsInAYear(PassSchedule.of(Duration.ofDays(30), WEEK, 1000)))
                .hasSizeBetween(12, 17);
    }

    @Test
    void aChosenPeriodCoversKeptBackups() {
        PassSchedule schedule = PassSchedule.of(WEEK, WEEK, TERABYTE);
        List<ClusterTime> starts = startsInAYear(schedule);

        assertThat(IntStream.range(1, starts.size()))
                .allMatch(pass -> schedule.takesIn(starts.getFirst(), starts.get(pass - 1), starts.get(pass)));
    }

    @Test
    void aKeptBackupThatPassesLeaveOutDoesNotCountAsRead() {
        List<ClusterTime> starts = startsInAYear(PassSchedule.of(null, WEEK, TERABYTE));
        ClusterTime kept = starts.getFirst();
        StoreAddress store = new StoreAddress("backups", "", "http://127.0.0.1:1");
        CheckProgress progress =
                new CheckProgress(store, kept, null, null, null, kept, null, null, null).read(starts.get(1));

        for (ClusterTime start : starts.subList(2, 5)) {
            progress = progress.leavingOut(List.of(kept), start).read(start);
            assertThat(progress.allReadThrough()).isEqualTo(starts.get(1));
        }
        assertThat(progress.read(starts.get(5)).allReadThrough()).isEqualTo(starts.get(5));
    }

    private static List<ClusterTime> startsInAYear(PassSchedule schedule) {
        List<ClusterTime> starts = new ArrayList<>();
        for (long hour = 1; hour <= 365 * 24; hour++) {
            ClusterTime now = ClusterTime.of(hour * HOUR, 0);
            if (schedule.isDue(Iterables.getLast(starts, null), now)) {
                starts.add(now);
            }
        }
        return starts;
    }
}
