package cutline.cli;

import cutline.archive.Archive;
import cutline.store.ObjectStore;
import cutline.store.StoreAddress;
import cutline.store.Stores;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/** Opens each store that a command comes to need, once, and closes them at its end. */
final class OpenStores implements Function<StoreAddress, Archive>, AutoCloseable {
    private final Map<StoreAddress, ObjectStore> opened = new ConcurrentHashMap<>();

    @Override
    public Archive apply(StoreAddress address) {
        return new Archive(opened.computeIfAbsent(address, Stores::open));
    }

    @Override
    public void close() {
        opened.values().forEach(ObjectStore::close);
    }
}
