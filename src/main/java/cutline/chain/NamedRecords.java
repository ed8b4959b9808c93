package cutline.chain;

import cutline.base.Damaged;
import cutline.base.Refused;
import cutline.store.ObjectStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Records in one folder, each under a key of its own. Unlike in a {@link Sequence} all of them count, so each has a spare copy. */
public record NamedRecords<T>(ObjectStore store, String folder, StoredForm<T> form) {
    private static final Logger LOG = LoggerFactory.getLogger(NamedRecords.class);

    /** In order, each with the folder. One that is lost counts while its spare is there. */
    public List<String> keys() {
        return store.each(List.of("", Sequence.SPARES), this::keysUnder).stream()
                .flatMap(List::stream)
                .distinct()
                .sorted()
                .toList();
    }

    /** Without those of which only the spare is left. */
    public List<String> keysInPlace() {
        return keysUnder("");
    }

    private List<String> keysUnder(String root) {
        List<String> keys = new ArrayList<>();
        store.forEachUnder(root + folder, object -> keys.add(object.key().substring(root.length())));
        return keys;
    }

    /** False if the key was taken. A spare is written last and deleted first, so that none outlasts its record unseen. */
    public boolean putIfAbsent(String key, T value) {
        byte[] bytes = form.encode(value);
        boolean created = store.putIfAbsent(key, bytes);
        store.putIfAbsent(Sequence.SPARES + key, bytes);
        return created;
    }

    public void delete(String key) {
        store.delete(Sequence.SPARES + key);
        store.delete(key);
    }

    /** Fails if a record is damaged and has no sound spare. */
    public Optional<T> get(String key) {
        try {
            return form.get(store, key).or(() -> form.get(store, Sequence.SPARES + key));
        } catch (Damaged | Refused unreadable) {
            T spare = form.get(store, Sequence.SPARES + key).orElseThrow(() -> unreadable);
            LOG.warn("{}; its spare copy is used", unreadable.getMessage());
            return Optional.of(spare);
        }
    }

    /** Those of {@code keys} that still exist. */
    public List<T> getAll(List<String> keys) {
        return store.each(keys, this::get).stream().flatMap(Optional::stream).toList();
    }
}
