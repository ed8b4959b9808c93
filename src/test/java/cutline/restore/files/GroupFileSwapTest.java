package cutline.restore.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import cutline.archive.Group;
import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.control.Control;
import cutline.control.ManualClock;
import cutline.control.MemoryTable;
import cutline.control.Silence;
import cutline.job.HeldLease;
import cutline.job.Job;
import cutline.restore.files.MemberReport.Stage;
import cutline.restore.files.StagedGroup.DataMember;
import cutline.restore.files.StagedGroup.Membership;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** Which members a holder lets stop, and in what order. */
class GroupFileSwapTest {
    private static final Group GROUP = new Group("s", "one", "one", Group.Role.SHARD);
    private static final List<String> HOSTS = List.of("primary", "quick", "slow");

    private final ManualClock clock = new ManualClock();
    private final Control control = new Control(new MemoryTable(clock), new Silence());
    private final FilesRows rows = new FilesRows(control, "r1", GROUP);
    private final List<String> stopped = new ArrayList<>();
    private boolean isStoreAway;

    @Test
    void noSecondMemberStopsWhileTheFirstIsAwayWithItsAgent() {
        assertThatThrownBy(() -> adopt(host -> stopped.contains(host) ? Stage.RESTARTING : Stage.READY))
                .hasMessageContaining("was stopped and has not come back");

        assertThat(stopped).containsExactly("quick");
    }

    @Test
    void thePrimaryWaitsForASlowSecondary() {
        adopt(host -> stopped.contains(host)
                ? Stage.VERIFIED
                : host.equals("slow") && clock.uptime().toSeconds() < 40 ? Stage.BUILDING : Stage.READY);

        assertThat(stopped).containsExactly("quick", "slow", "primary");
    }

    @Test
    void aStoreThatStaysAwayFailsTheRestoreLateAndLeadsToNoLoad() {
        isStoreAway = true;

        assertThatThrownBy(() -> adopt(_ -> Stage.BUILDING))
                .isExactlyInstanceOf(Failure.class)
                .hasMessageContaining("ExpiredToken");

        assertThat(clock.uptime()).isCloseTo(Job.LONGEST_STORE_OUTAGE, Duration.ofSeconds(5));
    }

    private void adopt(Function<String, Stage> stages) {
        rows.swapPlan().fix(() -> new FileSwapPlan("r1", "", ClusterTime.MIN, List.of()));
        StagedGroup group = Reflection.newProxy(StagedGroup.class, (_, method, _) -> switch (method.getName()) {
            case "membership" ->
                new Membership(HOSTS.stream().map(host -> step(host, stages)).toList(), 2);
            case "arm" -> StagedGroup.Arming.ARMED;
            default -> null;
        });
        HeldLease lease = new HeldLease(
                control,
                clock,
                control.leases().claim("r1", GROUP, "host", "run").orElseThrow());
        new GroupFileSwap("r1", rows, group, lease, clock).adopt(false);
    }

    private DataMember step(String host, Function<String, Stage> stages) {
        RestartPermit permit = rows.restarts();
        if (stages.apply(host) == Stage.READY && permit.mayStop().contains(host)) {
            stopped.add(host);
        }
        Stage stage = stages.apply(host);
        rows.report(new MemberReport(
                host,
                stage,
                0,
                0,
                0,
                stage == Stage.VERIFIED ? permit.round() : 0,
                isStoreAway ? MemberReport.WAITING_FOR_STORE + "ExpiredToken" : "",
                isStoreAway ? new MemberReport.Delay(Duration.ZERO, Job.LONGEST_STORE_OUTAGE) : null));
        boolean present = stage != Stage.RESTARTING;
        return new DataMember(host, true, false, host.equals("primary"), present, present, Duration.ZERO);
    }
}
