package cutline.restore.target;

import com.google.common.util.concurrent.Uninterruptibles;
import com.mongodb.MongoException;
import com.mongodb.MongoOperationTimeoutException;
import cutline.bson.Fields;
import cutline.mongo.ErrorCodes;
import cutline.mongo.Server;
import dev.failsafe.Failsafe;
import dev.failsafe.RetryPolicy;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.bson.BsonDocument;

/**
 * Sends an {@code applyOps} that holds commands. The server takes its global lock for that, which waits for every open
 * transaction while everything else queues, the commits of prepared transactions too. So each try is short, a
 * {@link Turnstile} lets the open transactions end beforehand, and none is made while a long one is open.
 */
final class GlobalLock {
    static final int COMMANDS_AT_ONCE = 20;

    /** By then the server has aborted any one transaction. */
    static final Duration USUAL_PATIENCE = Duration.ofSeconds(100);

    private static final Duration FIRST_TRY = Duration.ofMillis(300);
    private static final int LONGEST_TRY_FACTOR = 6;
    private static final BsonDocument OPEN = Fields.of("transaction.parameters.autocommit", false);

    private GlobalLock() {}

    /** It is {@link Rejected} if the lock could not be had within {@code patience}. */
    static void apply(Endpoint group, BsonDocument applyOps, Duration patience) {
        RetryPolicy<Boolean> untilLocked = RetryPolicy.<Boolean>builder()
                .handleResult(false)
                .abortOn(RuntimeException.class)
                .withBackoff(Duration.ofMillis(100), Duration.ofSeconds(2))
                .withMaxAttempts(-1)
                .withMaxDuration(patience)
                .build();
        if (!Failsafe.with(untilLocked).get(context -> {
            Duration limit = FIRST_TRY.multipliedBy(Math.min(context.getAttemptCount() + 1, LONGEST_TRY_FACTOR));
            return Endpoint.retrying(() -> makeWay(group, limit) && send(group, applyOps, limit));
        })) {
            throw new Rejected("open transactions kept the target from changing a definition", ErrorCodes.TIME_LIMIT);
        }
    }

    /** False if a transaction is open that a try would only wait for in vain. */
    private static boolean makeWay(Endpoint group, Duration limit) {
        if (Sessions.operations(group, OPEN).isEmpty()) {
            return true;
        }
        BsonDocument old =
                Fields.of("transaction.timeOpenMicros", Fields.of("$gt", TimeUnit.MICROSECONDS.convert(limit)));
        if (!Sessions.operations(group, old).isEmpty()) {
            if (BlockRequests.isBlocked(group)) {
                Sessions.abortTransactions(group, old); // As setting the block does.
            }
            return false;
        }
        try (Turnstile _ = Turnstile.lock(group, group, limit)) {
            Uninterruptibles.sleepUninterruptibly(limit.dividedBy(2));
        }
        return true;
    }

    private static boolean send(Endpoint group, BsonDocument applyOps, Duration limit) {
        String election = group.election();
        BsonDocument command = group.bypassing(applyOps);
        // In the default mode a mongod aborts if the collection has an index build. In this one the build is aborted.
        command.putAll(Fields.of("oplogApplicationMode", "InitialSync"));
        // The time limit would cover the wait for a majority too.
        command.putAll(Fields.of("maxTimeMS", limit.toMillis(), "writeConcern", Fields.of("w", 1)));
        try {
            group.send(Server.ADMIN, command);
        } catch (MongoException e) {
            if (e.getCode() == ErrorCodes.TIME_LIMIT || e instanceof MongoOperationTimeoutException) {
                return false;
            }
            throw e;
        }
        group.awaitMajority();
        if (!group.election().equals(election)) {
            throw new MongoException("an election may have undone a command");
        }
        return true;
    }
}
