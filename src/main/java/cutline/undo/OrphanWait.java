package cutline.undo;

import com.google.common.base.Suppliers;
import cutline.base.Parallel;
import cutline.bson.Fields;
import cutline.mongo.Endpoint;
import cutline.mongo.Server;
import cutline.restore.fence.Hosts;
import java.time.Duration;
import java.util.Collections;
import java.util.function.Supplier;

/** Waits for MongoDB to delete the orphans that are in an undo's way, if it is set to do that soon. The lock is held meanwhile. */
final class OrphanWait {
    private static final String DELAY = "orphanCleanupDelaySecs";
    private static final Duration LONGEST_DELAY = Duration.ofMinutes(1);
    private static final Duration FOR_DELETING = Duration.ofSeconds(30);
    private static final Duration POLL = Duration.ofSeconds(1);

    private final UndoContext context;
    private final Supplier<Duration> deadline = Suppliers.memoize(this::deadline);

    OrphanWait(UndoContext context) {
        this.context = context;
    }

    /** False, and at once, when waiting has no prospect. */
    boolean pause() {
        if (deadline.get().compareTo(context.clock().uptime()) <= 0) {
            return false;
        }
        context.lease().note("waiting for orphans to be deleted");
        context.lease().pause(POLL);
        return true;
    }

    private Duration deadline() {
        Duration delay =
                Collections.max(Parallel.map(Hosts.SIDE_BY_SIDE, context.hosts().dataGroups(), OrphanWait::delayOn));
        Duration now = context.clock().uptime();
        return delay.compareTo(LONGEST_DELAY) > 0 ? now : now.plus(delay).plus(FOR_DELETING);
    }

    private static Duration delayOn(Endpoint shard) {
        return Duration.ofSeconds(shard.run(Server.ADMIN, Fields.of("getParameter", 1, DELAY, 1))
                .getNumber(DELAY)
                .longValue());
    }
}
