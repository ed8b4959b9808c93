package cutline.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.archive.BadHistory;
import cutline.archive.Group;
import cutline.archive.Withdrawal;
import cutline.base.ClusterTime;
import cutline.control.Lease;
import cutline.control.Progress;
import java.util.List;
import org.junit.jupiter.api.Test;

class AwaitedImportTest {
    private static final ClusterTime RESTORED = ClusterTime.of(1_800_000_000, 1);
    private static final ClusterTime NOW = ClusterTime.of(RESTORED.seconds() + 120, 1);
    private static final List<Withdrawal> WITHHELD = List.of(withheld("a"), withheld("b"));

    @Test
    void theSlowestGroupSetsTheTimeLeft() {
        AwaitedImport awaited = AwaitedImport.of(WITHHELD, List.of(lease("a", 90), lease("b", 25)), NOW)
                .orElseThrow();

        assertThat(awaited.finding().toString()).contains("They wait for 2 groups, at 25% with about 6m left.");
    }

    @Test
    void noTimeIsGivenWhileAGroupHasNotBegun() {
        assertThat(AwaitedImport.of(WITHHELD, List.of(lease("a", 90)), NOW)
                        .orElseThrow()
                        .left())
                .isNull();
    }

    private static Withdrawal withheld(String group) {
        BadHistory cause = new BadHistory(group, BadHistory.Kind.DAMAGED, RESTORED, RESTORED);
        return new Withdrawal(RESTORED, ClusterTime.MAX, null, "not copied", RESTORED.instant(), cause);
    }

    private static Lease lease(String group, int percent) {
        return new Lease(
                        Lease.COMPACTION,
                        new Group(group, group, group, Group.Role.REPLICA_SET),
                        Lease.State.HELD,
                        null,
                        null,
                        0,
                        Progress.NONE,
                        null,
                        null)
                .with(new Progress(percent, 100, 0, ""));
    }
}
