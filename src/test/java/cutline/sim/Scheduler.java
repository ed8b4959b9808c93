package cutline.sim;

import java.time.Duration;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;

/**
 * Runs blocking code on many threads, one thread at a time and in simulated time. A thread gives way only by sleeping,
 * so the order of events follows from the seed alone.
 */
final class Scheduler {
    /** Unwinds a thread whose process has crashed, or whose simulation is over. Product code catches no errors. */
    static final class Stop extends Error {
        Stop() {
            super(null, null, false, false);
        }
    }

    private record Wake(long atNanos, long order, Semaphore thread) {}

    private static final ScopedValue<Scheduler> RUNNING = ScopedValue.newInstance();

    private final ScopedValue<Semaphore> current = ScopedValue.newInstance();
    private final PriorityQueue<Wake> wakes =
            new PriorityQueue<>(Comparator.comparingLong(Wake::atNanos).thenComparingLong(Wake::order));
    private final CountDownLatch allEnded = new CountDownLatch(1);
    private volatile long nowNanos;
    private long order;
    private boolean over;
    private Throwable failure;

    Duration now() {
        return Duration.ofNanos(nowNanos);
    }

    /** False on threads that product code starts for reading ahead. */
    boolean isSimulated() {
        return current.isBound();
    }

    /** Runs {@code main} and whatever it spawns, until {@code main} returns or any thread throws. */
    void run(Runnable main) throws Throwable {
        spawn(() -> {
            main.run();
            over = true;
        });
        passOn();
        allEnded.await();
        if (failure != null) {
            throw failure;
        }
    }

    void spawn(Runnable task) {
        Semaphore turn = new Semaphore(0);
        wakes.add(new Wake(nowNanos, order++, turn));
        Thread.startVirtualThread(() -> {
            turn.acquireUninterruptibly();
            try {
                if (!over) {
                    ScopedValue.where(current, turn).where(RUNNING, this).run(task);
                }
            } catch (Stop stopped) {
                // The thread has ended as it was told to.
            } catch (Throwable thrown) {
                fail(thrown);
            }
            passOn();
        });
    }

    void sleep(Duration duration) {
        if (!over) {
            Semaphore turn = current.get();
            wakes.add(new Wake(nowNanos + duration.toNanos(), order++, turn));
            passOn();
            turn.acquireUninterruptibly();
        }
        if (over) {
            throw new Stop();
        }
    }

    /** Ends the calling thread's run with {@code thrown}, even if product code then catches it, as a job's turn does. */
    static void failRun(Throwable thrown) {
        if (RUNNING.isBound()) {
            RUNNING.get().fail(thrown);
        }
    }

    private void fail(Throwable thrown) {
        failure = over ? failure : thrown;
        over = true;
    }

    private void passOn() {
        Wake next = wakes.poll();
        if (next == null) {
            allEnded.countDown();
        } else {
            nowNanos = next.atNanos();
            next.thread().release();
        }
    }
}
