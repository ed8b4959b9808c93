package cutline.job;

import cutline.store.ForwardingStore;
import cutline.store.ObjectStore;
import java.util.function.Supplier;

/** Counts each answer of the store as the holder's progress, for work that is a long series of requests. */
public final class ReportingStore extends ForwardingStore {
    private final HeldLease heldLease;

    public ReportingStore(ObjectStore store, HeldLease heldLease) {
        super(store);
        this.heldLease = heldLease;
    }

    @Override
    protected <T> T forward(Verb verb, String key, Supplier<T> call) {
        T answer = call.get();
        heldLease.progressed();
        return answer;
    }
}
