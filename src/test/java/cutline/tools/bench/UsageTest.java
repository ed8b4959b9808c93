package cutline.tools.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class UsageTest {
    @Test
    void aProcessThatHasJustEndedHasUsedNothing() throws IOException, InterruptedException {
        Process ended = new ProcessBuilder("true").start();
        ended.waitFor();

        assertThat(Usage.cpuOfEndedChildren(ended.toHandle())).isZero();
    }
}
