package cutline.restore.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import cutline.archive.Archive;
import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.compaction.ModelGroup;
import cutline.control.Control;
import cutline.control.ManualClock;
import cutline.control.MemoryTable;
import cutline.control.Silence;
import cutline.job.HeldLease;
import cutline.store.MemoryStore;
import java.time.Duration;
import java.util.Random;
import org.junit.jupiter.api.Test;

class LoggedFillsTest {
    private final ManualClock clock = new ManualClock();
    private final Control control = new Control(new MemoryTable(clock), new Silence());
    private final Archive archive = new Archive(new MemoryStore());
    private final ModelGroup group = new ModelGroup(archive, ModelGroup.PLAIN, new Random(1), 5);
    private final ClusterTime tripwireAt = group.now();
    private final LoggedFills fills = new LoggedFills(
            archive,
            new HeldLease(
                    control,
                    clock,
                    control.leases()
                            .claim("r1", ModelGroup.PLAIN, "host", "run")
                            .orElseThrow()),
            clock);

    @Test
    void aLoggedFillNeedsNoLaterSlice() {
        group.done("first", group.copy("first", 1));
        group.arm("r1", group.snapshot(), null, true);
        Duration began = clock.uptime();

        fills.await(tripwireAt, group.now().next());

        assertThat(clock.since(began)).isZero();
    }

    @Test
    void aLogThatPassedTheArmWithOnlyAnotherRestoresFillFails() {
        group.done("first", group.copy("first", 1));
        group.arm("another", group.snapshot(), null, true);

        assertThatThrownBy(() -> fills.await(tripwireAt, group.now()))
                .isInstanceOf(Failure.class)
                .hasMessageContaining("does not say where the restored documents came from");
    }

    @Test
    void aGroupWithNoImageNeedsNoFill() {
        group.arm("r1", group.snapshot(), null, false);
        Duration began = clock.uptime();

        fills.await(tripwireAt, group.now());

        assertThat(clock.since(began)).isZero();
    }

    @Test
    void aLogThatStandsStillIsNotAwaitedForEver() {
        assertThatThrownBy(() -> fills.await(tripwireAt, tripwireAt.next()))
                .isInstanceOf(Failure.class)
                .hasMessageContaining("has not reached the present");
    }
}
