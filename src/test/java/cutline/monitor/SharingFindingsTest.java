package cutline.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.archive.Group;
import cutline.control.AgentInfo;
import cutline.control.AgentInfo.Abilities;
import cutline.control.AgentInfo.FileAccess;
import cutline.control.Machines;
import cutline.control.Measurement;
import cutline.control.Measurement.Unreached;
import cutline.hardware.Hardware;
import cutline.hardware.PeerRates;
import cutline.monitor.Finding.Level;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class SharingFindingsTest {
    private static final Group GROUP = new Group("1", "rs1", "shard1", Group.Role.SHARD);
    private static final List<String> HOSTS = List.of("a", "b", "c");
    private static final Hardware MACHINE = new Hardware(8, 1.0, null, null, new PeerRates(1_000_000_000L, 0));

    @Test
    void openPortsAreGood() {
        assertThat(findings(List.of(), List.of())).singleElement().satisfies(finding -> {
            assertThat(finding.level()).isEqualTo(Level.GOOD);
            assertThat(finding.what()).contains("1.0 GB/s");
        });
    }

    @Test
    void aFirewallIsNamedWithWhatItCosts() {
        assertThat(findings(HOSTS, List.of())).singleElement().satisfies(finding -> {
            assertThat(finding.level()).isEqualTo(Level.WARNING);
            assertThat(finding.what())
                    .contains("a:64018 (no answer)", "c:64018", "2.0 times as long", "3 times as much");
        });
    }

    @Test
    void oneClosedPortCostsLess() {
        assertThat(findings(List.of("b"), List.of()).getFirst().what())
                .contains("b:64018", "1.3 times as long", "2 times as much")
                .doesNotContain("a:64018");
    }

    @Test
    void thePortOfAMemberThatHasSinceBeenToldToBuildAloneDoesNotCount() {
        assertThat(findings(List.of("b"), List.of("b")))
                .allMatch(finding -> finding.level() == Level.GOOD)
                .anyMatch(finding -> finding.what().startsWith("Building alone: b,"));
    }

    private static List<Finding> findings(List<String> closed, List<String> alone) {
        List<AgentInfo> agents = HOSTS.stream()
                .map(host -> {
                    FileAccess files = new FileAccess(null, 0, alone.contains(host) ? null : host + ":64018", false, 8);
                    Abilities abilities = new Abilities(List.of(), null, null, null, List.of(), 0, files, HOSTS);
                    return new AgentInfo(host, GROUP, "SECONDARY", Duration.ZERO, "1", abilities);
                })
                .toList();
        List<Measurement> measured = HOSTS.stream()
                .map(host -> new Measurement(
                        host,
                        "r",
                        MACHINE,
                        null,
                        closed.stream()
                                .filter(other -> !other.equals(host))
                                .map(other -> new Unreached(other, other + ":64018", "no answer"))
                                .toList()))
                .toList();
        return new SharingFindings(new Machines(agents, measured), agents).findings();
    }
}
