package cutline.cli;

import cutline.archive.Archive;
import cutline.control.Control;
import cutline.job.Measuring;
import cutline.restore.Restores;
import cutline.restore.plan.DesiredState;
import cutline.restore.plan.Request;
import cutline.restore.preview.Preview;
import cutline.store.StoreAddress;
import java.util.Objects;
import java.util.concurrent.Future;

/** Has the members' hardware measured for a restore. A plan that a person will read waits for that, and nothing else does. */
record MeasuredPlans(Restores restores) {
    Preview preview(Request request, DesiredState desired) {
        Preview preview = restores.preview(request, desired);
        StoreAddress store = Objects.requireNonNullElseGet(
                request.from(), () -> control().requireSettings().store());
        return request.ids().isEmpty() && measuring().measureIfWorthIt(store, preview.largestShardBytes())
                ? restores.preview(request, desired)
                : preview;
    }

    /** Returns at once. What fails here is met again by the restore's own checks. */
    void beginBeside(Request request) {
        if (request.scope().wholeButForExceptions()) {
            Archive source = restores.source(request.from());
            Future<?> _ = source.store().ahead(() -> {
                measuring().beginBeforeRestore(request.from(), source.contents().largestGroupBytes());
                return request;
            });
        }
    }

    private Measuring measuring() {
        return new Measuring(control(), restores.clock());
    }

    private Control control() {
        return restores.cluster().control();
    }
}
