package cutline.restore.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import cutline.archive.Group;
import cutline.base.ClusterTime;
import cutline.base.Fenced;
import cutline.control.Control;
import cutline.control.Leases;
import cutline.control.ManualClock;
import cutline.control.MemoryTable;
import cutline.control.Silence;
import cutline.job.HeldLease;
import cutline.restore.fence.Tripwire;
import cutline.restore.protocol.TaskRun;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import org.bson.BsonDocument;
import org.junit.jupiter.api.Test;

class GroupFilesTest {
    private static final Group GROUP = new Group("s", "one", "one", Group.Role.SHARD);
    private static final FileSwapPlan PLAN = new FileSwapPlan(
            "r1",
            "digest",
            ClusterTime.MIN,
            List.of(new FileSwapPlan.Destination(
                    "", Tripwire.name("r1"), new UUID(0, 0), new BsonDocument(), List.of())));

    private final ManualClock clock = new ManualClock();
    private final Control control = new Control(new MemoryTable(clock), new Silence());
    private final FilesRows rows = new FilesRows(control, "r1", GROUP);
    private final List<String> taken = new ArrayList<>();
    /** What happens the next time that a step is taken. */
    private final Map<String, Runnable> during = new HashMap<>();

    @Test
    void aSuccessorRepeatsOnlyTheStateThatWasCutShort() {
        takeOver().runUntil(GroupState.QUEUED);
        assertThat(taken).endsWith("awaitBuilt");
        during.put("adopt", this::takeOver);
        assertThatThrownBy(() -> takeOver().runUntil(GroupState.READY)).isInstanceOf(Fenced.class);
        taken.clear();

        assertThat(takeOver().runUntil(GroupState.READY).armed()).isTrue();

        assertThat(taken).containsExactly("adopt", "finish");
    }

    @Test
    void aGroupThatGivesUpDropsItsTripwireBeforeItEmptiesStaging() {
        rows.swapPlan().fix(() -> PLAN);
        during.put("adopt", GroupFilesTest::refuse);

        assertThat(takeOver().runUntil(GroupState.READY).armed()).isFalse();

        assertThat(taken).endsWith("adopt", "dropTripwire", "emptyStaging", "finish");
    }

    @Test
    void oneThatGivesUpEarlyLeavesNoRoomForALatePlan() {
        during.put("awaitBuilt", GroupFilesTest::refuse);

        takeOver().runUntil(GroupState.READY);

        assertThat(taken).endsWith("awaitBuilt", "finish");
        assertThat(rows.swapPlan().fix(() -> PLAN).collections()).isEmpty();
    }

    @Test
    void aReplacedHolderGivesUpNothing() {
        rows.swapPlan().fix(() -> PLAN);
        during.put("adopt", () -> {
            takeOver();
            refuse();
        });

        assertThatThrownBy(() -> takeOver().runUntil(GroupState.READY)).isInstanceOf(Fenced.class);

        assertThat(taken).endsWith("adopt");
    }

    private static void refuse() {
        throw new FilesNotTaken("no majority");
    }

    private GroupFiles takeOver() {
        clock.sleep(Leases.TERM.multipliedBy(2));
        HeldLease lease = new HeldLease(
                control,
                clock,
                control.leases().claim("r1", GROUP, "host", "run").orElseThrow());
        GroupSteps steps = Reflection.newProxy(GroupSteps.class, (_, method, _) -> {
            taken.add(method.getName());
            Optional.ofNullable(during.remove(method.getName())).ifPresent(Runnable::run);
            return switch (method.getName()) {
                case "hasBuilds" -> true;
                case "awaitBuilt" -> List.of();
                case "adopt" -> ClusterTime.MIN;
                case "finish" -> new GroupSteps.Filled(ClusterTime.MIN, 0);
                default -> null;
            };
        });
        return new GroupFiles(rows, steps, new TaskRun(lease, "fill"));
    }
}
