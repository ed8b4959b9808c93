package cutline.kit;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeoutException;

/** Closes resources in turn. One that fails or hangs does not keep the later ones, such as a cluster, from closing. */
final class Teardown {
    private final Duration limit;
    private final List<Throwable> failures = new ArrayList<>();

    Teardown(Duration limit) {
        this.limit = limit;
    }

    void close(AutoCloseable resource) {
        FutureTask<Void> closing = new FutureTask<>(() -> {
            resource.close();
            return null;
        });
        Thread thread = Thread.ofPlatform().daemon().name("teardown").start(closing);
        try {
            Uninterruptibles.getUninterruptibly(closing, limit);
        } catch (ExecutionException e) {
            failures.add(e.getCause());
        } catch (TimeoutException e) {
            AssertionError hung = new AssertionError(resource.getClass().getName() + " did not close in " + limit);
            hung.setStackTrace(thread.getStackTrace());
            failures.add(hung);
        }
    }

    void requireAllClosed() {
        if (!failures.isEmpty()) {
            AssertionError error = new AssertionError("closing failed: " + failures, failures.getFirst());
            failures.stream().skip(1).forEach(error::addSuppressed);
            throw error;
        }
    }
}
