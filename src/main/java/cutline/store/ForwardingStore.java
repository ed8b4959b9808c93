package cutline.store;

import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.function.Supplier;

/** The base of a store that wraps another. Override {@link #forward} to treat every call alike, or else single calls. */
public abstract class ForwardingStore implements ObjectStore {
    /** A listing is a read, and a delete is a write. */
    public enum Verb {
        READ,
        WRITE
    }

    protected final ObjectStore store;

    protected ForwardingStore(ObjectStore store) {
        this.store = store;
    }

    /** The outermost store of that type among {@code outer} and those that it wraps. */
    protected static <T> Optional<T> find(ObjectStore outer, Class<T> type) {
        if (type.isInstance(outer)) {
            return Optional.of(type.cast(outer));
        }
        return outer instanceof ForwardingStore wrapper ? find(wrapper.store, type) : Optional.empty();
    }

    /** Makes one {@code call} to the wrapped store. For a listing, {@code key} is the prefix. */
    protected <T> T forward(Verb verb, String key, Supplier<T> call) {
        return call.get();
    }

    @Override
    public boolean putIfAbsent(String key, byte[] bytes) {
        return forward(Verb.WRITE, key, () -> store.putIfAbsent(key, bytes));
    }

    @Override
    public Optional<byte[]> get(String key) {
        return forward(Verb.READ, key, () -> store.get(key));
    }

    @Override
    public byte[] getRange(String key, long offset, int length) {
        return forward(Verb.READ, key, () -> store.getRange(key, offset, length));
    }

    @Override
    public List<Listed> list(String prefix, int limit) {
        return forward(Verb.READ, prefix, () -> store.list(prefix, limit));
    }

    @Override
    public List<Listed> listAfter(String prefix, String key, int limit) {
        return forward(Verb.READ, prefix, () -> store.listAfter(prefix, key, limit));
    }

    @Override
    public void delete(String key) {
        forward(Verb.WRITE, key, () -> {
            store.delete(key);
            return key;
        });
    }

    @Override
    public void forgetReplies() {
        store.forgetReplies();
    }

    @Override
    public <T, R> List<R> each(Collection<T> items, Function<T, R> call) {
        return store.each(items, call);
    }

    @Override
    public <R> Future<R> ahead(Supplier<R> calls) {
        return store.ahead(calls);
    }

    @Override
    public boolean isThrottling() {
        return store.isThrottling();
    }

    @Override
    public void close() {
        store.close();
    }
}
