package cutline.archive;

import cutline.base.ClusterTime;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/**
 * A backup that outlives the log. Each group gets a base for exactly its time, which needs nothing else in the store.
 *
 * @param outcome its bases are those, and it has none until all of them are written
 * @param firstOf the periods for which it was chosen
 * @param groups those that count at its time, the leading one first
 */
public record KeptBackup(Outcome outcome, List<KeepPolicy.Period> firstOf, List<Group> groups) {
    public String id() {
        return outcome.id();
    }

    public ClusterTime time() {
        return Objects.requireNonNull(outcome.time());
    }

    public Span span() {
        return new Span(time(), time());
    }

    /** Until then the floor stays at or below its time. */
    public boolean isWritten() {
        return !outcome.bases().isEmpty();
    }

    public Optional<Base> baseOf(Group group) {
        return outcome.bases().stream()
                .filter(base -> base.group().equals(group.id()))
                .findAny();
    }

    public long storedBytes() {
        return outcome.bases().stream().mapToLong(Base::storedBytes).sum();
    }

    public KeptBackup withBases(List<Base> bases) {
        return new KeptBackup(outcome.withBases(bases), firstOf, groups);
    }
}
