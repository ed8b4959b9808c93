package cutline.store;

import org.jspecify.annotations.Nullable;

/** Lets some work learn that its calls to a store are being throttled, so that it is not taken to hang. */
public final class ThrottledCalls {
    private static final InheritableThreadLocal<@Nullable Runnable> LISTENER = new InheritableThreadLocal<>();

    private ThrottledCalls() {}

    /** {@code listener} runs at each refusal of a call by this thread, or by one that it starts. */
    public static void listen(Runnable listener) {
        LISTENER.set(listener);
    }

    static void report() {
        Runnable listener = LISTENER.get();
        if (listener != null) {
            listener.run();
        }
    }
}
