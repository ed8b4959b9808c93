package cutline.lab.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LatenciesTest {
    @Test
    void percentilesAreWithinOnePercent() {
        Latencies latencies = new Latencies();
        assertThat(latencies.percentile(99)).isZero();
        LongStream.rangeClosed(1, 1_000)
                .forEach(millis -> latencies.record(Duration.ofMillis(millis).toNanos()));
        assertThat(latencies.percentile(50)).isCloseTo(Duration.ofMillis(500), Duration.ofMillis(5));
        assertThat(latencies.percentile(99)).isCloseTo(Duration.ofMillis(990), Duration.ofMillis(10));
    }
}
