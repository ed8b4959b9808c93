package cutline.archive;

import cutline.base.ClusterTime;
import cutline.base.NewerRelease;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The table of contents of a store.
 *
 * @param groups every group that has a log; the one that leads identifies the cluster
 * @param floor nothing earlier is restorable; it rises before anything is deleted
 * @param undecided backups that have begun, and whose outcome is not yet copied into {@code backups}
 * @param leastWriter a release with a lower {@link NewerRelease#WRITER_VERSION} only reads the store
 */
public record LedgerState(
        List<Group> groups,
        ClusterTime floor,
        List<Pin> pins,
        List<String> undecided,
        List<Outcome> backups,
        List<DirtySpan> dirty,
        @Nullable Integer leastWriter) {
    public static final LedgerState EMPTY =
            new LedgerState(List.of(), ClusterTime.MIN, List.of(), List.of(), List.of(), List.of(), null);

    /** Refuses a store in which this release would strip fields, or take objects for garbage. */
    public LedgerState requireWritable() {
        NewerRelease.requireWritable("the store", leastWriter);
        return this;
    }

    public Optional<Group> leadingGroup() {
        return groups.stream().filter(Group::leads).findAny();
    }

    public Optional<Outcome> backup(String id) {
        return backups.stream().filter(backup -> backup.id().equals(id)).findAny();
    }

    public Optional<Outcome> lastDone() {
        return backups.reversed().stream().filter(Outcome::isDone).findFirst();
    }

    /** The BSON in the largest image that any backup names. */
    public long largestGroupBytes() {
        return backups.stream()
                .flatMap(backup -> backup.bases().stream())
                .mapToLong(Base::rawBytes)
                .max()
                .orElse(0);
    }

    /** Leaves out the backups from before the floor, which stay in the ledger only while their images are in use. */
    public List<Outcome> unexpired() {
        return without(backups, backup -> backup.time() != null && backup.time().isBefore(floor));
    }

    public LedgerState withGroups(List<Group> value) {
        return new LedgerState(value, floor, pins, undecided, backups, dirty, leastWriter);
    }

    public LedgerState withFloor(ClusterTime value) {
        return new LedgerState(groups, value, pins, undecided, backups, dirty, leastWriter);
    }

    public LedgerState withPins(List<Pin> value) {
        return new LedgerState(groups, floor, value, undecided, backups, dirty, leastWriter);
    }

    public LedgerState withUndecided(List<String> value) {
        return new LedgerState(groups, floor, pins, value, backups, dirty, leastWriter);
    }

    public LedgerState withBackups(List<Outcome> value) {
        Integer least = leastWriter;
        if (least == null && value.stream().anyMatch(backup -> backup.hold() != null)) {
            least = Hold.LEAST_WRITER;
        }
        return new LedgerState(groups, floor, pins, undecided, value, dirty, least);
    }

    public LedgerState withDirty(List<DirtySpan> value) {
        return new LedgerState(groups, floor, pins, undecided, backups, value, leastWriter);
    }

    /** Moves a backup from the undecided to the ended. One that has moved before may have expired since, so it stays out. */
    LedgerState withOutcome(Outcome outcome) {
        return undecided.contains(outcome.id())
                ? withUndecided(without(undecided, outcome.id()::equals)).withBackups(plus(backups, outcome))
                : this;
    }

    static <T> List<T> plus(List<T> list, T item) {
        return list.contains(item)
                ? list
                : Stream.concat(list.stream(), Stream.of(item)).toList();
    }

    static <T> List<T> without(List<T> list, Predicate<T> unwanted) {
        return list.stream().filter(unwanted.negate()).toList();
    }
}
