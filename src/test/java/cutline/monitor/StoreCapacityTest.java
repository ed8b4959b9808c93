package cutline.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.control.AgentInfo;
import cutline.control.AgentInfo.Abilities;
import cutline.control.AgentInfo.FileAccess;
import cutline.control.Machines;
import cutline.monitor.MemberExam.Seen;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Shards of three members, each with 480 GB of files. */
class StoreCapacityTest {
    @Test
    void manyShardsAreToldToBuildTogether() {
        Finding finding = examine(48, false).orElseThrow();

        assertThat(finding.what()).contains("56", "TB", "takes 37m", "own work takes 10m");
        assertThat(finding.fix()).contains("built together, that would be 12m");
    }

    @Test
    void thoseThatShareAlreadyNeedHigherLimits() {
        assertThat(examine(96, true).orElseThrow().fix()).contains("raise those limits");
    }

    @Test
    void aStoreThatKeepsUpIsNotMentioned() {
        assertThat(examine(12, false)).isEmpty();
        assertThat(examine(36, true)).isEmpty();
    }

    @Test
    void norIsOneThatSlowMembersWouldNotStrain() {
        assertThat(examine(48, false, Optional.of(Duration.ofHours(2)))).isEmpty();
    }

    private static Optional<Finding> examine(int shards, boolean share) {
        return examine(shards, share, Optional.empty());
    }

    private static Optional<Finding> examine(int shards, boolean share, Optional<Duration> measuredWork) {
        List<Seen> members = IntStream.range(0, 3 * shards)
                .mapToObj(i -> new Seen("db" + i, "s" + i / 3, null, null, 480_000_000_000L, 0, Duration.ZERO))
                .toList();
        Abilities abilities = new Abilities(
                List.of(),
                null,
                null,
                null,
                List.of(),
                0,
                new FileAccess(null, 0, share ? "localhost:1" : null, false, null),
                null);
        return StoreCapacity.examine(
                members,
                members.stream()
                        .map(member -> new AgentInfo(member.host(), null, "SECONDARY", Duration.ZERO, "1.0", abilities))
                        .toList(),
                new Machines(List.of(), List.of()),
                measuredWork);
    }
}
