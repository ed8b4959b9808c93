package cutline.checker;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.checker.rules.Promise;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** The checker's opening steps on one seed. {@code scripts/check} runs it for longer. */
class PromisesIT {
    private static final long SEED = 1;

    @Test
    void everyPromiseHoldsUnderRandomFaults() throws IOException {
        Options options = new Options();
        options.length = Duration.ZERO;
        options.retain = Duration.ofMinutes(1);

        Report report = Check.run(options, SEED);

        assertThat(report.passed()).as(report::toString).isTrue();
        assertThat(report.outcomes()).contains("restore load done");
        assertThat(report.faults()).isPositive();
        assertThat(report.verdict().checks())
                .containsKeys(Promise.EXACT_TIME, Promise.FENCE, Promise.ONE_OPERATION, Promise.RESTORE, Promise.KEPT);
    }
}
