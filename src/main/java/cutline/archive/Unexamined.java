package cutline.archive;

import cutline.base.ClusterTime;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Times, both ends included, at which updates were stored as they were logged, though they may be {@linkplain
 * cutline.bson.Diff#isAmbiguous ambiguous}. Only folding their documents tells whether they are.
 *
 * @param collection null for any
 */
public record Unexamined(@Nullable UUID collection, ClusterTime from, ClusterTime through) {
    /** Every link of the log repeats them. */
    private static final int MOST_KEPT = 16;

    private static final int JOINED_WITHIN_SECONDS = 60;

    /** Oldest first. Where they get too many, the oldest are made one, as backups have probably passed those. */
    static List<Unexamined> plus(List<Unexamined> known, Collection<Unexamined> later) {
        List<Unexamined> all = new ArrayList<>(known);
        for (Unexamined each : later) {
            Optional<Unexamined> earlier = all.stream().filter(each::continues).findAny();
            earlier.ifPresent(all::remove);
            all.add(earlier.map(each::and).orElse(each));
            if (all.size() > MOST_KEPT) {
                Unexamined oldest = all.removeFirst();
                all.set(0, oldest.and(all.getFirst()));
            }
        }
        return all;
    }

    /** The least that takes in both. */
    public Unexamined and(Unexamined other) {
        return new Unexamined(
                Objects.equals(collection, other.collection) ? collection : null,
                from.min(other.from),
                through.max(other.through));
    }

    public Optional<Unexamined> between(ClusterTime after, ClusterTime last) {
        return Optional.of(new Unexamined(collection, from.max(after.next()), through.min(last)))
                .filter(part -> !part.from.isAfter(part.through));
    }

    private boolean continues(Unexamined earlier) {
        return Objects.equals(collection, earlier.collection)
                && from.seconds() - earlier.through.seconds() <= JOINED_WITHIN_SECONDS;
    }
}
