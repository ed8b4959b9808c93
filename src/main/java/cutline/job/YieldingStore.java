package cutline.job;

import cutline.control.ControlSnapshot;
import cutline.store.ForwardingStore;
import cutline.store.ObjectStore;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** For work that can wait: it leaves what a throttling store serves to a running restore, and to the log. */
public final class YieldingStore extends ForwardingStore {
    private static final Duration LOOK_EVERY = Duration.ofSeconds(1);

    private final Supplier<ControlSnapshot> controlSnapshot;
    private final Consumer<Duration> pause;

    public YieldingStore(ObjectStore store, Supplier<ControlSnapshot> controlSnapshot, Consumer<Duration> pause) {
        super(store);
        this.controlSnapshot = controlSnapshot;
        this.pause = pause;
    }

    public static boolean isNeededByRestore(ObjectStore store, ControlSnapshot controlSnapshot) {
        return controlSnapshot.isRestoring() && store.isThrottling();
    }

    @Override
    protected <T> T forward(Verb verb, String key, Supplier<T> call) {
        while (isNeededByRestore(store, controlSnapshot.get())) {
            pause.accept(LOOK_EVERY);
        }
        return call.get();
    }
}
