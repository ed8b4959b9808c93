package cutline.store;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import cutline.base.Clock;
import cutline.work.Cause;
import cutline.work.Work;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * Sits on the client of every kind of store, which sends each request once and names the {@link StoreUnavailable.Kind} of its
 * error. It adds {@link StoreRetries} and {@link HedgedReads}, and makes {@link LargeTransfers} take turns.
 */
public final class PacedStore extends ForwardingStore {
    static final int FIRST_UPLOADS_AT_ONCE = 4;
    private static final int LARGE_UPLOAD_BYTES = 1 << 20;

    private final StoreRetries retries;
    private final LargeTransfers downloads;
    private final LoadingCache<StorePart, LargeTransfers> uploads;
    private final HedgedReads hedged = new HedgedReads();

    public PacedStore(ObjectStore client, Clock clock) {
        super(client);
        this.retries = new StoreRetries(clock, () -> servesListing(client));
        this.downloads = new LargeTransfers(clock);
        this.uploads = CacheBuilder.newBuilder()
                .expireAfterAccess(Duration.ofMinutes(10))
                .build(CacheLoader.from(() -> new LargeTransfers(clock, FIRST_UPLOADS_AT_ONCE)));
    }

    private static boolean servesListing(ObjectStore client) {
        try {
            client.list("", 1);
            return true;
        } catch (StoreUnavailable refused) {
            return false;
        }
    }

    @Override
    protected <T> T forward(Verb verb, String key, Supplier<T> call) {
        return Work.await(Cause.STORE, () -> retries.send(verb, key, call));
    }

    @Override
    public boolean putIfAbsent(String key, byte[] bytes) {
        return bytes.length < LARGE_UPLOAD_BYTES
                ? super.putIfAbsent(key, bytes)
                : uploads.getUnchecked(StorePart.of(Verb.WRITE, key))
                        .inTurn(bytes.length, () -> super.putIfAbsent(key, bytes));
    }

    @Override
    public byte[] getRange(String key, long offset, int length) {
        Supplier<byte[]> oneTry = () -> hedged.read(length, () -> store.getRange(key, offset, length));
        return downloads.inTurn(length, () -> forward(Verb.READ, key, oneTry));
    }

    @Override
    public List<Listed> list(String prefix, int limit) {
        return withLaterPages(super.list(prefix, Math.min(limit, KEYS_IN_A_LISTING)), prefix, limit);
    }

    @Override
    public List<Listed> listAfter(String prefix, String key, int limit) {
        return withLaterPages(super.listAfter(prefix, key, Math.min(limit, KEYS_IN_A_LISTING)), prefix, limit);
    }

    @Override
    public boolean isThrottling() {
        return retries.isThrottling();
    }

    /** Each page has tries of its own, or a long listing of a throttling store would never end. */
    private List<Listed> withLaterPages(List<Listed> first, String prefix, int limit) {
        List<Listed> all = new ArrayList<>(first);
        for (List<Listed> page = first; page.size() == KEYS_IN_A_LISTING && all.size() < limit; all.addAll(page)) {
            page = super.listAfter(prefix, all.getLast().key(), Math.min(limit - all.size(), KEYS_IN_A_LISTING));
        }
        return List.copyOf(all);
    }
}
