package cutline.generated;

import com.google.common.util.concurrent.Uninterruptibles;
import cutline.base.SystemClock;
import cutline.store.ForwardingStore;
import cutline.store.ObjectStore;
import cutline.store.RequestLimit;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;

/** Delays each read and write of another store, and counts the reads. */
public final class DistantStore extends ForwardingStore {
    /** About what S3 moves on one connection. */
    private static final int BYTES_PER_MILLISECOND = 80_000;

    private final Duration delay;
    private final RequestLimit limit;
    private final AtomicLong requests = new AtomicLong();
    private final AtomicLong bytes = new AtomicLong();

    public DistantStore(ObjectStore store, Duration delay) {
        this(store, delay, Integer.MAX_VALUE);
    }

    /** Reads beyond {@code readsPerSecond} are refused, as by S3. */
    public DistantStore(ObjectStore store, Duration delay, double readsPerSecond) {
        super(store);
        this.delay = delay;
        this.limit = new RequestLimit(readsPerSecond, new SystemClock());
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
            Uninterruptibles.sleepUninterruptibly(delay.plusMillis(value.length / BYTES_PER_MILLISECOND));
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

    private void travel() {
        Uninterruptibles.sleepUninterruptibly(delay);
        limit.require();
        requests.incrementAndGet();
    }

    private byte[] counted(byte[] read) {
        if (delay.isPositive()) {
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(read.length / BYTES_PER_MILLISECOND));
        }
        bytes.addAndGet(read.length);
        return read;
    }
}
