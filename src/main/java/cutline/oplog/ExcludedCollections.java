package cutline.oplog;

import com.google.common.cache.CacheBuilder;
import cutline.base.ClusterTime;
import cutline.run.Key;
import java.util.Map;
import java.util.UUID;
import java.util.function.Supplier;

/** The collections whose documents are left out: those with an excluded name, and the working collections that will take one. */
public final class ExcludedCollections {
    public static final ExcludedCollections NONE = new ExcludedCollections(ExcludedNames.NONE, Destinations.UNKNOWN);

    private static final int MOST_REMEMBERED = 10_000;

    private final ExcludedNames names;
    private final Destinations destinations;
    private final Map<Key, Boolean> working = CacheBuilder.newBuilder()
            .maximumSize(MOST_REMEMBERED)
            .<Key, Boolean>build()
            .asMap();

    public ExcludedCollections(ExcludedNames names, Destinations destinations) {
        this.names = names;
        this.destinations = destinations;
    }

    public ExcludedNames names() {
        return names;
    }

    /** The first call for a working collection may ask the server. {@code time} is one at which it had this name. */
    public boolean contains(String namespace, Supplier<UUID> collection, ClusterTime time) {
        if (names.contains(namespace)) {
            return true;
        }
        if (!names.hasAnyBeside(namespace) || !Namespaces.isWorking(namespace)) {
            return false;
        }
        return working.computeIfAbsent(
                Key.ofCatalogEntry(collection.get()),
                _ -> destinations.endsAmong(names::contains, namespace, collection.get(), time));
    }

    /** Whether the collection with this catalog entry was left out for its destination, which another process may not find. */
    public boolean containsForDestination(Key entry) {
        return working.getOrDefault(entry, false);
    }
}
