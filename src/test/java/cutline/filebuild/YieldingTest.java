package cutline.filebuild;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.bson.Fields;
import cutline.filebuild.Yielding.Decision;
import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class YieldingTest {
    private static final Decision FLAT_OUT = new Decision(false, 1);

    private Duration processorTime = Duration.ZERO;

    @Test
    void standsBackOnlyWhileTheMemberMayHaveClients() {
        Yielding yielding = new Yielding(true);
        assertThat(decide(yielding, 400)).isEqualTo(FLAT_OUT);

        observe(yielding, 1, "opcounters", "query", 70_000);
        assertThat(decide(yielding, 400)).isEqualTo(new Decision(true, 1));
        observe(yielding, 2, "opcounters", "query", 70_200);
        assertThat(decide(yielding, 400)).isEqualTo(FLAT_OUT);
        observe(yielding, 3, "opcounters", "query", 72_000);
        assertThat(decide(yielding, 400)).isEqualTo(new Decision(true, 1));
        observe(yielding, 4, "opcounters", "query", 74_000);
        assertThat(decide(yielding, 400)).isEqualTo(new Decision(true, 0.5));
        observe(yielding, 5, "opcounters", "query", 74_000);
        assertThat(decide(yielding, 400)).isEqualTo(FLAT_OUT);
    }

    @Test
    void leavesIdleSchedulingForTenSecondsWhenItStarves() {
        Yielding yielding = servingSecondary(true);
        assertThat(decide(yielding, 400).isScheduledIdle()).isTrue();

        assertThat(Stream.generate(() -> decide(yielding, 1)).limit(20)).containsOnly(new Decision(false, 0.25));

        assertThat(decide(yielding, 400).isScheduledIdle()).isTrue();
    }

    @Test
    void onlyPausesWhereIdleSchedulingCouldNotBeLeft() {
        assertThat(decide(servingSecondary(false), 400)).isEqualTo(new Decision(false, 0.25));
    }

    @Test
    void theRestoresOwnWritesAreNoReasonToStandBack() {
        Yielding yielding = new Yielding(true);
        for (int second = 1; second <= 3; second++) {
            yielding.observe(
                    Fields.of("uptimeMillis", 1000L * second, "opcounters", Fields.of("insert", 2000 * second)),
                    () -> 0.02);
        }

        assertThat(decide(yielding, 400)).isEqualTo(FLAT_OUT);
    }

    private static Yielding servingSecondary(boolean canScheduleIdle) {
        Yielding yielding = new Yielding(canScheduleIdle);
        observe(yielding, 1, "opcountersRepl", "update", 0);
        observe(yielding, 2, "opcountersRepl", "update", 200);
        observe(yielding, 3, "opcountersRepl", "update", 400);
        return yielding;
    }

    private static void observe(Yielding yielding, int second, String counters, String operation, long count) {
        yielding.observe(Fields.of("uptimeMillis", 1000L * second, counters, Fields.of(operation, count)), () -> 1);
    }

    private Decision decide(Yielding yielding, int processorMillis) {
        processorTime = processorTime.plusMillis(processorMillis);
        return yielding.decide(processorTime);
    }
}
