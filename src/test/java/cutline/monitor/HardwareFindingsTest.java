package cutline.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.archive.Group;
import cutline.control.AgentInfo;
import cutline.control.Machines;
import cutline.control.Measurement;
import cutline.hardware.DiskRates;
import cutline.hardware.Hardware;
import cutline.monitor.Finding.Level;
import cutline.monitor.MemberExam.Seen;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class HardwareFindingsTest {
    private static final Group GROUP = new Group("1", "rs1", "shard1", Group.Role.SHARD);
    private static final Hardware SLOW_VOLUME = new Hardware(16, 1.0, new DiskRates(125_000_000, 62_500_000), null);
    private static final long FULL_SIZE = 480_000_000_000L;

    @Test
    void aSlowVolumeIsNamedAndWarnedOfOnceItCostsMinutes() {
        List<Finding> full = findings(SLOW_VOLUME, FULL_SIZE);

        assertThat(full).map(Finding::level).containsExactly(Level.GOOD, Level.WARNING);
        assertThat(full.getLast().what()).contains("1h8m", "shard1", "a disk of 125.0 MB/s");
        assertThat(findings(SLOW_VOLUME, 1_000_000_000))
                .singleElement()
                .satisfies(finding -> assertThat(finding.what()).contains("bound by a disk of 125.0 MB/s"));
    }

    @Test
    void theProcessorsAreTheUsualBound() {
        assertThat(findings(new Hardware(16, 1.0, new DiskRates(4_000_000_000L, 2_000_000_000), null), FULL_SIZE))
                .singleElement()
                .satisfies(finding -> assertThat(finding.what()).contains("bound by 16 processor cores"));
    }

    @Test
    void nothingIsClaimedOfWhatWasNotMeasured() {
        assertThat(findings(Hardware.unmeasured(16), FULL_SIZE)).isEmpty();
    }

    private static List<Finding> findings(Hardware hardware, long dataBytes) {
        List<AgentInfo> agents = Stream.of("a:1", "b:1", "c:1")
                .map(host -> new AgentInfo(host, GROUP, "SECONDARY", Duration.ZERO, "1", null))
                .toList();
        Machines machines = new Machines(
                agents,
                agents.stream()
                        .map(agent -> new Measurement(agent.host(), "r", hardware, null))
                        .toList());
        Seen member = new Seen("a:1", GROUP.name(), null, null, dataBytes, 0, Duration.ZERO);
        return new HardwareFindings(machines, agents, List.of(member)).findings();
    }
}
