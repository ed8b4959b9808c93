package cutline.job;

import cutline.control.ControlSnapshot;
import cutline.store.ForwardingStore;
import cutline.store.ObjectStore;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** For work that can wait: it leaves what a throttling store serves to a running restore, and to the log. */
public final class YieldingStore extends ForwardingStore {
    private static final Duration LOOK_EVERY = Duration.ofSeconds(1);

    private final BooleanSupplier restoring;
    private final Consumer<Duration> pause;

    public YieldingStore(ObjectStore store, BooleanSupplier restoring, Consumer<Duration> pause) {
        super(store);
        this.restoring = restoring;
        this.pause = pause;
    }

    public static boolean isNeededByRestore(ObjectStore store, ControlSnapshot controlSnapshot) {
        return controlSnapshot.isRestoring() && store.isThrottling();
    }

    @Override
    protected <T> T forward(Verb verb, String key, Supplier<T> call) {
        while (store.isThrottling() && restoring.getAsBoolean()) {
            pause.accept(LOOK_EVERY);
        }
        return call.get();
    }
}
