package cutline.restore;

import com.google.common.util.concurrent.Uninterruptibles;
import com.mongodb.MongoException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;

/** An application that keeps making one write, whatever the answer, until it is closed. */
final class RepeatedWrite implements AutoCloseable {
    private final AtomicBoolean closed = new AtomicBoolean();
    private final AtomicInteger accepted = new AtomicInteger();
    private final Thread thread;

    RepeatedWrite(Duration gap, Runnable write) {
        write.run();
        thread = Thread.startVirtualThread(() -> {
            while (!closed.get()) {
                try {
                    write.run();
                    accepted.incrementAndGet();
                } catch (MongoException refused) {
                    // A restore is blocking writes, or has just given the name to a view.
                }
                Uninterruptibles.sleepUninterruptibly(gap);
            }
        });
    }

    int accepted() {
        return accepted.get();
    }

    @Override
    public void close() {
        closed.set(true);
        Uninterruptibles.joinUninterruptibly(thread);
    }
}
