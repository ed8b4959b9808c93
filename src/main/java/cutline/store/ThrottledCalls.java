package cutline.store;

import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** Lets some work learn that its calls to a store are being throttled, so that it can give way, and is not taken to hang. */
public final class ThrottledCalls {
    private static final InheritableThreadLocal<@Nullable Runnable> LISTENER = new InheritableThreadLocal<>();

    private ThrottledCalls() {}

    /** {@code listener} runs at each refusal of a call by this thread, or by one that it starts. */
    public static void listen(Runnable listener) {
        LISTENER.set(listener);
    }

    /** Runs {@code calls}, and says whether the store throttled any of them. */
    public static boolean areAmong(Runnable calls) {
        AtomicBoolean met = new AtomicBoolean();
        Runnable outer = LISTENER.get();
        LISTENER.set(() -> {
            met.set(true);
            if (outer != null) {
                outer.run();
            }
        });
        try {
            calls.run();
        } finally {
            LISTENER.set(outer);
        }
        return met.get();
    }

    static void report() {
        listener().ifPresent(Runnable::run);
    }

    static Optional<Runnable> listener() {
        return Optional.ofNullable(LISTENER.get());
    }
}
