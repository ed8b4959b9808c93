package cutline.log;

import cutline.archive.Archive;
import cutline.archive.Epoch;
import cutline.archive.Group;
import cutline.archive.Membership;
import cutline.base.ClusterTime;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * When a shard joined, by the config group's stored log. Every later time needs that shard, so its log and its first image
 * start there if its member's oplog reaches that far back.
 */
public final class Joining {
    private Joining() {}

    /** Empty if the log does not list the shard yet, and {@link ClusterTime#MIN} if it joined before that log's epoch. */
    public static Optional<ClusterTime> timeOf(Group shard, Archive archive) {
        Optional<Epoch> config = archive.ledger().read().leadingGroup().flatMap(leader -> openEpoch(leader, archive));
        return config.isEmpty()
                ? Optional.of(ClusterTime.MIN)
                : config.get().shards().stream()
                        .filter(member -> member.shard().equals(shard.shard())
                                && member.until().equals(ClusterTime.MAX))
                        .map(Membership::since)
                        .findAny();
    }

    /** Whether nothing since {@code joined} has been logged under the shard's name, by any replica set {@code among} these. */
    static boolean isUnloggedSince(ClusterTime joined, Group shard, Predicate<Group> among, Archive archive) {
        return archive.ledger().read().groups().stream()
                .filter(group -> group.shard().equals(shard.shard()) && among.test(group))
                .allMatch(group ->
                        archive.log(group.id()).tail().state().settled().isBefore(joined));
    }

    /**
     * Whether the shard's open epoch began before the shard last joined. An epoch counts only for the membership that it began
     * in. A shard can leave and join again between two of its agents' looks at {@code config.shards}.
     */
    public static boolean outdatesEpochOf(Group shard, Archive archive) {
        return openEpoch(shard, archive)
                .flatMap(own -> timeOf(shard, archive).filter(joined -> joined.isAfter(own.start())))
                .isPresent();
    }

    private static Optional<Epoch> openEpoch(Group group, Archive archive) {
        return archive.log(group.id()).tail().state().openEpoch();
    }
}
