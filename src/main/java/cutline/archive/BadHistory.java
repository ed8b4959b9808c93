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

    /** The time from which no image depends on the bad part. */
    public Optional<ClusterTime> mendedAt(GroupView stored) {
        // A copy takes a while, so it can start before a compacted base and still take over from it.
        return stored.succession().reversed().stream()
                .takeWhile(base -> (kind == Kind.DAMAGED ? base.from() : stored.lineOf(base)).isAfter(latest))
                .map(Base::time)
                .min(Comparator.naturalOrder());
    }

    /** Whether an object that cannot be read is needed by any of the times that {@code base} serves. */
    public boolean damages(Base base, GroupView stored) {
        return kind == Kind.DAMAGED
                && group.equals(base.group())
                && !base.from().isAfter(latest)
                && stored.succession().stream()
                        .map(Base::time)
                        .noneMatch(next -> next.isAfter(base.time()) && !next.isAfter(after.next()));
    }

    /** Whether a base for {@code time} that is made from {@code base} could have the bad part, or pass for its mending. */
    public boolean mayEnter(Base base, ClusterTime time, GroupView stored) {
        return group.equals(base.group())
                && time.isAfter(after.min(latest))
                && mendedAt(stored)
                        .filter(mended -> !mended.isAfter(base.time()))
                        .isEmpty();
    }

    boolean includes(BadHistory other) {
        return group.equals(other.group)
                && kind == other.kind
                && !after.isAfter(other.after)
                && !latest.isBefore(other.latest);
    }
}
