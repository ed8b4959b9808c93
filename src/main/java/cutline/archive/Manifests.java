package cutline.archive;

import static java.util.Objects.requireNonNull;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Iterables;
import cutline.archive.Manifest.Page;
import cutline.base.Budget;
import cutline.run.Key;
import cutline.run.RunRef;
import cutline.store.ObjectStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.Function;

/** Finds runs in one store's manifests. All instances in a process share one budget for what they remember. */
final class Manifests {
    private static final long TABLE_CACHE_BYTES = Budget.shareOfProcess(48);
    private static final long PAGE_CACHE_BYTES = Budget.shareOfProcess(28);
    /** So that a reader which comes back now and then, as the self-check does, leaves an idle agent small. */
    private static final Duration FORGET_AFTER = Duration.ofSeconds(30);

    private static final int ENTRY_OVERHEAD_BYTES = 300;

    private static final Cache<Name, Manifest> TABLES = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .expireAfterAccess(FORGET_AFTER)
            .maximumWeight(TABLE_CACHE_BYTES)
            .<Name, Manifest>weigher((_, manifest) -> manifest.headBytes()
                    + ENTRY_OVERHEAD_BYTES
                    + manifest.pages().stream()
                            .mapToInt(page -> weight(page.firstKey(), page.lastKey()))
                            .sum())
            .build();
    private static final Cache<Place, List<RunRef>> PAGES = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .expireAfterAccess(FORGET_AFTER)
            .maximumWeight(PAGE_CACHE_BYTES)
            .<Place, List<RunRef>>weigher((_, runs) -> ENTRY_OVERHEAD_BYTES
                    + runs.stream()
                            .mapToInt(run -> weight(run.firstKey(), run.lastKey()))
                            .sum())
            .build();

    private final ObjectStore store;
    private final Object identity = new Object();

    private record Name(Object reader, String key) {}

    private record Place(Name manifest, Page page) {}

    Manifests(ObjectStore store) {
        this.store = store;
    }

    /** The runs on each page whose first and last keys are {@code wanted}. */
    Iterable<RunRef> runs(List<String> keys, BiPredicate<Key, Key> wanted) {
        List<Name> names = keys.stream().map(key -> new Name(identity, key)).toList();
        Map<Name, Manifest> manifests = load(TABLES, names, name -> new Manifest(store, name.key()));
        List<Place> places = new ArrayList<>();
        for (Name name : names) {
            requireNonNull(manifests.get(name)).pages().stream()
                    .filter(page -> wanted.test(page.firstKey(), page.lastKey()))
                    .forEach(page -> places.add(new Place(name, page)));
        }
        Map<Place, List<RunRef>> pages = load(
                PAGES,
                places,
                place -> requireNonNull(manifests.get(place.manifest())).runsOn(place.page()));
        return Iterables.concat(places.stream().map(pages::get).toList());
    }

    Manifest table(String key) {
        Name name = new Name(identity, key);
        return requireNonNull(
                load(TABLES, List.of(name), _ -> new Manifest(store, key)).get(name));
    }

    private <K, V> Map<K, V> load(Cache<K, V> cache, List<K> keys, Function<K, V> read) {
        Map<K, V> found = new HashMap<>(cache.getAllPresent(keys));
        List<K> missing = keys.stream().filter(key -> !found.containsKey(key)).toList();
        List<V> values = store.each(missing, read);
        for (int i = 0; i < missing.size(); i++) {
            found.put(missing.get(i), values.get(i));
            cache.put(missing.get(i), values.get(i));
        }
        return found;
    }

    private static int weight(Key first, Key last) {
        return ENTRY_OVERHEAD_BYTES + first.bytes().length + last.bytes().length;
    }
}
