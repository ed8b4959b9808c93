package cutline.standby.mirror;

import com.google.common.util.concurrent.Uninterruptibles;
import cutline.job.HeldLease;
import cutline.mongo.Endpoint;
import cutline.mongo.Server;
import cutline.mongo.ServerErrors;
import cutline.restore.fence.TransactionFence;
import dev.failsafe.Failsafe;
import dev.failsafe.RetryPolicy;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.bson.BsonDocument;

/** Commits transactions behind the {@link TransactionFence}. Threads take turns at its lanes. */
final class MirrorTransactions {
    /** Long enough for an election. A successor would have to look up every key of the step. */
    private static final RetryPolicy<Object> RETRY = RetryPolicy.builder()
            .handleIf(ServerErrors::passes)
            .withBackoff(Duration.ofMillis(5), Duration.ofMillis(500))
            .withMaxAttempts(-1)
            .withMaxDuration(Duration.ofSeconds(30))
            .build();

    private final TransactionFence fence;
    private final HeldLease heldLease;
    private final BlockingQueue<Integer> freeLanes = new LinkedBlockingQueue<>(
            IntStream.range(0, TransactionFence.LANES).boxed().toList());

    /** Sends one write of a transaction, and returns how many documents it changed. */
    interface Sender {
        int send(String db, BsonDocument command);
    }

    MirrorTransactions(TransactionFence fence, HeldLease heldLease) {
        this.fence = fence;
        this.heldLease = heldLease;
    }

    /** {@code writes} may run again after it has committed. Its tries share a lane, so none can commit after a later one. */
    void commit(Consumer<Sender> writes) {
        Endpoint group = fence.group();
        int lane = Uninterruptibles.takeUninterruptibly(freeLanes);
        try {
            Failsafe.with(RETRY)
                    .get(() -> heldLease.waiting(() -> group.server().inSession(session -> {
                        Endpoint.startTransaction(session);
                        if (group.writeIn(session, Server.ADMIN, fence.updateFor(lane)) != 1) {
                            throw fence.lost();
                        }
                        writes.accept((db, command) -> group.writeIn(session, db, group.bypassing(command)));
                        session.commitTransaction();
                        return true;
                    })));
        } finally {
            freeLanes.add(lane);
        }
    }
}
