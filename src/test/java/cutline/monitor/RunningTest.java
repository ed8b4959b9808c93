package cutline.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.control.Effort;
import cutline.control.Expectation;
import cutline.control.Holder;
import cutline.control.Holdup;
import cutline.control.Operation;
import cutline.control.Progress;
import cutline.restore.files.MemberReport;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.bson.BsonDocument;
import org.junit.jupiter.api.Test;

class RunningTest {
    private static final Instant START = Instant.parse("2027-01-05T14:00:00Z");
    private static final Expectation FORECAST = new Expectation(
            "r", Effort.AS_MODELLED, Duration.ofSeconds(100), Duration.ofSeconds(10), Duration.ofSeconds(40), null);

    @Test
    void theStepsAfterTheLastByteCount() {
        assertThat(left(5, filling("a", 0), filling("b", 1))).contains(95L);
        assertThat(left(59, filling("a", 100), filling("b", 98))).contains(41L);
        assertThat(left(80, filling("a", 100), filling("b", 100))).contains(20L);
    }

    @Test
    void theSlowestGroupsPaceOverrulesTheForecastAndAnOverrunPromisesNothing() {
        assertThat(left(110, filling("a", 100), filling("b", 25))).contains(340L);
        assertThat(left(110, filling("a", 100), filling("b", 100))).isEmpty();
    }

    @Test
    void itNamesTheMemberThatIsWaitedFor() {
        Holdup disk = new Holdup("b2:27018", "its disk is slow", Duration.ofMinutes(2));
        Running running = restore(
                part("a", new Progress(100, 100, 0, "building indexes")),
                part("b", new Progress(30, 100, 0, "building files", disk)));

        assertThat(running.doing()).isEqualTo("b: building files; the slowest member is b2:27018: its disk is slow");
        assertThat(running.timeLeft(START.plusSeconds(30))).contains(Duration.ofSeconds(160));
    }

    @Test
    void aMergeAfterTheLastByteIsStillToCome() {
        Holdup merging = new Holdup("b2", "it is merging its indexes", Duration.ofSeconds(60));

        assertThat(left(95, part("b", new Progress(100, 100, 0, "building files", merging))))
                .contains(100L);
    }

    @Test
    void aBuildsTimeLeftFallsAsItMerges() {
        assertThat(MemberReport.Outlook.timeLeft(Duration.ofSeconds(189), 1, 0)).isEqualTo(Duration.ofSeconds(21));
        assertThat(MemberReport.Outlook.timeLeft(Duration.ofSeconds(205), 1, 0.8))
                .isEqualTo(Duration.ofSeconds(5));
    }

    @Test
    void theFirstBytesOfABuildSetNoPace() {
        Holdup starting = new Holdup(
                "b2", "it is building its files", MemberReport.Outlook.timeLeft(Duration.ofSeconds(20), 0.001));

        Optional<Long> seconds = left(55, part("b", new Progress(1, 1000, 0, "building files", starting)));

        assertThat(seconds.orElse(0L)).isLessThan(3 * FORECAST.total().toSeconds());
    }

    @Test
    void norDoTheyOnceTheForecastIsOverrunOrWithoutOne() {
        Running unforecast = new Running(restore().operation(), List.of(filling("b", 2)), false);

        assertThat(left(110, filling("b", 2))).isEmpty();
        assertThat(left(600, filling("b", 1))).isEmpty();
        assertThat(unforecast.timeLeft(START.plusSeconds(40))).isEmpty();
        assertThat(unforecast.timeLeft(START.plusSeconds(600))).contains(Duration.ofMinutes(490));
    }

    @Test
    void aStuckMemberNeedsAttentionAndASlowOneDoesNot() {
        assertThat(findingsWith(new Holdup("b2", "it is building its files", null)))
                .isEmpty();
        assertThat(findingsWith(new Holdup("b2", "its build has crashed 2 times", null, true)))
                .singleElement()
                .asString()
                .contains("held up by b2 (its build has crashed 2 times)");
    }

    private static List<Finding> findingsWith(Holdup holdup) {
        Running running = restore(part("b", new Progress(30, 100, 0, "building files", holdup)));
        return new Attention(new BigCluster().with(running).status()).findings();
    }

    private static Optional<Long> left(long elapsed, Running.Part... parts) {
        return restore(parts).timeLeft(START.plusSeconds(elapsed)).map(Duration::toSeconds);
    }

    private static Running restore(Running.Part... parts) {
        return new Running(
                new Operation("r", Operation.Kind.RESTORE, "ops", START, new BsonDocument(), null),
                List.of(parts),
                false,
                FORECAST);
    }

    private static Running.Part filling(String group, long percent) {
        return part(group, new Progress(percent, 100, 0, "filling"));
    }

    private static Running.Part part(String group, Progress progress) {
        return new Running.Part(group, false, new Holder("h", "run", 1), Running.State.WORKING, progress);
    }
}
