package cutline.archive;

import cutline.base.ClusterTime;
import java.util.Comparator;
import java.util.Optional;

/**
 * What is stored of one group cannot be relied on after {@code after}, until it has an image that starts after {@code
 * latest}. While it has none, the agents start a backup, and any backup copies the group.
 *
 * @param group its id
 * @param after the last time that is still good; {@link ClusterTime#MAX} to ask for an image and withdraw nothing
 * @param latest the last time at which the bad part may have come in. Give the same one each time that the same thing is
 *     found, as a later one asks for another image
 */
public record BadHistory(String group, Kind kind, ClusterTime after, ClusterTime latest) {
    public enum Kind {
        /** An object cannot be read. Nothing can have been made from it since, so any later image is sound. */
        DAMAGED,
        /** It reads, but is not what the cluster held. Compaction would carry that along, so only a copy mends it. */
        WRONG
    }

    /** The time of the first image that does not depend on the bad part. */
    public Optional<ClusterTime> mendedAt(GroupView stored, ClusterTime floor) {
        // The copy that mended it expires once a compacted image has taken its place at the floor.
        return stored.storedBases().stream()
                .filter(base -> base.from().isAfter(latest))
                .filter(base -> kind == Kind.DAMAGED
                        || !stored.isCompacted(base)
                        || !base.time().isAfter(floor))
                .map(Base::time)
                .min(Comparator.naturalOrder());
    }

    boolean includes(BadHistory other) {
        return group.equals(other.group)
                && kind == other.kind
                && !after.isAfter(other.after)
                && !latest.isBefore(other.latest);
    }
}
