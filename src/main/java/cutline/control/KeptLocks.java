package cutline.control;

import com.google.common.collect.Comparators;
import cutline.base.ClusterTime;
import cutline.store.StoreAddress;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the agents have locked in one store. The bucket is what enforces it, so without this row they only lock it all again.
 *
 * @param locks each stays until it runs out, also if its backup is deleted
 * @param records stands for the store's records as they were last locked
 */
public record KeptLocks(@Nullable StoreAddress store, List<Lock> locks, String records) {
    /** Supported by the agents that lock. */
    public static final String FEATURE = "--lock kept";

    public static final KeptLocks NONE = new KeptLocks(null, List.of(), "");

    /** @param whole false unless all of its objects are known to be locked that long */
    public record Lock(String backup, ClusterTime time, Instant until, boolean whole) {}

    public static KeptLocks of(Control control, StoreAddress store) {
        return rows(control).value(Rows.ONLY).orElse(NONE).in(store);
    }

    public static void change(Control control, StoreAddress store, UnaryOperator<KeptLocks> change) {
        rows(control).change(Rows.ONLY, NONE, saved -> change.apply(saved.in(store)));
    }

    public Optional<Lock> on(String backup) {
        return locks.stream().filter(lock -> lock.backup().equals(backup)).findAny();
    }

    public List<Lock> runningAt(Instant now) {
        return locks.stream().filter(lock -> lock.until().isAfter(now)).toList();
    }

    public boolean covers(String backup, Instant until) {
        return on(backup)
                .filter(lock -> lock.whole() && !lock.until().isBefore(until))
                .isPresent();
    }

    /** Until when the bucket holds some backup of {@code time} or before. */
    public Optional<Instant> lastUpTo(ClusterTime time) {
        return locks.stream()
                .filter(lock -> !lock.time().isAfter(time))
                .map(Lock::until)
                .max(Comparator.naturalOrder());
    }

    /** A longer lock on that backup stays. Those that have run out by {@code now} go. */
    public KeptLocks with(Lock added, Instant now) {
        Lock longest = on(added.backup())
                .map(old -> Comparators.max(
                        added, old, Comparator.comparing(Lock::until).thenComparing(Lock::whole)))
                .orElse(added);
        Stream<Lock> others =
                runningAt(now).stream().filter(lock -> !lock.backup().equals(added.backup()));
        return new KeptLocks(store, Stream.concat(others, Stream.of(longest)).toList(), records);
    }

    public KeptLocks withRecords(String locked) {
        return new KeptLocks(store, locks, locked);
    }

    /** Those locks, and the records, are then made again. Their dates stay, as the bucket may hold them after all. */
    public KeptLocks doubting(Predicate<Lock> which) {
        List<Lock> next = locks.stream()
                .map(lock -> new Lock(lock.backup(), lock.time(), lock.until(), lock.whole() && !which.test(lock)))
                .toList();
        return new KeptLocks(store, next, "");
    }

    KeptLocks in(StoreAddress wanted) {
        if (store == null || !store.isSameFolder(wanted)) {
            return new KeptLocks(wanted, List.of(), "");
        }
        // Another endpoint may be another server, or another name for the same.
        return Objects.equals(store.endpoint(), wanted.endpoint())
                ? this
                : new KeptLocks(wanted, locks, records).doubting(_ -> true);
    }

    private static Rows<KeptLocks> rows(Control control) {
        return new Rows<>(control.table(), "kept-locks", KeptLocks.class);
    }
}
