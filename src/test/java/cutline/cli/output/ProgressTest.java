package cutline.cli.output;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.base.Clock;
import cutline.control.ManualClock;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ProgressTest {
    private static final long MB = 1_000_000;

    private final StringWriter err = new StringWriter();
    private final Clock clock = new ManualClock();

    @Test
    void aPipeGetsAPlainLineEveryFewSeconds() {
        copyForTenSeconds(false);

        assertThat(err.toString().lines())
                .containsExactly(
                        "copying: 50.0 MB of 1.0 GB (5%), 10.0 MB/s, 1m35s left",
                        "copying: 100.0 MB of 1.0 GB (10%), 10.0 MB/s, 1m30s left");
    }

    @Test
    void aTerminalGetsOneLineRedrawnAndThenCleared() {
        copyForTenSeconds(true);

        assertThat(err.toString()).doesNotContain("\n").endsWith("10.0 MB/s, 1m30s left\r\u001b[K");
    }

    private void copyForTenSeconds(boolean terminal) {
        try (ProgressLine progress = new ProgressLine(new PrintWriter(err), terminal, clock)) {
            for (int second = 0; second <= 10; second++) {
                progress.update("copying", 10 * MB * second, 1000 * MB);
                clock.sleep(Duration.ofSeconds(1));
            }
        }
    }
}
