package cutline.cli;

import com.google.common.base.Suppliers;
import com.mongodb.MongoException;
import cutline.base.Clock;
import cutline.control.Control;
import cutline.control.Rows;
import cutline.job.YieldingStore;
import cutline.restore.plan.Request;
import cutline.restore.protocol.State;
import cutline.store.ObjectStore;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** A command leaves what a throttling store serves to a running rewind, which reads it with writes blocked. */
final class RewindFirst {
    private static final Duration ASK_EVERY = Duration.ofSeconds(1);

    private final Control control;

    /** A store must stay readable without its cluster, and each further question would wait for a timeout. */
    private volatile boolean clusterFailed;

    private RewindFirst(Control control) {
        this.control = control;
    }

    static ObjectStore on(ObjectStore store, Control control, Clock clock, Consumer<String> note) {
        Supplier<Boolean> rewinding = Suppliers.memoizeWithExpiration(new RewindFirst(control)::isRewinding, ASK_EVERY);
        AtomicBoolean noted = new AtomicBoolean();
        return new YieldingStore(store, rewinding::get, pause -> {
            if (!noted.getAndSet(true)) {
                note.accept("The store is throttling, so this command gives way to the running rewind.");
            }
            clock.sleep(pause);
        });
    }

    private boolean isRewinding() {
        try {
            return !clusterFailed
                    && State.rows(control)
                            .value(Rows.ONLY)
                            .filter(state -> state.request().method() == Request.Method.REWIND)
                            .filter(state -> !state.phase().isDecided())
                            .isPresent();
        } catch (MongoException unknown) {
            clusterFailed = true;
            return false;
        }
    }
}
