package cutline.restore.fence;

import com.google.common.collect.Comparators;
import com.google.common.util.concurrent.Uninterruptibles;
import com.mongodb.MongoException;
import com.mongodb.MongoOperationTimeoutException;
import cutline.bson.Fields;
import cutline.mongo.Endpoint;
import cutline.mongo.ErrorCodes;
import cutline.mongo.Rejected;
import cutline.mongo.Server;
import cutline.mongo.Sessions;
import dev.failsafe.Failsafe;
import dev.failsafe.RetryPolicy;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.bson.BsonDocument;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends an {@code applyOps} that holds commands. The server takes its global lock for that, which waits for every open
 * transaction while everything else queues, the commits of prepared transactions too. So each try is short, and none
 * is made while a long transaction is open.
 */
public final class GlobalLock {
    static final int COMMANDS_AT_ONCE = 20;

    /** By then the server has aborted any one transaction. */
    public static final Duration USUAL_PATIENCE = Duration.ofSeconds(100);

    private static final Logger LOG = LoggerFactory.getLogger(GlobalLock.class);
    private static final Duration FIRST_TRY = Duration.ofMillis(300);
    private static final int LONGEST_TRY_FACTOR = 6;
    /** These abort no client's transaction. */
    private static final int POLITE_TRIES = 2;

    private static final Duration LOOK_EVERY = Duration.ofMillis(50);
    private static final BsonDocument OPEN = Fields.of("transaction.parameters.autocommit", false);
    private static final BsonDocument PREPARED =
            Fields.of("transaction.timePreparedMicros", Fields.of("$exists", true));
    /** Longer than a try can have held a transaction up. One that has outlived the polite tries is long too. */
    private static final Duration ALWAYS_LONG = Duration.ofSeconds(5);

    private GlobalLock() {}

    /** It is {@link Rejected} if the lock could not be had within {@code patience}. */
    static void apply(Endpoint group, BsonDocument applyOps, Duration patience) {
        apply(group, applyOps, patience, command -> group.send(Server.ADMIN, command));
    }

    /** {@code sender} is given each try. {@code applyOps} needs a comment that no other command has. */
    public static void apply(Endpoint group, BsonDocument applyOps, Duration patience, Consumer<BsonDocument> sender) {
        RetryPolicy<Boolean> untilLocked = RetryPolicy.<Boolean>builder()
                .handleResult(false)
                .abortOn(RuntimeException.class)
                .withBackoff(Duration.ofMillis(100), Duration.ofSeconds(2))
                .withMaxAttempts(-1)
                .withMaxDuration(patience)
                .build();
        if (!Failsafe.with(untilLocked).get(context -> {
            Duration limit = FIRST_TRY.multipliedBy(Math.min(context.getAttemptCount() + 1, LONGEST_TRY_FACTOR));
            return Endpoint.retrying(() -> context.getAttemptCount() < POLITE_TRIES
                    ? !hasLongTransaction(group, limit) && send(group, applyOps, limit, sender)
                    : !hasLongTransaction(group, Comparators.min(context.getElapsedTime(), ALWAYS_LONG))
                            && sendThroughTransactions(group, applyOps, limit, sender));
        })) {
            throw new Rejected("open transactions kept the target from changing a definition", ErrorCodes.TIME_LIMIT);
        }
    }

    /** A try would only wait in vain for one that has been open for {@code span}. */
    private static boolean hasLongTransaction(Endpoint group, Duration span) {
        BsonDocument old =
                Fields.of("transaction.timeOpenMicros", Fields.of("$gt", TimeUnit.MICROSECONDS.convert(span)));
        if (Sessions.operations(group, old).isEmpty()) {
            return false;
        }
        if (BlockRequests.isBlocked(group)) {
            Sessions.abortTransactions(group, old); // As setting the block does.
        }
        return true;
    }

    /**
     * Under steady traffic some transaction is always open, and it cannot commit while the command waits. So new ones are
     * held back, the prepared ones finish, and those still open once the command is waiting are aborted.
     */
    private static boolean sendThroughTransactions(
            Endpoint group, BsonDocument applyOps, Duration limit, Consumer<BsonDocument> sender) {
        AtomicBoolean answered = new AtomicBoolean();
        try (TransactionGate gate = TransactionGate.lock(group, group, limit.multipliedBy(2))) {
            Uninterruptibles.sleepUninterruptibly(LOOK_EVERY);
            if (!Failsafe.with(polling(limit))
                    .get(() -> gate.isLocked()
                            && Sessions.operations(group, PREPARED).isEmpty())) {
                return false;
            }
            Thread.startVirtualThread(() -> abortWhileWaiting(group, applyOps, answered));
            return send(group, applyOps, limit, sender);
        } finally {
            answered.set(true);
        }
    }

    /** The gate's own transaction is among them. */
    private static void abortWhileWaiting(Endpoint group, BsonDocument applyOps, AtomicBoolean answered) {
        BsonDocument waiting = Fields.of("command.comment", applyOps.getString("comment"), "waitingForLock", true);
        try {
            while (!answered.get()) {
                if (!Sessions.operations(group, waiting).isEmpty()) {
                    Sessions.abortTransactions(group, OPEN);
                }
                Uninterruptibles.sleepUninterruptibly(LOOK_EVERY);
            }
        } catch (RuntimeException e) {
            LOG.debug("could not make way for a command", e);
        }
    }

    private static RetryPolicy<Boolean> polling(Duration limit) {
        return RetryPolicy.<Boolean>builder()
                .handleResult(false)
                .abortOn(RuntimeException.class)
                .withDelay(LOOK_EVERY)
                .withMaxAttempts(-1)
                .withMaxDuration(limit)
                .build();
    }

    private static boolean send(Endpoint group, BsonDocument applyOps, Duration limit, Consumer<BsonDocument> sender) {
        String election = group.election();
        BsonDocument command = group.bypassing(applyOps);
        // In the default mode a mongod aborts if the collection has an index build. In this one the build is aborted.
        command.putAll(Fields.of("oplogApplicationMode", "InitialSync"));
        // The time limit would cover the wait for a majority too.
        command.putAll(Fields.of("maxTimeMS", limit.toMillis(), "writeConcern", Fields.of("w", 1)));
        try {
            sender.accept(command);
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
