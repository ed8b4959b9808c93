package cutline.copy;

import com.google.common.base.Suppliers;
import cutline.store.ObjectStore;
import cutline.store.Stores;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Which of one group's slots a copy has. It lists them a thousand at a time, and only where it is asked. */
final class HeldSlots {
    private static final int DIGITS_IN_A_LISTING = 3;

    private final ObjectStore copy;
    private final Map<String, Supplier<Map<String, Long>>> listings = new ConcurrentHashMap<>();

    HeldSlots(ObjectStore copy) {
        this.copy = copy;
    }

    /** Whether it has to be written. An object of another size is damaged, and is removed to make way. */
    boolean claim(String key, long bytes) {
        String prefix = key.substring(0, key.length() - DIGITS_IN_A_LISTING);
        Long listed = listings.computeIfAbsent(prefix, _ -> Suppliers.memoize(() -> sizesUnder(prefix)))
                .get()
                .get(key.substring(prefix.length()));
        if (listed != null && Stores.holds(listed, bytes)) {
            return false;
        }
        if (listed != null) {
            copy.delete(key);
        }
        return true;
    }

    /** The few endings are shared, as a group has hundreds of thousands of slots. */
    private Map<String, Long> sizesUnder(String prefix) {
        return Map.copyOf(copy.list(prefix).stream()
                .collect(Collectors.toMap(
                        object -> object.key().substring(prefix.length()).intern(), ObjectStore.Listed::size)));
    }
}
