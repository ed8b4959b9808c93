package cutline.diff;

import cutline.run.Key;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** A cheaper source than the store of what one shard held at the time restored, orphans included. Threads may share it. */
public interface StandIn {
    StandIn NONE = (_, _) -> Optional.empty();

    /**
     * The documents that had these ids. Empty if it cannot answer for them all.
     *
     * @param ids each as {@code {_id: value}}
     */
    Optional<Map<Key, byte[]>> read(CollectionPair collection, List<byte[]> ids);

    /** The store has another document than a stand-in gave, so nothing that it gave may be used. */
    final class Refuted extends RuntimeException {
        Refuted(CollectionPair collection) {
            super("it differs from the store in " + collection.name());
        }
    }
}
