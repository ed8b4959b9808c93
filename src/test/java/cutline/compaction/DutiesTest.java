package cutline.compaction;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.base.Failure;
import cutline.compaction.Duties.Duty;
import cutline.control.ManualClock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

class DutiesTest {
    @Test
    void aDutyThatAlwaysFailsHoldsUpNoOtherAndIsTriedAgainLater() {
        ManualClock clock = new ManualClock();
        List<String> seen = new ArrayList<>();
        Duty failing = new Duty("failing", () -> {
            throw new Failure("lost");
        });
        Duties duties = new Duties(
                List.of(failing, new Duty("sound", () -> seen.add("worked"))),
                clock,
                () -> Duration.ofMinutes(5),
                (_, failure) -> seen.add(failure.getMessage()));

        assertThat(duties.step(BooleanSupplier::getAsBoolean)).isTrue();
        duties.step(BooleanSupplier::getAsBoolean);
        clock.sleep(Duration.ofMinutes(5));
        duties.step(BooleanSupplier::getAsBoolean);

        assertThat(seen).containsExactly("lost", "worked", "worked", "lost", "worked");
    }
}
