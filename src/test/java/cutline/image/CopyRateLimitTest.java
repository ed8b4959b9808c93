package cutline.image;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.base.Clock;
import java.time.Duration;
import java.time.Instant;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

class CopyRateLimitTest {
    private static final int MB = 1_000_000;

    private Duration uptime = Duration.ZERO;
    private Duration lag = Duration.ZERO;
    private long forClients = Long.MAX_VALUE;
    private final Clock clock = new Clock() {
        @Override
        public Instant now() {
            return Instant.EPOCH.plus(uptime);
        }

        @Override
        public Duration uptime() {
            return uptime;
        }

        @Override
        public void sleep(Duration duration) {
            uptime = uptime.plus(duration);
        }
    };

    @Test
    void theLimitHoldsThoughReadsAndUploadsTakeTime() {
        assertThat(timeToRead(new CopyRateLimit(10 * MB, () -> forClients, clock, _ -> lag), 200))
                .isBetween(Duration.ofMillis(19_900), Duration.ofMillis(20_400));
    }

    @Test
    void itFollowsWhatClientsLeave() {
        CopyRateLimit pace = new CopyRateLimit(0, () -> forClients, clock, _ -> lag);
        forClients = 25 * MB;
        assertThat(timeToRead(pace, 500)).isBetween(Duration.ofSeconds(19), Duration.ofSeconds(21));
        forClients = 50 * MB;
        assertThat(timeToRead(pace, 500)).isBetween(Duration.ofSeconds(9), Duration.ofSeconds(11));
    }

    @Test
    void aLongStallIsNotMadeUpInABurst() {
        CopyRateLimit pace = new CopyRateLimit(10 * MB, () -> forClients, clock, _ -> lag);
        clock.sleep(Duration.ofMinutes(1));
        assertThat(timeToRead(pace, 100)).isGreaterThan(Duration.ofSeconds(9));
    }

    @Test
    void aLaggingMemberIsReadGentlyUntilItCatchesUp() {
        CopyRateLimit pace = new CopyRateLimit(0, () -> forClients, clock, _ -> lag);
        Duration flatOut = timeToRead(pace, 1000);
        lag = Duration.ofSeconds(10);
        assertThat(timeToRead(pace, 1000)).isGreaterThan(Duration.ofSeconds(45));
        lag = Duration.ZERO;
        assertThat(timeToRead(pace, 1000)).isLessThan(flatOut.plusSeconds(2));
    }

    @Test
    void theTimeThatLagHasCostIsCountedUnlessTheLimitWasLowerAnyway() {
        UnaryOperator<Duration> lagsFor10Seconds = heldBack -> Duration.ofSeconds(heldBack.toSeconds() < 10 ? 5 : 0);

        assertThat(timeToRead(new CopyRateLimit(0, () -> forClients, clock, lagsFor10Seconds), 1000))
                .isBetween(Duration.ofSeconds(19), Duration.ofSeconds(23));
        timeToRead(
                new CopyRateLimit(MB, () -> forClients, clock, heldBack -> {
                    assertThat(heldBack).isZero();
                    return Duration.ofSeconds(5);
                }),
                100);
    }

    /** Reading takes 2 ms a megabyte, and every tenth is followed by an upload of 100 ms. */
    private Duration timeToRead(CopyRateLimit pace, int megabytes) {
        Duration start = uptime;
        for (int i = 1; i <= megabytes; i++) {
            clock.sleep(Duration.ofMillis(i % 10 == 0 ? 102 : 2));
            Duration owed = pace.charge(MB);
            if (owed.isPositive()) {
                clock.sleep(owed);
            }
        }
        return uptime.minus(start);
    }
}
