package cutline.restore.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import cutline.archive.Group;
import cutline.control.AgentInfo;
import cutline.control.LiveAgents;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FilesReadinessTest {
    @ParameterizedTest
    @CsvSource({"SECONDARY, true", "ARBITER, true", "UNREACHABLE, false", "RECOVERING, false"})
    void theDefaultRestartsNoGroupWithAMemberThatCouldBeLeftBehind(String state, boolean harmless) {
        Group group = new Group("s", "one", "one", Group.Role.SHARD);
        LiveAgents agents = new LiveAgents(List.of(new AgentInfo("db1", group, state, Duration.ZERO, "", null)));

        Throwable refusal = catchThrowable(() -> FilesReadiness.requireHarmless(agents, List.of("db1")));

        assertThat(refusal == null).isEqualTo(harmless);
    }

    @Test
    void theDefaultSeesAHiddenMemberThatIsDownWithItsAgent() {
        Group group = new Group("s", "one", "one", Group.Role.SHARD);
        AgentInfo.Abilities abilities =
                new AgentInfo.Abilities(List.of(), null, null, null, List.of(), 0, null, List.of("db1", "hidden"));
        LiveAgents agents =
                new LiveAgents(List.of(new AgentInfo("db1", group, "PRIMARY", Duration.ZERO, "", abilities)));

        assertThat(catchThrowable(() -> FilesReadiness.requireHarmless(agents, List.of("db1"))))
                .hasMessageContaining("no agent is running beside hidden");
    }
}
