package cutline.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.base.ClusterTime;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class AgentFindingsTest {
    @Test
    void whenAllAreSilentTheCauseMayBeAMajorityThatCannotCommit() {
        GroupStatus silent = new GroupStatus(
                "config", List.of("127.0.0.1:1"), List.of(), null, null, ClusterTime.MIN, Duration.ZERO, List.of());

        assertThat(new AgentFindings(List.of(silent)).findings())
                .singleElement()
                .asString()
                .contains("cannot commit")
                .doesNotContain("No agent at all is running");
    }
}
