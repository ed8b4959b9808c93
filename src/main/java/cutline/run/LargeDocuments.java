package cutline.run;

import com.google.common.annotations.VisibleForTesting;
import cutline.base.Parallel;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;

/**
 * A stream of documents holds each several times over, which for the largest comes to about 100 MB. An agent's heap has
 * room for one such stream beside its log's, so all the other jobs of a process take turns.
 */
public final class LargeDocuments {
    public static final int BYTES = 2 << 20;

    private static final ReentrantLock TURN = new ReentrantLock(true);

    private LargeDocuments() {}

    /** A block is at least one document. */
    public static boolean areIn(List<RunRef> runs) {
        return runs.stream().anyMatch(run -> run.largestBlock() > BYTES);
    }

    /** Runs {@code work}, which reads {@code runs}, after waiting for the turn if they call for it. */
    public static <T> T inTurnFor(List<RunRef> runs, Supplier<T> work) {
        return inTurnIf(areIn(runs), () -> {}, work);
    }

    /** Runs {@code work}, after waiting for the turn if it is {@code large}. {@code keepAlive} runs each second of the wait. */
    public static <T> T inTurnIf(boolean large, Runnable keepAlive, Supplier<T> work) {
        if (!large) {
            return work.get();
        }
        awaitTurn(keepAlive);
        try {
            return work.get();
        } finally {
            TURN.unlock();
        }
    }

    public static void runInTurnIf(boolean large, Runnable keepAlive, Runnable work) {
        inTurnIf(large, keepAlive, () -> {
            work.run();
            return large;
        });
    }

    /** Whether the calling thread has it. */
    public static boolean hasTurn() {
        return TURN.isHeldByCurrentThread();
    }

    @VisibleForTesting
    public static boolean isAwaited() {
        return TURN.hasQueuedThreads();
    }

    private static void awaitTurn(Runnable keepAlive) {
        try {
            while (!TURN.tryLock(1, TimeUnit.SECONDS)) {
                keepAlive.run();
            }
        } catch (InterruptedException e) {
            throw Parallel.cancelled();
        }
    }
}
