package cutline.filebuild;

import cutline.archive.Archive;
import cutline.past.ClusterAt;
import cutline.past.Reading;
import cutline.run.RunReader;
import cutline.store.ObjectStore;
import cutline.store.RememberingStore;
import cutline.store.StoreAddress;
import cutline.store.Stores;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Opens the store of a build's process, so that the build finds in memory what was read before its request came. */
final class BuildStore {
    private final Map<StoreAddress, ObjectStore> opened = new HashMap<>();
    private final Map<StoreAddress, ClusterAt> readAhead = new ConcurrentHashMap<>();

    /** Returns at once. What fails here fails again where the build needs it. */
    void readAhead(BuildNotice notice) {
        Thread.ofPlatform().daemon().uncaughtExceptionHandler((_, _) -> {}).start(() -> {
            ObjectStore store = at(notice.store());
            ClusterAt early = Reading.ahead(new Archive(store), notice.time(), notice.shard(), new RunReader(store));
            early.readAheadOfDocuments(notice.shard());
            readAhead.put(notice.store(), early);
        });
    }

    /**
     * Null unless the catalogs and routing tables have been read to their end, and the build will need no more of them. What
     * was read ahead does not wait out a store's outage, as a build must.
     */
    @Nullable
    ClusterAt readAheadFor(BuildRequest request) {
        return request.outline() == null ? null : readAhead.remove(request.store());
    }

    synchronized ObjectStore at(StoreAddress address) {
        return opened.computeIfAbsent(address, _ -> new RememberingStore(Stores.open(address)));
    }
}
