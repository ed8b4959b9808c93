package cutline.diff;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import cutline.base.Refused;
import java.util.Collections;
import java.util.Random;
import java.util.concurrent.CancellationException;
import org.junit.jupiter.api.Test;

class BodyFileTest {
    @Test
    void itStopsBeforeTheDiskIsFull() {
        byte[] megabyte = new byte[1 << 20];
        try (BodyFile bodyFile = new BodyFile(() -> 100 << 20)) {
            assertThatThrownBy(() -> Collections.nCopies(70, megabyte).forEach(bodyFile::put))
                    .isInstanceOf(Refused.class)
                    .hasMessageContaining("temporary disk");
        }
    }

    @Test
    void anInterruptedLookupLeavesItWholeForTheNextSurvey() {
        byte[] small = {1, 2, 3};
        byte[] large = new byte[300_000];
        new Random(1).nextBytes(large);
        try (BodyFile bodyFile = new BodyFile()) {
            BodyFile.Place before = bodyFile.put(small);

            Thread.currentThread().interrupt();
            assertThatThrownBy(() -> bodyFile.put(large)).isInstanceOf(CancellationException.class);
            assertThat(Thread.interrupted()).isTrue();

            BodyFile.Place after = bodyFile.put(large);
            assertThat(bodyFile.get(before)).isEqualTo(small);
            assertThat(bodyFile.get(after)).isEqualTo(large);
        }
    }
}
