package cutline.generated;

import com.google.common.util.concurrent.RateLimiter;
import com.google.common.util.concurrent.Uninterruptibles;
import cutline.store.ObjectStore;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;

/** Delays each read and write of another store, and counts the reads. */
public final class DistantStore implements ObjectStore {
    /** About what S3 takes on one connection. */
    private static final int UPLOADED_BYTES_PER_MILLISECOND = 80_000;

    private final ObjectStore store;
    private final Duration delay;
    private final RateLimiter limit;
    private final AtomicLong requests = new AtomicLong();
    private final AtomicLong bytes = new AtomicLong();

    public DistantStore(ObjectStore store, Duration delay) {
        this(store, delay, Double.POSITIVE_INFINITY);
    }

    /** Reads beyond {@code readsPerSecond} wait their turn. */
    public DistantStore(ObjectStore store, Duration delay, double readsPerSecond) {
        this.store = store;
        this.delay = delay;
        this.limit = RateLimiter.create(readsPerSecond);
    }

    public long requests() {
        return requests.get();
    }

    public long bytesRead() {
        return bytes.get();
    }

    @Override
    public boolean putIfAbsent(String key, byte[] value) {
        if (delay.isPositive()) {
            Uninterruptibles.sleepUninterruptibly(delay.plusMillis(value.length / UPLOADED_BYTES_PER_MILLISECOND));
        }
        return store.putIfAbsent(key, value);
    }

    @Override
    public Optional<byte[]> get(String key) {
        travel();
        return store.get(key).map(this::counted);
    }

    @Override
    public byte[] getRange(String key, long offset, int length) {
        travel();
        return counted(store.getRange(key, offset, length));
    }

    @Override
    public List<Listed> list(String prefix, int most) {
        travel();
        return store.list(prefix, most);
    }

    @Override
    public List<Listed> listAfter(String prefix, String key, int most) {
        travel();
        return store.listAfter(prefix, key, most);
    }

    @Override
    public void delete(String key) {
        store.delete(key);
    }

    @Override
    public void close() {
        store.close();
    }

    private void travel() {
        requests.incrementAndGet();
        limit.acquire();
        Uninterruptibles.sleepUninterruptibly(delay);
    }

    private byte[] counted(byte[] read) {
        bytes.addAndGet(read.length);
        return read;
    }
}
