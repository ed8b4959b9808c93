package cutline.restore.target;

import cutline.bson.Fields;
import dev.failsafe.Failsafe;
import dev.failsafe.RetryPolicy;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.bson.BsonDocument;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gets one group's transactions out of the write block's way. The block waits for a lock that every open transaction
 * holds, and everything else queues behind it, including the commands that would end those transactions.
 *
 * <p>A prepared transaction cannot be aborted, so a {@link Turnstile} lets those finish before the block is asked for. If
 * one is caught all the same, the block's request is ended, and the config group sends it again. Other transactions get a
 * moment, and are then aborted.
 */
final class Usher implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Usher.class);
    private static final Duration LOOK_EVERY = Duration.ofMillis(50);
    private static final Duration UNTIL_THE_NEXT_REQUEST = Duration.ofSeconds(30);
    private static final Duration TIME_TO_FINISH = Duration.ofSeconds(2);
    private static final BsonDocument PRESENT = Fields.of("$exists", true);
    private static final BsonDocument REQUEST = Fields.of(
            "$or",
            List.of(
                    Fields.of("command._shardsvrSetUserWriteBlockMode", PRESENT),
                    Fields.of("command.setUserWriteBlockMode", PRESENT)));
    private static final BsonDocument PREPARED = Fields.of("transaction.timePreparedMicros", PRESENT);
    private static final BsonDocument OPEN = Fields.of("transaction.parameters.autocommit", false);
    private static final BsonDocument STUCK =
            Fields.of("$or", List.of(Fields.of("active", false), Fields.of("waitingForLock", true)));
    private static final RetryPolicy<Boolean> FOR_A_MOMENT = RetryPolicy.<Boolean>builder()
            .handleResult(false)
            .withDelay(LOOK_EVERY)
            .withMaxAttempts(-1)
            .withMaxDuration(TIME_TO_FINISH)
            .build();

    private final Endpoint group;
    private final CountDownLatch closed = new CountDownLatch(1);
    private @Nullable Turnstile turnstile;

    private Usher(Endpoint group) {
        this.group = group;
    }

    static Usher start(Endpoint group, boolean blocking) {
        Usher usher = new Usher(group);
        if (blocking) {
            usher.attempt(usher::drain);
        }
        Thread.startVirtualThread(usher::attend);
        return usher;
    }

    @Override
    public void close() {
        closed.countDown();
    }

    private void attend() {
        try {
            while (!closed.await(LOOK_EVERY.toMillis(), TimeUnit.MILLISECONDS)) {
                attempt(this::look);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        } finally {
            openTurnstile();
        }
    }

    private void attempt(Runnable step) {
        try {
            step.run();
        } catch (RuntimeException e) {
            LOG.debug("could not make way for the write block", e);
        }
    }

    /** Not for long, as the block first waits for DDL commands, which the turnstile holds back too. */
    private void drain() {
        if (!Sessions.operations(group, OPEN).isEmpty()) {
            Turnstile locking = Turnstile.lock(group, TIME_TO_FINISH.multipliedBy(2));
            turnstile = locking;
            Failsafe.with(FOR_A_MOMENT).get(() -> locking.isLocked() && !hasPrepared());
        }
    }

    private void look() {
        List<BsonDocument> waiting = Sessions.operations(group, REQUEST).stream()
                .filter(request -> Fields.flag(request, "waitingForLock", false))
                .toList();
        if (waiting.isEmpty()) {
            return;
        }
        if (hasPrepared()) {
            if (turnstile == null || turnstile.hasOpened()) {
                LOG.info("a prepared transaction and the write block wait for each other; the transaction goes first");
                turnstile = Turnstile.lock(group, UNTIL_THE_NEXT_REQUEST);
            }
            Sessions.end(group, waiting);
            return;
        }
        openTurnstile(); // The request now keeps new transactions out by itself.
        long micros = waiting.getFirst().getNumber("microsecs_running").longValue();
        if (micros > TimeUnit.MICROSECONDS.convert(TIME_TO_FINISH)) {
            Sessions.abortTransactions(group, STUCK);
        }
    }

    private boolean hasPrepared() {
        return !Sessions.operations(group, PREPARED).isEmpty();
    }

    private void openTurnstile() {
        if (turnstile != null) {
            turnstile.close();
            turnstile = null;
        }
    }
}
