package cutline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.base.ClusterTime;
import cutline.control.Control;
import cutline.control.ManualClock;
import cutline.control.MemoryTable;
import cutline.control.Rows;
import cutline.control.Silence;
import cutline.job.ThrottledRestore;
import cutline.restore.plan.Placement;
import cutline.restore.plan.Request;
import cutline.restore.plan.Scope;
import cutline.restore.protocol.State;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RewindFirstTest {
    private final ManualClock clock = new ManualClock();
    private final Control control = new Control(new MemoryTable(clock), new Silence());
    private final ThrottledRestore throttled = new ThrottledRestore(clock);
    private final List<String> notes = new ArrayList<>();

    @Test
    void aThrottledCommandWaitsBesideARewindAndSaysSoOnce() {
        throttled.callRefused(8);

        assertThat(waitBeside(Request.Method.REWIND)).isBetween(Duration.ofSeconds(20), Duration.ofSeconds(40));
        assertThat(notes).singleElement().asString().contains("gives way");
    }

    @Test
    void butNotBesideALoadWhichCanTakeHours() {
        throttled.callRefused(8);

        assertThat(waitBeside(Request.Method.LOAD)).isZero();
    }

    @Test
    void norOnAStoreThatServesIt() {
        assertThat(waitBeside(Request.Method.REWIND)).isZero();
        assertThat(notes).isEmpty();
    }

    private Duration waitBeside(Request.Method method) {
        Request request =
                new Request(ClusterTime.MIN, null, Scope.EVERYTHING, method, List.of(), false, false, true, List.of());
        State.rows(control).put(Rows.ONLY, State.begin("r", request, Placement.NONE, null));
        Duration began = clock.uptime();
        RewindFirst.on(throttled.store(), control, clock, notes::add).list("");
        return clock.since(began);
    }
}
