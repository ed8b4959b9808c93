package cutline.store;

import cutline.base.Clock;
import cutline.base.Parallel;
import java.time.Duration;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Makes large reads, or large uploads, wait their turn. A link shares itself among its requests, so with too many on a slow one
 * they all time out together, and nothing arrives. The bytes allowed at once double while replies are quick, and halve with
 * each slow one.
 */
public final class LargeTransfers {
    /** At the slowest rate allowed for, requests for this much together end within their timeouts. A larger one goes alone. */
    static final int LEAST_BYTES = 4 << 20;

    private static final int MOST_BYTES = 1 << 30;
    private static final int SMALL_BYTES = 64 << 10;
    private static final Duration QUICK = Duration.ofSeconds(3);
    private static final Duration SLOW = QUICK.multipliedBy(2);

    private final Clock clock;
    private final ResizableSemaphore room;
    private volatile @Nullable Outage lastOutage;

    private record Outage(Duration at, StoreUnavailable failure) {}

    public LargeTransfers(Clock clock) {
        this(clock, 1);
    }

    /** @param firstAtOnce how many large ones may go before any has ended */
    LargeTransfers(Clock clock, int firstAtOnce) {
        this.clock = clock;
        this.room = new ResizableSemaphore(firstAtOnce * LEAST_BYTES);
    }

    public <T> T inTurn(int bytes, Supplier<T> call) {
        if (bytes <= SMALL_BYTES) {
            return call.get();
        }
        int share = Math.min(bytes, LEAST_BYTES);
        Duration queuedAt = clock.uptime();
        try {
            room.acquire(share);
        } catch (InterruptedException e) {
            throw Parallel.cancelled();
        }
        try {
            // Otherwise each call in the queue would take its own timeouts to learn the same.
            Outage outage = lastOutage;
            if (outage != null && outage.at().compareTo(queuedAt) > 0) {
                throw outage.failure().lasting();
            }
            return timed(share, call);
        } finally {
            room.release(share);
        }
    }

    private <T> T timed(int share, Supplier<T> call) {
        Duration began = clock.uptime();
        try {
            T result = call.get();
            if (clock.since(began).compareTo(QUICK) < 0 && room.hasQueuedThreads()) {
                grow(share);
            }
            return result;
        } catch (StoreUnavailable e) {
            if (isSlow(began)) {
                lastOutage = new Outage(clock.uptime(), e);
            }
            throw e;
        } finally {
            if (isSlow(began)) {
                halve();
            }
        }
    }

    private boolean isSlow(Duration began) {
        return clock.since(began).compareTo(SLOW) > 0;
    }

    private synchronized void grow(int bytes) {
        room.resize(Math.min(MOST_BYTES, room.size() + bytes));
    }

    private synchronized void halve() {
        room.resize(Math.max(LEAST_BYTES, room.size() / 2));
    }
}
