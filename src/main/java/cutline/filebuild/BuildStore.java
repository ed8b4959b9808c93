package cutline.filebuild;

import cutline.archive.Archive;
import cutline.past.Reading;
import cutline.run.RunReader;
import cutline.store.ObjectStore;
import cutline.store.RememberingStore;
import cutline.store.StoreAddress;
import cutline.store.Stores;
import java.util.HashMap;
import java.util.Map;

/** Opens the store of a build's process, so that the build finds in memory what was read before its request came. */
final class BuildStore {
    private final Map<StoreAddress, ObjectStore> opened = new HashMap<>();

    /** Returns at once. What fails here fails again where the build needs it. */
    void readAhead(BuildNotice notice) {
        Thread.ofPlatform().daemon().uncaughtExceptionHandler((_, _) -> {}).start(() -> {
            ObjectStore store = at(notice.store());
            Reading.ahead(new Archive(store), notice.time(), notice.shard(), new RunReader(store))
                    .readAheadOfDocuments(notice.shard());
        });
    }

    synchronized ObjectStore at(StoreAddress address) {
        return opened.computeIfAbsent(address, _ -> new RememberingStore(Stores.open(address)));
    }
}
