package cutline.owner;

import cutline.control.Control;
import cutline.control.Rows;
import cutline.store.ObjectStore;
import cutline.store.StoreAddress;
import java.util.Optional;
import java.util.UUID;

/**
 * Tells one store at two addresses from two stores under one name. A store's id is the key of an empty object, so it cannot be
 * damaged, and {@code copy} leaves it behind. The cluster notes which id it has met at each address.
 */
public final class StoreIds {
    public static final String FOLDER = "id/";

    private final Rows<Met> rows;

    public record Met(String key) {}

    public StoreIds(Control control) {
        this.rows = new Rows<>(control.table(), "store-id/", Met.class);
    }

    /** Gives an id to a store that has none. If several do so at once, the store answers to each of theirs. */
    void choose(StoreAddress address, ObjectStore store) {
        if (wasMetAt(address, store)) {
            return;
        }
        String key = in(store).orElseGet(() -> {
            String first = FOLDER + UUID.randomUUID();
            store.putIfAbsent(first, new byte[0]);
            return first;
        });
        rows.change(address.describe(), new Met(""), _ -> new Met(key));
    }

    /** Sets a store apart from the one that another tool has copied it from. It still answers to its first id, which sorts first. */
    void addAnother(StoreAddress address, ObjectStore store) {
        String key = FOLDER + "later-" + UUID.randomUUID();
        store.putIfAbsent(key, new byte[0]);
        rows.change(address.describe(), new Met(""), _ -> new Met(key));
    }

    /** As {@link #choose}, for a store that an earlier release began, or that was emptied. It never replaces a noted id. */
    public void note(StoreAddress address, ObjectStore store) {
        if (rows.get(address.describe()).isEmpty()) {
            choose(address, store);
        }
    }

    /** Takes a store that was emptied or replaced for the one at that address. It writes nothing there. */
    public void adopt(StoreAddress address, ObjectStore store) {
        rows.get(address.describe())
                .filter(row -> store.list(row.value().key(), 1).isEmpty())
                .ifPresent(row ->
                        in(store).ifPresentOrElse(key -> rows.replace(row, new Met(key)), () -> rows.delete(row)));
    }

    /** True too if no id has been noted there. */
    public boolean matches(StoreAddress address, ObjectStore store) {
        return wasMetAt(address, store) || rows.get(address.describe()).isEmpty();
    }

    public static Optional<String> in(ObjectStore store) {
        return store.list(FOLDER, 1).stream().map(ObjectStore.Listed::key).findFirst();
    }

    /** False if that cannot be told, as no id has been noted there. */
    boolean wasMetAt(StoreAddress address, ObjectStore store) {
        return rows.value(address.describe())
                .filter(met -> !store.list(met.key(), 1).isEmpty())
                .isPresent();
    }
}
