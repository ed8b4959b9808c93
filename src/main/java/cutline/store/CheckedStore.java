package cutline.store;

import java.util.function.Supplier;

/** A store that answers no call until a check has passed once. So opening it still sends no request. */
public final class CheckedStore extends ForwardingStore {
    private final Runnable check;
    private volatile boolean passed;

    /** {@code check} throws to forbid the call, and then runs again before the next. */
    public CheckedStore(ObjectStore store, Runnable check) {
        super(store);
        this.check = check;
    }

    @Override
    protected <T> T forward(Verb verb, String key, Supplier<T> call) {
        if (!passed) {
            check.run();
            passed = true;
        }
        return call.get();
    }
}
