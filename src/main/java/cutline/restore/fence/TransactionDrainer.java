package cutline.restore.fence;

import com.google.common.base.Stopwatch;
import cutline.bson.Fields;
import cutline.mongo.Endpoint;
import cutline.mongo.Sessions;
import dev.failsafe.Failsafe;
import dev.failsafe.RetryPolicy;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.bson.BsonDocument;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gets transactions out of the write block's way. The block waits for a lock that every open transaction
 * holds, and everything else queues behind it, including the commands that would end those transactions.
 *
 * <p>A prepared transaction cannot be aborted, so a {@link TransactionGate} lets those finish before the block is asked for. If
 * one is caught all the same, the block's request is ended, and the config group sends it again. Other transactions get a
 * moment, and are then aborted. One that stays prepared waits for something else, such as a frozen member, and holding
 * other writers back does not help it.
 *
 * <p>It looks and ends sessions through a router. On 7.0 the block makes a shard forget its users just before it asks for
 * the lock, so that a direct command would queue too.
 */
public final class TransactionDrainer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(TransactionDrainer.class);
    private static final Duration LOOK_EVERY = Duration.ofMillis(50);
    private static final Duration UNTIL_THE_NEXT_REQUEST = Duration.ofSeconds(30);
    private static final Duration TIME_TO_FINISH = Duration.ofSeconds(2);
    private static final Duration TIME_TO_COMMIT = Duration.ofSeconds(5);
    private static final int ENDINGS_AT_ONCE = 32;
    private static final BsonDocument PRESENT = Fields.of("$exists", true);
    private static final BsonDocument WAITING_REQUEST = Fields.of(
            "waitingForLock",
            true,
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

    private final Hosts hosts;
    private final CountDownLatch closed = new CountDownLatch(1);
    private final Map<Endpoint, Semaphore> endingsByServer = new HashMap<>();
    private final Map<Endpoint, TransactionGate> gates = new HashMap<>();

    private final Stopwatch sinceFirstEnding = Stopwatch.createUnstarted();

    private TransactionDrainer(Hosts hosts) {
        this.hosts = hosts;
    }

    public static TransactionDrainer start(Hosts hosts, boolean blocking) {
        TransactionDrainer drainer = new TransactionDrainer(hosts);
        if (blocking) {
            drainer.attempt(drainer::drain);
        }
        Thread.startVirtualThread(drainer::attend);
        return drainer;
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
            openGates();
        }
    }

    private void attempt(Runnable step) {
        try {
            step.run();
        } catch (RuntimeException e) {
            LOG.debug("could not make way for the write block", e);
        }
    }

    /** Not for long, as the block first waits for DDL commands, which a gate holds back too. */
    private void drain() {
        if (hosts.isSharded() && !operations(OPEN).isEmpty()) {
            lockGates(TIME_TO_FINISH.multipliedBy(2));
            Failsafe.with(FOR_A_MOMENT)
                    .get(() -> gates.values().stream().allMatch(TransactionGate::isLocked)
                            && operations(PREPARED).isEmpty());
        }
    }

    private void look() {
        Duration tried = sinceFirstEnding.elapsed();
        boolean futile = tried.compareTo(TIME_TO_COMMIT) > 0
                && !Sessions.preparedFor(hosts.router(), tried).isEmpty();
        if (futile) {
            openGates();
        }
        List<BsonDocument> waiting = operations(WAITING_REQUEST);
        if (waiting.isEmpty()) {
            return;
        }
        if (!operations(PREPARED).isEmpty()) {
            if (!sinceFirstEnding.isRunning()) {
                sinceFirstEnding.start();
            }
            if (!futile) {
                lockGates(UNTIL_THE_NEXT_REQUEST);
            }
            bothWays(waiting, server -> Sessions.end(server, waiting));
            return;
        }
        openGates(); // The requests now keep new transactions out by themselves.
        long micros = waiting.getFirst().getNumber("microsecs_running").longValue();
        if (micros > TimeUnit.MICROSECONDS.convert(TIME_TO_FINISH)) {
            bothWays(waiting, server -> Sessions.abortTransactions(server, STUCK));
        }
    }

    /** A router passes the end of a session on to every member, and waits for one that is frozen. So the shards are told too. */
    private void bothWays(List<BsonDocument> waiting, Consumer<Endpoint> ending) {
        inBackground(hosts.router(), ENDINGS_AT_ONCE, ending);
        waiting.stream()
                .filter(request -> request.isString("shard"))
                .map(request -> Fields.text(request, "shard"))
                .distinct()
                .forEach(shard -> inBackground(hosts.shard(shard), 1, ending));
    }

    private void inBackground(Endpoint server, int atOnce, Consumer<Endpoint> ending) {
        Semaphore endings = endingsByServer.computeIfAbsent(server, _ -> new Semaphore(atOnce));
        if (endings.tryAcquire()) {
            Thread.startVirtualThread(() -> {
                attempt(() -> ending.accept(server));
                endings.release();
            });
        }
    }

    private List<BsonDocument> operations(BsonDocument match) {
        return Sessions.operations(hosts.router(), match);
    }

    private void lockGates(Duration limit) {
        gates.values().removeIf(TransactionGate::hasOpened);
        for (Endpoint group : hosts.dataGroups()) {
            gates.computeIfAbsent(group, _ -> TransactionGate.lock(group, hosts.router(), limit));
        }
    }

    private void openGates() {
        gates.values().forEach(TransactionGate::close);
        gates.clear();
    }
}
