package cutline.restore.rewind;

import com.mongodb.MongoException;
import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.mongo.ErrorCodes;
import cutline.restore.audit.PrimaryMoves;
import cutline.restore.protocol.MoveLimit;
import cutline.restore.route.RestoreContext;
import java.time.Duration;
import java.util.Objects;
import java.util.function.Supplier;

/**
 * Takes a rewind that has begun to change live data past a client's {@code movePrimary}, which no block stops. While that runs,
 * the database's unsharded collections take no writes. Afterwards they are copies that nothing has verified, staging included.
 */
record MovedDatabases(RestoreContext job) {
    private static final Duration LOOK_EVERY = Duration.ofMillis(250);

    /**
     * For the leader. If {@code step} fails after a move, it is repeated with an order to stage everything again.
     */
    <T> T leading(Rounds rounds, Supplier<T> step) {
        ClusterTime since =
                Objects.requireNonNull(rounds.dispatcher().state().block().at());
        MoveLimit limit = null;
        while (true) {
            try {
                return step.get();
            } catch (MongoException e) {
                throw afterAnyMove(e);
            } catch (Failure failure) {
                if (!hasMovedSince(since)) {
                    throw failure;
                }
                // From the first move on, as the step itself may rightly take long.
                limit = Objects.requireNonNullElseGet(
                        limit, () -> new MoveLimit(job.context().clock()));
                limit.check();
                since = job.target().now();
                job.heldLease().post("staging again after a client's movePrimary, as " + failure.getMessage());
                rounds.orderStagingAgain();
            }
        }
    }

    /** Waits for a move that is running. A shard's failure would be final, so it asks before it reports one. */
    boolean hasMovedSince(ClusterTime time) {
        awaitEnd();
        return moves().hasEndedSince(time, job.request().scope()::touches);
    }

    /** Holds {@code thrown} back until a move that has caused it is over, so that a long one costs a single attempt. */
    MongoException afterAnyMove(MongoException thrown) {
        if (thrown.getCode() == ErrorCodes.MOVE_PRIMARY_IN_PROGRESS) {
            awaitEnd();
        }
        return thrown;
    }

    private void awaitEnd() {
        MoveLimit limit = new MoveLimit(job.context().clock());
        while (moves().isRunning(job.request().scope()::touches)) {
            limit.check();
            job.heldLease().note("waiting for a movePrimary to end");
            job.heldLease().pause(LOOK_EVERY);
        }
    }

    private PrimaryMoves moves() {
        return new PrimaryMoves(job.hosts());
    }
}
