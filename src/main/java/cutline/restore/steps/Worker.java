package cutline.restore.steps;

import cutline.base.Clock;
import cutline.base.Failure;
import cutline.base.Refused;
import cutline.control.Control;
import cutline.control.Rows;
import cutline.job.Hold;
import cutline.job.Patience;
import java.util.Optional;
import java.util.function.Function;

/** A shard's holder: it does the tasks that the leader gives out, in order, until the outcome is decided. */
public final class Worker {
    private Worker() {}

    /** Leaves {@code failure} for the leader to act on. */
    public static void fail(Hold hold, Failure failure) {
        Report.update(hold, report -> report.failing(String.valueOf(failure.getMessage()), failure instanceof Refused));
    }

    public static void run(Control control, Hold hold, Clock clock, Function<State, Route> routes) {
        hold.activate();
        String operation = hold.lease().job();
        Route route = null;
        int served = 0;
        Patience patience = new Patience(hold, clock);
        while (true) {
            Optional<State> state = State.rows(control)
                    .value(Rows.ONLY)
                    .filter(latest -> latest.operation().equals(operation));
            if (state.isEmpty()) {
                Leadership.requireRunning(control, operation);
            } else if (state.get().phase().isDecided()) {
                return;
            } else if (route == null) {
                route = routes.apply(state.get());
                continue;
            } else if (served < state.get().tasks().size()) {
                new Shift(hold, state.get().tasks().get(served++)).serve(route);
                patience = new Patience(hold, clock);
                continue;
            }
            patience.pause(""); // Status shows what the leader is doing instead.
        }
    }
}
