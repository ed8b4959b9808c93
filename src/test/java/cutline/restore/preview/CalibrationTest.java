package cutline.restore.preview;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import cutline.archive.Group;
import cutline.base.ClusterTime;
import cutline.control.Control;
import cutline.control.CopySpeed;
import cutline.control.Drills;
import cutline.control.Expectation;
import cutline.control.ManualClock;
import cutline.control.Measurement;
import cutline.control.MemoryTable;
import cutline.control.RestoreSummary;
import cutline.control.Silence;
import cutline.hardware.DiskRates;
import cutline.hardware.Hardware;
import cutline.restore.plan.Request;
import cutline.restore.plan.Scope;
import cutline.restore.preview.Timing.Work;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class CalibrationTest {
    @Test
    void theSameRestoreIsForecastAsItWent() {
        Timing expected = after(went("load", 100, 400, 12)).correct(Request.Method.LOAD, modelled(100));

        assertThat(expected.total().toSeconds()).isBetween(398L, 402L);
        assertThat(expected.live().toSeconds()).isBetween(10L, 12L);
    }

    @Test
    void aSlowStartSaysLittleAboutRatesAndASlowDiskLittleAboutStarts() {
        assertThat(load(after(went("load", 0.1, 30, 3)), 1000)).isBetween(1000L, 1200L);
        assertThat(load(after(went("load", 1000, 5000, 3)), 0.1)).isLessThan(7);
    }

    @Test
    void anOutageIsSoonForgotten() {
        RestoreSummary usual = went("load", 100, 104, 3);

        assertThat(load(after(usual, went("load", 100, 9000, 3), usual, usual, usual), 100))
                .isBetween(104L, 156L);
    }

    @Test
    void aRouteGoesOnlyByItsOwnRestores() {
        RestoreSummary slowFiles = went("files", 100, 400, 3);

        assertThat(load(after(slowFiles), 100)).isEqualTo(104);
        assertThat(load(after(went("rewind", 100, 5, 3)), 100)).isEqualTo(104);
        assertThat(load(after(went("load", 100, 50, 3), slowFiles), 100)).isBetween(48L, 52L);
    }

    @Test
    void aSlowDiskIsNotAllowedForTwiceOnceItHasBeenMeasured() {
        Hardware slow = new Hardware(8, 1.0, new DiskRates(20_000_000, 10_000_000), null);
        Calibration measured = new Calibration(
                List.of(went("load", 100, 400, 3)),
                1,
                List.of(new Measurement("a:1", "r", slow, null)),
                DrilledCosts.NONE);

        assertThat(load(measured, 400)).isEqualTo(404);
    }

    @Test
    void aShortRestoreHasNoSayInTheRoute() {
        assertThat(load(after(went("load", 2, 60, 9)).bySubstantialRestores(), 2))
                .isEqualTo(6);
    }

    @Test
    void theShardsUsualCopyShowsHowSlowTheServersAre() {
        Control control = new Control(new MemoryTable(new ManualClock()), new Silence());
        CopySpeed.note(control, new Group("tiny", "tiny", "tiny", Group.Role.SHARD), 1000, Duration.ofSeconds(5));
        assertThat(Calibration.of(control).slowness()).isOne();

        Map.of("a", 19, "b", 20, "cut off", 900)
                .forEach((name, seconds) -> CopySpeed.note(
                        control,
                        new Group(name, name, name, Group.Role.SHARD),
                        2_200_000_000L,
                        Duration.ofSeconds(seconds)));
        assertThat(Calibration.of(control).slowness()).isEqualTo(2);
    }

    @Test
    void aLargeDrillThatPassedSetsWhatFilesCostOnEveryShard() {
        Control control = new Control(new MemoryTable(new ManualClock()), new Silence());
        long bytes = DrilledCosts.LEAST_BYTES;
        double modelled = secondsWriting(control, "a");
        drill(control, "a", true, new Drills.Build(80_000, bytes - 1));
        drill(control, "b", false, new Drills.Build(80_000, bytes));
        drill(control, "c", true, null);
        assertThat(secondsWriting(control, "a")).isEqualTo(modelled);
        assertThat(Calibration.of(control).measured()).isEmpty();

        drill(control, "a", true, new Drills.Build(800, bytes));
        drill(control, "b", true, new Drills.Build(4800, 2 * bytes));

        double ofFirst = secondsWriting(control, "a");
        assertThat(ofFirst).isGreaterThan(modelled);
        assertThat(secondsWriting(control, "b")).isCloseTo(3 * ofFirst, withinPercentage(1));
        assertThat(secondsWriting(control, "c")).isCloseTo(2 * ofFirst, withinPercentage(1));
        assertThat(Calibration.of(control).measured()).containsExactly("drills");
    }

    private static void drill(Control control, String shard, boolean equal, Drills.@Nullable Build build) {
        new Drills(control)
                .add(new Drills.Trial(shard, ClusterTime.MIN, 0, Duration.ZERO, Duration.ZERO, equal, "", build, null));
    }

    private static double secondsWriting(Control control, String shard) {
        Workload workload = new Workload(1);
        workload.write(shard, new Amount(20_000_000, DrilledCosts.LEAST_BYTES), List.of(), List.of());
        workload.learnFrom(Calibration.of(control).drilled());
        return workload.timing().seconds().getOrDefault(Work.WRITING, 0.0);
    }

    private static long load(Calibration calibration, double bulk) {
        return calibration.correct(Request.Method.LOAD, modelled(bulk)).total().toSeconds();
    }

    private static Calibration after(RestoreSummary... past) {
        return new Calibration(List.of(past), 1, List.of(), DrilledCosts.NONE);
    }

    private static Timing modelled(double bulk) {
        return new Timing(Map.of(Work.STARTING, 3.0, Work.LOADING, bulk, Work.SWITCHING, 1.0));
    }

    private static RestoreSummary went(String method, double bulk, long seconds, long blockedUnder) {
        Expectation expected =
                new Expectation("r", modelled(bulk).effort(), Duration.ZERO, Duration.ZERO, Duration.ZERO, null);
        return new RestoreSummary(
                Scope.EVERYTHING.toString(),
                method,
                null,
                "",
                Instant.EPOCH,
                Duration.ofSeconds(seconds),
                Duration.ofSeconds(blockedUnder),
                expected);
    }
}
