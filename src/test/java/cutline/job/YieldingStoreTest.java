package cutline.job;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.control.ManualClock;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class YieldingStoreTest {
    private final ManualClock clock = new ManualClock();
    private final ThrottledRestore restore = new ThrottledRestore(clock);

    @Test
    void itRestsUntilTheRestoreEnds() {
        restore.callRefused(8);

        assertThat(secondsRestedInARestoreOf(12)).isEqualTo(12);
    }

    @Test
    void orUntilTheStoreHasNotThrottledForAWhile() {
        restore.callRefused(8);

        assertThat(secondsRestedInARestoreOf(3600)).isBetween(20L, 40L);
    }

    @Test
    void aStrayRefusalHoldsNothingUp() {
        restore.callRefused(1);

        assertThat(secondsRestedInARestoreOf(3600)).isZero();
    }

    private long secondsRestedInARestoreOf(long seconds) {
        Duration began = clock.uptime();
        new YieldingStore(restore.store(), () -> clock.since(began).toSeconds() < seconds, clock::sleep).list("");
        return clock.since(began).toSeconds();
    }
}
