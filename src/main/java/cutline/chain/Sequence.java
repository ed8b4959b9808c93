package cutline.chain;

import com.google.common.base.Strings;
import com.google.common.primitives.Longs;
import cutline.base.Damaged;
import cutline.store.ObjectStore;
import java.util.List;
import java.util.Optional;

/** Records numbered 0, 1, 2… in one folder, each created once. Their keys count down, so one listing finds the last. */
public final class Sequence<T> {
    private static final long KEY_OF_FIRST = 999_999_999_999L;
    private static final int DIGITS = 12;

    private final ObjectStore store;
    private final String prefix;
    private final StoredForm<T> form;

    public record Numbered<T>(long index, T value) {}

    public Sequence(ObjectStore store, String folder, StoredForm<T> form) {
        this.store = store;
        this.prefix = folder + "/";
        this.form = form;
    }

    public Optional<Numbered<T>> last() {
        while (true) {
            List<ObjectStore.Listed> first = store.list(prefix, 1);
            if (first.isEmpty()) {
                return Optional.empty();
            }
            long index = indexOf(first.getFirst().key());
            Optional<T> value = get(index);
            // It can only be gone if a later one has been written since the listing.
            if (value.isPresent()) {
                return Optional.of(new Numbered<>(index, value.get()));
            }
        }
    }

    public Optional<T> get(long index) {
        return form.get(store, key(index));
    }

    /** True if that place now holds {@code value}. */
    public boolean create(long index, T value) {
        return store.create(key(index), form.encode(value));
    }

    public String key(long index) {
        return prefix + padded(KEY_OF_FIRST - index);
    }

    static String padded(long number) {
        return Strings.padStart(Long.toString(number), DIGITS, '0');
    }

    private long indexOf(String key) {
        Long number = Longs.tryParse(key.substring(prefix.length()));
        if (number == null || !key.equals(key(KEY_OF_FIRST - number))) {
            throw new Damaged(key, "Cutline did not write it; move it out of the store");
        }
        return KEY_OF_FIRST - number;
    }
}
