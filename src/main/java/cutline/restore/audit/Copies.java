package cutline.restore.audit;

import cutline.base.ClusterTime;
import cutline.past.Descent;
import cutline.past.Descent.Copy;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;

/** What {@link PrimaryMoves} has found. The oplog shows the making of a copy as it shows a client's work, so only the time tells them apart. */
public final class Copies {

    private final Map<UUID, Copy> byCopy = new HashMap<>();

    Copies(Descent descent) {
        // A move that failed has left a copy too, so the latest counts.
        Map<UUID, Copy> byOriginal = new HashMap<>();
        descent.copies(Set.of(Descent.Kind.MOVE_PRIMARY)).forEach(copy -> byOriginal.put(copy.original(), copy));
        byOriginal.values().forEach(copy -> byCopy.put(copy.copy(), copy));
    }

    /** For each of {@code collections} that was moved, its copy. */
    public Map<UUID, UUID> of(Set<UUID> collections) {
        Map<UUID, UUID> copies = new HashMap<>();
        byCopy.values().stream()
                .filter(copy -> collections.contains(copy.original()))
                .forEach(copy -> copies.put(copy.original(), copy.copy()));
        return copies;
    }

    /** {@code collections} and all that they were copied from, whose writes they have taken along. */
    public Set<UUID> withOriginals(Set<UUID> collections) {
        Set<UUID> all = new HashSet<>();
        collections.forEach(collection -> lineage(collection).forEach(all::add));
        return all;
    }

    /** The same for a collection and all its copies. */
    public UUID firstOriginal(UUID collection) {
        return lineage(collection).toList().getLast();
    }

    /** What was logged for {@code collection} up to this time is a move's own: it has filled the copy when it drops the original, and no client has reached it. Empty if it is no copy. */
    public Optional<ClusterTime> completeAt(UUID collection) {
        return Optional.ofNullable(byCopy.get(collection)).map(Copy::completeAt);
    }

    private Stream<UUID> lineage(UUID collection) {
        Copy made = byCopy.get(collection);
        return Stream.concat(Stream.of(collection), made == null ? Stream.empty() : lineage(made.original()));
    }
}
