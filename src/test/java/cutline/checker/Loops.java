package cutline.checker;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.function.Supplier;

/** Threads that each repeat a step. Closing lets the steps finish, and throws what any of them threw. */
public final class Loops implements AutoCloseable {
    private final CountDownLatch closed = new CountDownLatch(1);
    private final List<CompletableFuture<Void>> loops = new ArrayList<>();

    public void repeat(Supplier<Duration> rest, Runnable step) {
        Runnable loop = () -> {
            while (!Uninterruptibles.awaitUninterruptibly(closed, rest.get())) {
                step.run();
            }
        };
        loops.add(CompletableFuture.runAsync(loop, Thread.ofPlatform().daemon()::start));
    }

    @Override
    public void close() {
        closed.countDown();
        CompletableFuture.allOf(loops.toArray(CompletableFuture[]::new)).join();
    }
}
