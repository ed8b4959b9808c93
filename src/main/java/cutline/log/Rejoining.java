package cutline.log;

import cutline.archive.Archive;
import cutline.archive.Group;
import cutline.archive.LogState;
import cutline.base.Clock;
import cutline.base.ClusterTime;
import cutline.job.HeldLease;
import java.time.Duration;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/** Finds out, for a log that has learnt of its shard's removal, whether it has already stored times of the next membership. */
record Rejoining(Group shard, Archive archive, BooleanSupplier inCluster, Clock clock) {
    private static final Duration PATIENCE = Duration.ofSeconds(30);
    private static final Duration POLL = Duration.ofMillis(200);

    /** When this same replica set joined again, if the open epoch of {@code log} has that time and it is in the cluster now. */
    Optional<ClusterTime> within(LogState log, HeldLease heldLease) {
        await(() -> !isConfigLogBehind(log.settled()), heldLease);
        return log.openEpoch()
                .flatMap(epoch -> Joining.timeOf(shard, archive)
                        .filter(joined -> !joined.isBefore(epoch.start()) && !joined.isAfter(epoch.settled())))
                // Another replica set may have joined under its name.
                .filter(joined -> await(inCluster, heldLease)
                        && Joining.isUnloggedSince(
                                joined, shard, other -> !other.id().equals(shard.id()), archive));
    }

    private boolean isConfigLogBehind(ClusterTime time) {
        return archive.ledger()
                .read()
                .leadingGroup()
                .filter(leader -> archive.log(leader.id()).tail().state().isBehind(time))
                .isPresent();
    }

    private boolean await(BooleanSupplier condition, HeldLease heldLease) {
        Duration began = clock.uptime();
        while (!condition.getAsBoolean()) {
            if (clock.since(began).compareTo(PATIENCE) >= 0) {
                return false;
            }
            heldLease.progressed();
            heldLease.pause(POLL);
        }
        return true;
    }
}
