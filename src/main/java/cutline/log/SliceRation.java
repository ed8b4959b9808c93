package cutline.log;

import cutline.base.Clock;
import cutline.control.ControlSnapshot;
import cutline.store.ObjectStore;
import cutline.store.ThrottledCalls;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Makes slices fewer and longer while a restore runs on a store that throttles the log itself. Each slice takes four
 * requests, and as many again of a rewind that reads it, so short ones would use up a low limit.
 */
final class SliceRation {
    private static final Duration SLICE_EVERY = Duration.ofSeconds(10);
    private static final Duration LASTS = Duration.ofMinutes(2);

    private final ObjectStore store;
    private final Clock clock;
    private Duration committedAt = Duration.ZERO;
    private @Nullable Duration throttledAt;

    SliceRation(ObjectStore store, Clock clock) {
        this.store = store;
        this.clock = clock;
    }

    void commit(Runnable commit) {
        committedAt = clock.uptime();
        if (ThrottledCalls.areAmong(commit) && store.isThrottling()) {
            throttledAt = clock.uptime();
        }
    }

    /** Of a slice that no operation is waiting for. */
    boolean allowsSlice(ControlSnapshot controlSnapshot) {
        return throttledAt == null
                || !controlSnapshot.isRestoring()
                || clock.since(throttledAt).compareTo(LASTS) >= 0
                || clock.since(committedAt).compareTo(SLICE_EVERY) >= 0;
    }
}
