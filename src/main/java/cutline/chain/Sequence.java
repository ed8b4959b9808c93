package cutline.chain;

import com.google.common.base.Strings;
import com.google.common.primitives.Longs;
import cutline.base.Damaged;
import cutline.base.Parallel;
import cutline.base.Refused;
import cutline.store.ObjectStore;
import cutline.store.Stores;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Future;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Records numbered 0, 1, 2… in one folder, each created once. Their keys count down, so one listing finds the last. Only the
 * last one counts, so it has a spare copy, except in a chain, where the next link is never long in coming. A second
 * store has none coming, so {@code copy} gives its chains spares too.
 */
public final class Sequence<T> {
    public static final String SPARES = Stores.SPARES;

    private static final Logger LOG = LoggerFactory.getLogger(Sequence.class);
    private static final long KEY_OF_FIRST = 999_999_999_999L;
    private static final int DIGITS = 12;
    private static final Pattern TOP_LEVEL = Pattern.compile("[^/]+/\\d{12}");

    private final ObjectStore store;
    private final String prefix;
    private final StoredForm<T> form;
    private final boolean keepsSpares;

    public record Numbered<T>(long index, T value) {}

    public Sequence(ObjectStore store, String folder, StoredForm<T> form) {
        this(store, folder, form, true);
    }

    Sequence(ObjectStore store, String folder, StoredForm<T> form, boolean keepsSpares) {
        this.store = store;
        this.prefix = folder + "/";
        this.form = form;
        this.keepsSpares = keepsSpares;
    }

    /** The last key of each top-level sequence, by its folder with the slash. They are found by their form, with one request for each folder. */
    public static SortedMap<String, String> newestInEachFolder(ObjectStore store) {
        SortedMap<String, String> newest = new TreeMap<>();
        List<ObjectStore.Listed> next = store.list("", 1);
        while (!next.isEmpty()) {
            String key = next.getFirst().key();
            String folder = key.substring(0, key.indexOf('/') + 1);
            if (TOP_LEVEL.matcher(key).matches()) {
                newest.put(folder, key);
            }
            next = store.listAfter("", folder.isEmpty() || key.compareTo(folder + "~") > 0 ? key : folder + "~", 1);
        }
        return newest;
    }

    public Optional<Numbered<T>> last() {
        return last(_ -> Optional.empty());
    }

    /** The same, also if only its spare is left. That takes a second listing, so it is for records whose loss nothing else would show. */
    public Optional<Numbered<T>> lastEvenIfLost() {
        Future<Optional<Long>> listing = store.ahead(this::lastSpare);
        Optional<Numbered<T>> last = last();
        Optional<Long> lost = Parallel.await(listing)
                .filter(spare -> spare > last.map(Numbered::index).orElse(-1L));
        if (lost.isEmpty()) {
            return last;
        }
        // A spare goes only once a later record is there.
        return form.get(store, SPARES + key(lost.get()))
                .map(value -> new Numbered<>(lost.get(), value))
                .or(this::last);
    }

    /** Writes the last record again, if only its spare is left. */
    public void mend() {
        lastSpare()
                .map(this::key)
                .ifPresent(key -> store.get(SPARES + key).ifPresent(bytes -> store.putIfAbsent(key, bytes)));
    }

    private Optional<Long> lastSpare() {
        return store.list(SPARES + prefix, 1).stream()
                .findFirst()
                .map(spare -> indexOf(spare.key().substring(SPARES.length())));
    }

    /** If the last record is damaged and has no spare, {@code instead} is given its number and may give what stands for it. */
    public Optional<Numbered<T>> last(LongFunction<Optional<T>> instead) {
        while (true) {
            List<ObjectStore.Listed> first = store.list(prefix, 1);
            if (first.isEmpty()) {
                return Optional.empty();
            }
            long index = indexOf(first.getFirst().key());
            Optional<T> value = getOr(index, instead);
            // It can only be gone if a later one has been written since the listing.
            if (value.isPresent()) {
                return Optional.of(new Numbered<>(index, value.get()));
            }
        }
    }

    public Optional<T> get(long index) {
        return getOr(index, _ -> Optional.empty());
    }

    public T require(long index) {
        return form.require(store, key(index));
    }

    /** True if that place now holds {@code value}. */
    public boolean create(long index, T value) {
        byte[] bytes = form.encode(value);
        boolean created = store.create(key(index), bytes);
        if (created && keepsSpares) {
            // Another spare is there if the record was once removed by hand.
            while (!store.create(SPARES + key(index), bytes)) {
                store.delete(SPARES + key(index));
            }
            store.delete(SPARES + key(index - 1));
        }
        return created;
    }

    /** Creates the next record, unless it would equal the last. {@code change} runs again whenever another got there first. */
    public T update(T initial, UnaryOperator<T> change) {
        return update(this::last, initial, change);
    }

    /** The same, going by {@link #lastEvenIfLost}. */
    public T updateEvenIfLost(T initial, UnaryOperator<T> change) {
        return update(this::lastEvenIfLost, initial, change);
    }

    private T update(Supplier<Optional<Numbered<T>>> reading, T initial, UnaryOperator<T> change) {
        while (true) {
            Optional<Numbered<T>> last = reading.get();
            T before = last.map(Numbered::value).orElse(initial);
            T after = change.apply(before);
            if (Objects.equals(after, before)
                    || create(last.map(version -> version.index() + 1).orElse(0L), after)) {
                return after;
            }
        }
    }

    private Optional<T> getOr(long index, LongFunction<Optional<T>> instead) {
        try {
            return form.get(store, key(index));
        } catch (Damaged | Refused unreadable) {
            Optional<T> spare = form.get(store, SPARES + key(index));
            if (spare.isPresent()) {
                LOG.warn("{}; its spare copy is used", unreadable.getMessage());
                return spare;
            }
            boolean spoiled = unreadable instanceof Damaged damaged && !damaged.isAsWritten() && index > 0;
            T standIn = (spoiled ? instead.apply(index) : Optional.<T>empty()).orElseThrow(() -> unreadable);
            LOG.warn("{}; the one before it is used, so the latest times are not offered", unreadable.getMessage());
            return Optional.of(standIn);
        }
    }

    public String key(long index) {
        return prefix + padded(KEY_OF_FIRST - index);
    }

    static String padded(long number) {
        return Strings.padStart(Long.toString(number), DIGITS, '0');
    }

    public long indexOf(String key) {
        Long number = Longs.tryParse(key.substring(prefix.length()));
        if (number == null || !key.equals(key(KEY_OF_FIRST - number))) {
            throw new Damaged(key, "Cutline did not write it; move it out of the store");
        }
        return KEY_OF_FIRST - number;
    }
}
