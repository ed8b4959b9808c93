package cutline.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import cutline.archive.Group;
import cutline.base.Refused;
import cutline.control.AgentInfo;
import cutline.control.LiveAgents;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Which releases work beside each other, by what their agents advertise. */
class RequiredJobsTest {
    private static final List<String> OF_0_3_0 = List.of(
            "--protect",
            "--label and --keep",
            "standby",
            "undo of patterns and deletes",
            "plan of an undo",
            "comparison with a store",
            "this release's forget",
            "times-inside-ddl",
            "s3:// stores",
            "file:// stores",
            "az:// stores",
            "gs:// stores",
            "restore/load/3",
            "restore/rewind/3",
            "restore/documents/3",
            "restore/files/3");

    private static final List<String> OF_0_3_1 = Stream.concat(
                    OF_0_3_0.stream(),
                    Stream.of(
                            "store identity",
                            "a protected sealing key",
                            "undo with sealed ids",
                            "restore/block-budget",
                            "restore/patterns"))
            .toList();

    @Test
    void theLastReleaseFindsAllThatItLooksFor() {
        assertThat(RequiredJobs.SUPPORTED).containsAll(OF_0_3_1);
    }

    @Test
    void onlyAnAgentFromBeforeTheLastReleaseIsRefused() {
        LiveAgents agents = new LiveAgents(
                List.of(agent("a:1", RequiredJobs.SUPPORTED), agent("b:1", OF_0_3_1), agent("c:1", OF_0_3_0)));

        assertThatThrownBy(agents::requireUpgraded)
                .isInstanceOf(Refused.class)
                .hasMessageStartingWith("the agents beside c:1 (0.3.0) are older than release 0.3.1");
    }

    private static AgentInfo agent(String host, List<String> supports) {
        AgentInfo.Abilities abilities = new AgentInfo.Abilities(supports, null, null, null, List.of(), 0, null, null);
        Group group = new Group("a", "a", "a", Group.Role.SHARD);
        return new AgentInfo(host, group, "SECONDARY", Duration.ZERO, "0.3.0", abilities);
    }
}
