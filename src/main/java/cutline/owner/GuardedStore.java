package cutline.owner;

import cutline.store.ForwardingStore;
import cutline.store.ObjectStore;
import java.util.function.Supplier;

/** An agent's only way to a store. */
public final class GuardedStore extends ForwardingStore {
    private final Runnable guard;

    /** {@code guard} runs before each change, and throws to forbid it. */
    public GuardedStore(ObjectStore store, Runnable guard) {
        super(store);
        this.guard = guard;
    }

    @Override
    protected <T> T forward(Verb verb, String key, Supplier<T> call) {
        if (verb == Verb.WRITE) {
            guard.run();
        }
        return call.get();
    }
}
