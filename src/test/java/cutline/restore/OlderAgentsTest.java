package cutline.restore;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.control.LiveAgents;
import cutline.restore.plan.Request;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** An agent of release 0.2.1 knows neither a block that is lifted again nor a group that goes through its files alone. */
class OlderAgentsTest {
    @ParameterizedTest
    @EnumSource
    void theyShareNoRestore(Request.Method method) {
        assertThat(LiveAgents.restoreBy(method.name()))
                .isNotIn("restore/load/2", "restore/rewind/2", "restore/documents/2", "restore/files/2");
    }
}
