package cutline.log;

import cutline.archive.Archive;
import cutline.archive.Epoch;
import cutline.archive.Group;
import java.util.Optional;

/**
 * An epoch counts only for the membership that it began in. A shard can leave the cluster and join again between two of
 * its agents' looks at {@code config.shards}, and only the config group's log shows that.
 */
public final class Rejoining {
    private Rejoining() {}

    /** Whether the shard's open epoch began before the shard last joined. */
    public static boolean outdatesEpochOf(Group shard, Archive archive) {
        Optional<Epoch> own = openEpoch(shard, archive);
        return own.isPresent()
                && archive.ledger().read().groups().stream()
                        .filter(Group::leads)
                        .flatMap(config -> openEpoch(config, archive).stream())
                        .flatMap(epoch -> epoch.shards().stream())
                        .anyMatch(member -> member.shard().equals(shard.shard())
                                && member.since().isAfter(own.get().start()));
    }

    private static Optional<Epoch> openEpoch(Group group, Archive archive) {
        return archive.log(group.id()).tail().state().openEpoch();
    }
}
