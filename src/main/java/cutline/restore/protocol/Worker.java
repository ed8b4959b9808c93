package cutline.restore.protocol;

import cutline.base.Failure;
import cutline.base.Refused;
import cutline.control.Control;
import cutline.control.Rows;
import cutline.job.HeldLease;
import cutline.work.Work;
import cutline.work.WorkKind;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;

/** A shard's holder: it does the tasks that the leader gives out, in order, until the outcome is decided. */
public final class Worker {
    private Worker() {}

    /** Leaves {@code failure} for the leader to act on. */
    public static void fail(HeldLease heldLease, Failure failure) {
        Report.update(
                heldLease, report -> report.failing(String.valueOf(failure.getMessage()), Refused.kindOf(failure)));
    }

    /** {@code pauses} gives the pause for each wait. It ends when the leader has rung, if not sooner. */
    public static void run(
            Control control, HeldLease heldLease, Supplier<Runnable> pauses, Function<State, Route> routes) {
        heldLease.activate();
        String operation = heldLease.lease().job();
        Route route = null;
        int served = 0;
        Runnable pause = pauses.get();
        while (true) {
            Optional<State> state = State.rows(control)
                    .value(Rows.ONLY)
                    .filter(latest -> latest.operation().equals(operation));
            if (state.isEmpty()) {
                Leadership.requireRunning(control, operation);
            } else if (state.get().phase().isDecided()) {
                return;
            } else if (route == null) {
                Work.enter(WorkKind.PREPARING);
                route = routes.apply(state.get());
                continue;
            } else if (served < state.get().tasks().size()) {
                new TaskRun(heldLease, state.get().tasks().get(served++)).serve(route);
                pause = pauses.get();
                continue;
            } else {
                heldLease.advanced(); // With nothing left to do, a holder that dies has held nothing up.
            }
            heldLease.note(""); // Status shows what the leader is doing instead.
            Work.enter(WorkKind.WAITING);
            pause.run();
        }
    }
}
