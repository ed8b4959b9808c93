package cutline.store;

import cutline.base.Parallel;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * How many calls to one part of a store may be under way. A throttled call keeps its place while it pauses, so the others
 * queue behind it and do not add to the load. The number settles where a tenth to a third of the calls are throttled once, so
 * a stray refusal costs nothing. See journal/throttling-as-a-pace.md.
 */
final class RequestPace {
    /** More than one, so that a single key which is always refused does not stop the rest. */
    private static final int LEAST = 2;

    private static final int UNLIMITED = 4096;
    private static final double GROWTH_PER_CALL = 0.1;
    private static final Duration PAUSE_PER_CALL = Duration.ofMillis(100);
    private static final int MOST_PAUSES = 10;

    private final ResizableSemaphore places = new ResizableSemaphore(UNLIMITED);
    private final Map<Thread, Runnable> queued = new ConcurrentHashMap<>();
    private double allowed = UNLIMITED;
    private volatile @Nullable Duration servedAt;

    void enter() {
        ThrottledCalls.listener().ifPresent(listener -> queued.put(Thread.currentThread(), listener));
        try {
            places.acquire();
        } catch (InterruptedException e) {
            throw Parallel.cancelled();
        } finally {
            queued.remove(Thread.currentThread());
        }
    }

    /** The calls that queue behind a throttled one are throttled too. */
    void reportRefusal() {
        ThrottledCalls.report();
        queued.values().forEach(Runnable::run);
    }

    void leave() {
        places.release();
    }

    /** Before a throttled call's next try. It does not grow with the tries, or newer calls would starve the oldest. */
    Duration pause() {
        return PAUSE_PER_CALL.multipliedBy(Math.clamp(places.inUse(), 1, MOST_PAUSES));
    }

    /** Null if this part has served nothing lately. */
    @Nullable
    Duration servedAt() {
        return servedAt;
    }

    void served(Duration uptime) {
        servedAt = uptime;
    }

    /** The second term favours a process with few calls, so that those which share a limit get like shares. */
    synchronized void speedUp() {
        allow(allowed + GROWTH_PER_CALL + 1 / allowed);
    }

    synchronized void slowDown() {
        allow(Math.min(allowed, places.inUse()) - 1);
    }

    /** Otherwise each call in the queue would need timeouts of its own to find a store dead. */
    synchronized void lift() {
        allow(UNLIMITED);
    }

    private void allow(double calls) {
        allowed = Math.clamp(calls, LEAST, UNLIMITED);
        places.resize((int) allowed);
    }
}
