package cutline.restore.target;

import com.google.common.util.concurrent.Uninterruptibles;
import com.mongodb.MongoException;
import cutline.bson.Fields;
import cutline.mongo.Server;
import dev.failsafe.Failsafe;
import dev.failsafe.RetryPolicy;
import java.time.Duration;
import org.bson.BsonDocument;

/**
 * Sends an {@code applyOps} that holds commands. The server takes its global lock for that, which waits for every open
 * transaction while everything else queues, the commits of prepared transactions too. So each try is short, and after the
 * first a {@link Turnstile} lets the open transactions end beforehand.
 */
final class GlobalLock {
    static final int COMMANDS_AT_ONCE = 20;

    private static final Duration ONE_TRY = Duration.ofMillis(300);
    private static final Duration LONGEST_TRY = Duration.ofSeconds(2);
    private static final RetryPolicy<Object> RETRY = RetryPolicy.builder()
            .handleIf(ServerErrors::passes)
            .withBackoff(Duration.ofMillis(100), Duration.ofSeconds(2))
            .withMaxAttempts(-1)
            .withMaxDuration(Duration.ofSeconds(20))
            .build();

    private GlobalLock() {}

    static void apply(Endpoint group, BsonDocument applyOps) {
        Failsafe.with(RETRY).run(context -> {
            String election = group.election();
            int tries = context.getAttemptCount();
            if (tries > 0) {
                drainTransactions(group);
            }
            BsonDocument command = group.bypassing(applyOps);
            // In the default mode a mongod aborts if the collection has an index build. In this one the build is
            // aborted.
            command.putAll(Fields.of("oplogApplicationMode", "InitialSync"));
            // The time limit would cover the wait for a majority too.
            command.putAll(Fields.of(
                    "maxTimeMS",
                    Math.min(ONE_TRY.toMillis() * (tries + 1), LONGEST_TRY.toMillis()),
                    "writeConcern",
                    Fields.of("w", 1)));
            group.send(Server.ADMIN, command);
            group.awaitMajority();
            if (!group.election().equals(election)) {
                throw new MongoException("an election may have undone a command");
            }
        });
    }

    private static void drainTransactions(Endpoint group) {
        if (!Sessions.operations(group, Fields.of("transaction.parameters.autocommit", false))
                .isEmpty()) {
            try (Turnstile _ = Turnstile.lock(group, group, ONE_TRY.multipliedBy(2))) {
                Uninterruptibles.sleepUninterruptibly(ONE_TRY);
            }
        }
    }
}
