package cutline.archive;

import com.google.common.hash.Hashing;
import cutline.base.ClusterTime;
import cutline.chain.NamedRecords;
import cutline.chain.StoredForm;
import cutline.store.ObjectStore;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A store's list of {@link Erasure}s. Each is an object of its own, named for its last time and its content. So adding one twice
 * does nothing, two lists are joined by copying, and one that has expired can be deleted with the ids in it.
 */
public final class Erasures {
    public static final String FOLDER = "erased/";

    private static final StoredForm<Erasure> FORM = StoredForm.of(Erasure.class);
    private static final int TIME_DIGITS = 16;

    private final ObjectStore store;
    private final NamedRecords<Erasure> records;

    Erasures(ObjectStore store) {
        this.store = store;
        this.records = new NamedRecords<>(store, FOLDER, FORM);
    }

    public void add(Erasure erasure) {
        records.putIfAbsent(FOLDER + nameOf(erasure), erasure);
    }

    /** Writes only those that are not there. */
    public void addAll(List<Erasure> erasures) {
        Set<String> held = Set.copyOf(records.keysInPlace());
        erasures.stream()
                .filter(erasure -> !held.contains(FOLDER + nameOf(erasure)))
                .forEach(this::add);
    }

    public static String nameOf(Erasure erasure) {
        return HexFormat.of().toHexDigits(erasure.through().value()) + "-"
                + Hashing.sha256().hashBytes(FORM.encode(erasure)).toString().substring(0, TIME_DIGITS);
    }

    /** Those that cover {@code time} or a later one. If one and its spare are damaged this fails, since its documents would come back. */
    public List<Erasure> from(ClusterTime time) {
        List<String> keys = records.keys().stream()
                .filter(key -> !lastTimeOf(key).isBefore(time))
                .toList();
        return Stream.concat(
                        records.getAll(keys).stream(),
                        HeedingStore.erasuresWith(store)
                                .filter(each -> !each.through().isBefore(time)))
                .distinct()
                .toList();
    }

    /** The key of the last one that covers {@code time}. It stays for as long as that time can be restored. */
    public Optional<String> lastKeyFrom(ClusterTime time) {
        return records.keysInPlace().stream()
                .filter(key -> !lastTimeOf(key).isBefore(time))
                .max(Comparator.naturalOrder());
    }

    /** Gives {@code other} all that it lacks. */
    public void copyTo(Erasures other) {
        from(ClusterTime.MIN).forEach(other::add);
    }

    /** Deletes those whose times can no longer be restored, since an id may itself name a person. */
    public void expire(ClusterTime floor, KeptList kept) {
        ClusterTime earliest = earliestTime(floor, kept);
        records.keys().stream()
                .filter(key -> lastTimeOf(key).isBefore(earliest))
                .forEach(records::delete);
    }

    /** An erasure that ends before this is of no more use. */
    public static ClusterTime earliestTime(ClusterTime floor, KeptList kept) {
        return kept.backups().stream().map(KeptBackup::time).reduce(floor, ClusterTime::min);
    }

    /** The last time to which the erasure with that key applies. */
    public static ClusterTime lastTimeOf(String key) {
        return new ClusterTime(HexFormat.fromHexDigitsToLong(key, FOLDER.length(), FOLDER.length() + TIME_DIGITS));
    }
}
