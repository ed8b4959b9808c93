package cutline.archive;

import cutline.store.ForwardingStore;
import cutline.store.ObjectStore;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * A store as a reader with a cluster sees it. A copy, a store that was left, or a bucket that was put back lacks the cluster's later
 * withdrawals and erasures. They travel with the store, so that every view that is taken of it heeds them. None is written to it.
 */
public class HeedingStore extends ForwardingStore {
    private final Supplier<List<Withdrawal>> withdrawals;
    private final Supplier<List<Erasure>> erasures;

    public HeedingStore(ObjectStore store, Supplier<List<Withdrawal>> withdrawals, Supplier<List<Erasure>> erasures) {
        super(store);
        this.withdrawals = withdrawals;
        this.erasures = erasures;
    }

    static Stream<Withdrawal> withdrawalsWith(ObjectStore store) {
        return find(store, HeedingStore.class).stream().flatMap(heeding -> heeding.withdrawals.get().stream());
    }

    static Stream<Erasure> erasuresWith(ObjectStore store) {
        return find(store, HeedingStore.class).stream().flatMap(heeding -> heeding.erasures.get().stream());
    }
}
