package cutline.cli;

import cutline.archive.Archive;
import cutline.owner.SameStore;
import cutline.store.ObjectStore;
import cutline.store.StoreAddress;
import cutline.store.Stores;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/** Opens each store that a command comes to need, once, and closes them at its end. */
final class OpenStores implements Function<StoreAddress, Archive>, AutoCloseable {
    private final Map<StoreAddress, ObjectStore> opened = new ConcurrentHashMap<>();
    private final Function<StoreAddress, ObjectStore> opener;

    OpenStores() {
        this.opener = Stores::open;
    }

    /** For a command that reads the cluster's own store; see {@link ClusterOption#open}. */
    OpenStores(ClusterOption cluster) {
        this.opener = cluster::open;
    }

    @Override
    public Archive apply(StoreAddress address) {
        return new Archive(opened.computeIfAbsent(address, opener));
    }

    /** The address to hand to agents, by which they read this very store or none. */
    StoreAddress pin(StoreAddress address) {
        Archive archive = apply(address);
        StoreAddress pinned = SameStore.pin(address, archive);
        opened.putIfAbsent(pinned, Objects.requireNonNull(opened.get(address)));
        return pinned;
    }

    @Override
    public void close() {
        opened.values().stream().distinct().forEach(ObjectStore::close);
    }
}
