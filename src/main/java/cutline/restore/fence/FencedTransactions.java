package cutline.restore.fence;

import com.google.common.util.concurrent.Uninterruptibles;
import com.mongodb.MongoException;
import com.mongodb.client.ClientSession;
import cutline.job.HeldLease;
import cutline.mongo.Endpoint;
import cutline.mongo.MajorityCommit;
import cutline.mongo.Server;
import dev.failsafe.Failsafe;
import dev.failsafe.RetryPolicy;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.bson.BsonDocument;

/** Commits transactions behind a {@link TransactionFence}. Threads take turns at its lanes. */
public final class FencedTransactions {
    private final TransactionFence fence;
    private final HeldLease heldLease;
    private final RetryPolicy<Object> retry;
    private final BlockingQueue<Integer> freeLanes = new LinkedBlockingQueue<>(
            IntStream.range(0, TransactionFence.LANES).boxed().toList());

    /** Sends one write of a transaction past the write block, and returns how many documents it changed. */
    public interface Sender {
        int send(String db, BsonDocument command);
    }

    /** A transaction is tried for {@code patience}. That should outlast an election, as a successor has more to redo. */
    public FencedTransactions(TransactionFence fence, HeldLease heldLease, Duration patience) {
        this.fence = fence;
        this.heldLease = heldLease;
        this.retry = RetryPolicy.builder()
                .handle(MongoException.class)
                .withBackoff(Duration.ofMillis(10), Duration.ofMillis(500))
                .withMaxAttempts(-1)
                .withMaxDuration(patience)
                .build();
    }

    /** {@code writes} may run again after it has committed. Its tries share a lane, so none can commit after a later one. */
    public void commit(Consumer<Sender> writes) {
        commitIf(
                sender -> {
                    writes.accept(sender);
                    return true;
                },
                (_, _) -> false);
    }

    /**
     * The same, but false if {@code writes} returns false, which aborts it.
     *
     * @param givesUp is told of each failed try and the time spent so far. If it returns true, the result is false
     */
    public boolean commitIf(Predicate<Sender> writes, BiPredicate<MongoException, Duration> givesUp) {
        int lane = Uninterruptibles.takeUninterruptibly(freeLanes);
        try {
            return Failsafe.with(retry).get(tries -> {
                try {
                    return heldLease.waiting(
                            () -> fence.group().server().inSession(session -> attempt(session, lane, writes)));
                } catch (MongoException e) {
                    if (givesUp.test(e, tries.getElapsedTime())) {
                        return false;
                    }
                    throw e;
                }
            });
        } finally {
            freeLanes.add(lane);
        }
    }

    private boolean attempt(ClientSession session, int lane, Predicate<Sender> writes) {
        Endpoint group = fence.group();
        Endpoint.startTransaction(session);
        if (group.writeIn(session, Server.ADMIN, fence.updateFor(lane)) != 1) {
            throw fence.lost();
        }
        if (!writes.test((db, command) -> group.writeIn(session, db, group.bypassing(command)))) {
            session.abortTransaction();
            return false;
        }
        MajorityCommit.commit(group, session);
        return true;
    }
}
