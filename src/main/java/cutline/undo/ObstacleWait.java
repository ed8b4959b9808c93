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

/** Waits for clients' transactions and for moving ranges to get out of an undo's way. The lock is held meanwhile, so there is a limit. */
final class ObstacleWait {
    private static final String LIFETIME = "transactionLifetimeLimitSeconds";

    /** The server looks for expired transactions at least once a minute. The rest is to meet a gap before the next one. */
    private static final Duration BEYOND_LIFETIME = Duration.ofMinutes(2);

    private static final Duration POLL = Duration.ofSeconds(1);

    private final UndoContext context;
    private final Supplier<Duration> deadline = Suppliers.memoize(this::deadline);

    ObstacleWait(UndoContext context) {
        this.context = context;
    }

    /** False, and at once, when it has waited long enough. */
    boolean pause() {
        if (deadline.get().compareTo(context.clock().uptime()) <= 0) {
            return false;
        }
        context.lease().note("waiting for documents that are locked or moving");
        context.lease().pause(POLL);
        return true;
    }

    private Duration deadline() {
        Duration lifetime = Collections.max(
                Parallel.map(Hosts.SIDE_BY_SIDE, context.hosts().dataGroups(), ObstacleWait::lifetimeOn));
        return context.clock().uptime().plus(lifetime).plus(BEYOND_LIFETIME);
    }

    private static Duration lifetimeOn(Endpoint shard) {
        return Duration.ofSeconds(shard.run(Server.ADMIN, Fields.of("getParameter", 1, LIFETIME, 1))
                .getNumber(LIFETIME)
                .longValue());
    }
}
