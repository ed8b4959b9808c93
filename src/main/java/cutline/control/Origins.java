package cutline.control;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.SetMultimap;
import cutline.store.StoreAddress;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * What restores have loaded the cluster's collections from, in one row for each store. A load gives a new UUID, and the log
 * that shows this may have expired, be in another store, or not have been kept at all.
 */
public final class Origins {
    /** With the longest names, that many still fit into a row. */
    private static final int MOST_FOR_A_STORE = 40_000;

    private final Rows<Loaded> rows;

    /** @param origins the newest first */
    public record Loaded(StoreAddress store, List<Origin> origins) {}

    public Origins(Control control) {
        this.rows = new Rows<>(control.table(), "origins/", Loaded.class);
    }

    /** Each replaces an earlier load of the same source under the same name, so a nightly refresh adds nothing. */
    public void add(StoreAddress store, List<Origin> origins) {
        rows.change(store.describe(), new Loaded(store, List.of()), earlier -> {
            Set<List<Object>> seen = new HashSet<>();
            return new Loaded(
                    store,
                    Stream.concat(origins.stream(), earlier.origins().stream())
                            .filter(origin -> seen.add(List.of(origin.name(), origin.source())))
                            .limit(MOST_FOR_A_STORE)
                            .toList());
        });
    }

    public List<Origin> all() {
        return rows.list().stream()
                .flatMap(row -> row.value().origins().stream())
                .toList();
    }

    /** The loads from any of {@code stores}, whatever endpoint it had then. */
    public List<Origin> from(List<StoreAddress> stores) {
        return rows.list().stream()
                .map(Row::value)
                .filter(loaded -> stores.stream().anyMatch(loaded.store()::isSameFolder))
                .flatMap(loaded -> loaded.origins().stream())
                .toList();
    }

    /** For each store, the collections that were loaded from there. */
    SetMultimap<StoreAddress, UUID> sources() {
        SetMultimap<StoreAddress, UUID> sources = HashMultimap.create();
        rows.list().stream()
                .map(Row::value)
                .forEach(loaded -> sources.putAll(loaded.store(), Lists.transform(loaded.origins(), Origin::source)));
        return sources;
    }
}
