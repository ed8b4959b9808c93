package cutline.backup;

import cutline.store.ObjectStore;
import cutline.store.StoreCheck;
import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;

/**
 * How one watcher asks the others whether a group is lost, when the store may be all that it reaches. It raises a doubt, and
 * any watcher that then finds the group well deletes it. A group is named by its shard, and the leading group by none.
 */
final class Doubts {
    private final ObjectStore store;
    private final String watcher = UUID.randomUUID().toString();
    private final Set<String> raised = new HashSet<>();

    Doubts(ObjectStore store) {
        this.store = store;
    }

    void raise(Optional<String> shard) {
        String key = prefix(shard) + watcher;
        raised.add(key);
        store.putIfAbsent(key, new byte[1]);
    }

    /** Whether this watcher's doubt is still there. */
    boolean stands(Optional<String> shard) {
        return store.get(prefix(shard) + watcher).isPresent();
    }

    /** The keys of every watcher's doubts, also of those that a dead one has left. */
    List<String> about(Optional<String> shard) {
        return store.list(prefix(shard)).stream().map(ObjectStore.Listed::key).toList();
    }

    void dispel(List<String> keys) {
        store.each(keys, key -> {
            store.delete(key);
            return key;
        });
    }

    void withdrawOwn() {
        dispel(List.copyOf(raised));
        raised.clear();
    }

    private static String prefix(Optional<String> shard) {
        return StoreCheck.FOLDER + "doubt-"
                + HexFormat.of().formatHex(shard.orElse("").getBytes(StandardCharsets.UTF_8)) + "-";
    }
}
