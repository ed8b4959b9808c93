package cutline.restore.protocol;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import cutline.base.ClusterTime;
import cutline.restore.plan.Placement;
import cutline.restore.plan.Request;
import cutline.restore.plan.Request.Method;
import cutline.restore.plan.Scope;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Which restores may repair what a failed one has left. */
class StateTest {
    private static final int MORNING = 100;
    private static final int NOON = 200;

    @Test
    void afterAFailedSwitchOnlyALoadMayGoToAnotherTime() {
        Dirty left = failIn(Phase.SWITCHING, MORNING, null).dirty();

        assertThatThrownBy(() -> left.requireRepairedBy(request(NOON, Method.REWIND)))
                .hasMessageContaining("--method load");
        assertThatCode(() -> left.requireRepairedBy(request(NOON, Method.LOAD))).doesNotThrowAnyException();
        assertThatCode(() -> left.requireRepairedBy(request(MORNING, Method.REWIND)))
                .doesNotThrowAnyException();
    }

    @Test
    void thatOutlastsAnotherFailure() {
        Dirty left = failIn(Phase.CHANGING, NOON, failIn(Phase.SWITCHING, MORNING, null))
                .dirty();

        assertThatThrownBy(() -> left.requireRepairedBy(request(NOON, Method.REWIND)))
                .hasMessageContaining("--method load");
    }

    @Test
    void beforeTheSwitchNothingWasDropped() {
        Dirty left = failIn(Phase.CHANGING, MORNING, null).dirty();

        assertThatCode(() -> left.requireRepairedBy(request(NOON, Method.REWIND)))
                .doesNotThrowAnyException();
    }

    private static State failIn(Phase phase, int second, State previous) {
        return State.begin("restore" + second, request(second, Method.LOAD), Placement.NONE, previous)
                .changing(new State.Frozen(1, 0, ClusterTime.MIN, false))
                .in(phase)
                .failed("an error", null);
    }

    private static Request request(int second, Method method) {
        return new Request(
                ClusterTime.of(second, 0), null, Scope.EVERYTHING, method, List.of(), false, false, true, List.of());
    }
}
