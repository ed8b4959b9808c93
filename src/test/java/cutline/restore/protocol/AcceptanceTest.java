package cutline.restore.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.control.Control;
import cutline.control.ManualClock;
import cutline.control.MemoryTable;
import cutline.control.Operation;
import cutline.control.Rows;
import cutline.control.Silence;
import cutline.past.Name;
import cutline.restore.Restores;
import cutline.restore.plan.Placement;
import cutline.restore.plan.Request;
import cutline.restore.plan.Scope;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;

class AcceptanceTest {
    private static final Request REWIND = new Request(
            ClusterTime.MIN, null, Scope.EVERYTHING, Request.Method.REWIND, List.of(), false, false, true, List.of());

    private final ManualClock clock = new ManualClock();
    private final Control control = new Control(new MemoryTable(clock), new Silence());

    /** The agent is paused just after it has read the time, until the rewind has gone round again and failed. */
    @Test
    void workersAreNotShutOutAsOfATimeAtWhichTheRewindStillRan() {
        Operation rewind = Restores.operation(REWIND, "operator", clock.now());
        control.operations().start(rewind);
        State changing = State.begin(rewind.id(), REWIND, Placement.NONE, null)
                .changing(new State.Frozen(1, 0, ClusterTime.MIN, false));
        State.rows(control).put(Rows.ONLY, changing);
        new Rows<>(control.table(), "restore/acceptance", Acceptance.Asked.class)
                .put(Rows.ONLY, new Acceptance.Asked("operator", rewind.id(), false));
        List<String> calls = new ArrayList<>();
        Target target = Reflection.newProxy(Target.class, (_, method, _) -> {
            calls.add(method.getName());
            State.rows(control).put(Rows.ONLY, changing.failed("an error", null));
            control.operations().release(rewind.id());
            return method.getName().equals("now") ? ClusterTime.MIN : null;
        });

        new Acceptance(target, new TargetArchive(control, Optional.empty(), clock)).carryOut();

        assertThat(calls).doesNotContain("shutOutWorkers");
    }

    @Test
    void nothingIsAcceptedWhileAShardHasYetToFollowARename() {
        Operation failed = Restores.operation(REWIND, "operator", clock.now());
        control.operations().start(failed);
        State mixed = State.begin(failed.id(), REWIND, Placement.NONE, null)
                .changing(new State.Frozen(1, 0, ClusterTime.MIN, false))
                .failed("a refusal", null);
        State.rows(control).put(Rows.ONLY, mixed);
        control.operations().release(failed.id());
        new Rows<>(control.table(), "restore/acceptance", Acceptance.Asked.class)
                .put(Rows.ONLY, new Acceptance.Asked("operator", failed.id(), false));
        Target target = Reflection.newProxy(Target.class, (_, method, _) -> switch (method.getName()) {
            case "now" -> ClusterTime.MIN;
            case "parallelism" -> 1;
            case "collections" -> Map.of();
            case "finishRenames" -> Set.of(new Name("shop", Name.stagingPrefix(failed.id()) + "0"));
            default -> null;
        });
        Acceptance acceptance = new Acceptance(target, new TargetArchive(control, Optional.empty(), clock));

        assertThatThrownBy(acceptance::carryOut).isInstanceOf(Failure.class).hasMessageContaining("not followed");

        assertThat(State.rows(control).value(Rows.ONLY).map(State::dirty)).isPresent();
    }
}
