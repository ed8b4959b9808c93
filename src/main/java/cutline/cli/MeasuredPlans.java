package cutline.cli;

import com.mongodb.MongoException;
import cutline.archive.Archive;
import cutline.base.Failure;
import cutline.base.Parallel;
import cutline.control.Control;
import cutline.job.Measuring;
import cutline.restore.Restores;
import cutline.restore.plan.DesiredState;
import cutline.restore.plan.Request;
import cutline.restore.preview.Preview;
import cutline.store.StoreAddress;
import cutline.store.StoreUnavailable;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Has the members' hardware measured for a restore. A plan that a person will read waits for that, and an order only for its first second. */
record MeasuredPlans(Restores restores) {
    private static final Logger LOG = LoggerFactory.getLogger(MeasuredPlans.class);

    Preview preview(Request request, DesiredState desired) {
        Preview preview = restores.preview(request, desired);
        StoreAddress store = Objects.requireNonNullElseGet(
                request.from(), () -> control().requireSettings().store());
        return request.ids().isEmpty() && measuring().measureIfWorthIt(store, preview.largestShardBytes())
                ? restores.preview(request, desired)
                : preview;
    }

    /** Returns at once. What fails here is met again by the restore's own checks. */
    Future<?> beginBeside(Request request) {
        if (!request.scope().wholeButForExceptions()) {
            return CompletableFuture.completedFuture(request);
        }
        Archive source = restores.source(request.from());
        return source.store().ahead(() -> {
            if (measuring().beginBeforeRestore(request.from(), source.contents().largestGroupBytes())) {
                restores.clock().sleep(Measuring.HEAD_START);
            }
            return request;
        });
    }

    /** For an order that would otherwise reach the agents before the request to measure, which they would then pass over. */
    static void letBegin(Future<?> measuring) {
        try {
            Parallel.await(measuring);
        } catch (Failure | StoreUnavailable | MongoException e) {
            LOG.debug("could not have the machines measured", e);
        }
    }

    private Measuring measuring() {
        return new Measuring(control(), restores.clock());
    }

    private Control control() {
        return restores.cluster().control();
    }
}
