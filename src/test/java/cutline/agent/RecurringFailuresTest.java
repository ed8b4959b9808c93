package cutline.agent;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.base.Clock;
import cutline.control.ManualClock;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class RecurringFailuresTest {
    @Test
    void aTaskThatKeepsFailingIsReportedUntilItWorks() {
        Clock clock = new ManualClock();
        RecurringFailures lapses = new RecurringFailures(clock);
        lapses.attempt("tick", () -> {
            throw new IllegalStateException("the store is down");
        });
        assertThat(lapses.lasting()).isEmpty();
        clock.sleep(Duration.ofSeconds(15));
        assertThat(lapses.lasting()).containsExactly("cannot tick: the store is down");
        lapses.attempt("tick", () -> {});
        assertThat(lapses.lasting()).isEmpty();
    }
}
