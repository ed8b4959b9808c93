package cutline.lab.load;

import com.google.common.util.concurrent.Uninterruptibles;
import com.mongodb.MongoException;
import com.mongodb.client.MongoClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Writes at majority in the background: updates of popular shipments, bookings, deletes, scans and transfers. A failed
 * request is counted, and the traffic goes on. The seed fixes each thread's requests but not how threads interleave.
 */
public final class Traffic implements AutoCloseable {
    private static final Duration PAUSE_AFTER_ERROR = Duration.ofMillis(100);

    private final CountDownLatch stopping = new CountDownLatch(1);
    private final List<Thread> threads = new ArrayList<>();
    private final AtomicLong totalWrites = new AtomicLong();
    private Window window = new Window();

    /** At a target rate, a latency runs from when the request was due, so a stall counts for all that it held up. */
    public record Report(
            long writes, long errors, String lastError, Duration elapsed, Duration p50, Duration p99, Duration max) {
        @Override
        public String toString() {
            return "%,d writes in %.1f s, %d errors; latency p50 %.1f ms, p99 %.1f ms, max %.1f ms%s"
                    .formatted(
                            writes,
                            elapsed.toMillis() / 1e3,
                            errors,
                            p50.toNanos() / 1e6,
                            p99.toNanos() / 1e6,
                            max.toNanos() / 1e6,
                            errors == 0 ? "" : "; last error: " + lastError);
        }
    }

    private static final class Window {
        final long startedNanos = System.nanoTime();
        final Latencies latencies = new Latencies();
        long writes;
        long errors;
        String lastError = "";
    }

    private Traffic() {}

    /** The cluster must have been seeded with {@code data}. */
    public static Traffic start(MongoClient client, Tollmere data, TrafficSpec spec) {
        Traffic traffic = new Traffic();
        SplittableRandom random = new SplittableRandom(spec.seed());
        AtomicLong nextShipment = new AtomicLong(data.shipments());
        for (int i = 0; i < spec.threads(); i++) {
            Clerk clerk = new Clerk(client, data, spec, random.split(), nextShipment);
            traffic.threads.add(Thread.ofPlatform().daemon().name("clerk-" + i).start(() -> traffic.work(clerk, spec)));
        }
        return traffic;
    }

    /** Documents changed since the start. */
    public long writes() {
        return totalWrites.get();
    }

    /** What happened since the last report, or since the start. */
    public synchronized Report report() {
        Window past = window;
        window = new Window();
        return new Report(
                past.writes,
                past.errors,
                past.lastError,
                Duration.ofNanos(window.startedNanos - past.startedNanos),
                past.latencies.percentile(50),
                past.latencies.percentile(99),
                past.latencies.percentile(100));
    }

    /** Returns once no request is in flight. */
    public Report stop() {
        close();
        return report();
    }

    @Override
    public void close() {
        stopping.countDown();
        threads.forEach(Uninterruptibles::joinUninterruptibly);
    }

    private void work(Clerk clerk, TrafficSpec spec) {
        boolean paced = spec.writesPerSecond() != TrafficSpec.FLAT_OUT;
        long nanosPerWrite = paced ? TimeUnit.SECONDS.toNanos(spec.threads()) / spec.writesPerSecond() : 0;
        long due = System.nanoTime();
        while (!Uninterruptibles.awaitUninterruptibly(stopping, due - System.nanoTime(), TimeUnit.NANOSECONDS)) {
            try {
                int writes = clerk.request();
                succeeded(writes, System.nanoTime() - due);
                due = paced ? due + Math.max(1, writes) * nanosPerWrite : System.nanoTime();
            } catch (MongoException e) {
                failed(e);
                due = System.nanoTime() + PAUSE_AFTER_ERROR.toNanos();
            }
        }
    }

    private synchronized void succeeded(int writes, long nanos) {
        totalWrites.addAndGet(writes);
        window.writes += writes;
        window.latencies.record(nanos);
    }

    private synchronized void failed(MongoException error) {
        window.errors++;
        window.lastError = String.valueOf(error.getMessage());
    }
}
