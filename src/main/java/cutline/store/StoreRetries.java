package cutline.store;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import cutline.base.Clock;
import cutline.store.ForwardingStore.Verb;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends the requests to one store again, whatever its kind. After a passing error a request has a few tries. A throttled one
 * goes on at its {@link RequestPace} for as long as the store serves others, since a store that serves nobody is as good as dead.
 */
final class StoreRetries {
    static final int TRIES = 4;

    /** A throttled request is tried for this long even if the store has served nothing. */
    static final Duration LEAST_PATIENCE = Duration.ofSeconds(5);
    /** Processes that share a limit can crowd one of their number out for seconds, but hardly for this long. */
    static final Duration LONGEST_UNSERVED = Duration.ofSeconds(30);
    /** For one that is refused again and again, while its neighbours are served. */
    static final Duration MOST_PATIENCE = Duration.ofMinutes(2);

    private static final Duration FIRST_PAUSE = Duration.ofMillis(50);

    private final Clock clock;
    private final LoadingCache<StorePart, RequestPace> paces =
            CacheBuilder.newBuilder().expireAfterAccess(MOST_PATIENCE).build(CacheLoader.from(RequestPace::new));
    private final BooleanSupplier probe;
    private final RecentRefusals recent;
    /** The first refusal since the store last served a call. */
    private final AtomicReference<@Nullable Duration> refusingSince = new AtomicReference<>();
    /** Only a call that was sent after a refusal shows that the store has a limit, and has not stopped. */
    private volatile @Nullable Duration servedAmidRefusalsAt;

    StoreRetries(Clock clock) {
        this(clock, () -> false);
    }

    /** @param probe whether a small read is served, as by a store that limits only writes or some keys */
    StoreRetries(Clock clock, BooleanSupplier probe) {
        this.clock = clock;
        this.probe = probe;
        this.recent = new RecentRefusals(clock);
    }

    boolean isThrottling() {
        return recent.areMany();
    }

    /** {@code request} must be safe to repeat. What this throws, another {@code send} around it does not try again. */
    <T> T send(Verb verb, String key, Supplier<T> request) {
        RequestPace pace = paces.getUnchecked(StorePart.of(verb, key));
        Duration askedAt = clock.uptime();
        pace.enter();
        try {
            return repeat(request, pace, askedAt);
        } finally {
            pace.leave();
        }
    }

    private <T> T repeat(Supplier<T> request, RequestPace pace, Duration askedAt) {
        Duration sentAt = clock.uptime();
        int failures = 0;
        for (int refusals = 0; ; ) {
            try {
                boolean amidRefusals = refusals > 0 || refusingSince.get() != null;
                T answer = request.get();
                recent.served();
                noteStoreServed(amidRefusals);
                noteServed(pace, refusals);
                return answer;
            } catch (StoreUnavailable e) {
                switch (e.kind()) {
                    case THROTTLED -> {
                        recent.refused();
                        refusingSince.compareAndSet(null, clock.uptime());
                        if (++refusals == 1) {
                            pace.slowDown();
                        }
                        if (servesNothing(pace, askedAt) || !isWithin(MOST_PATIENCE, sentAt)) {
                            throw e.lasting();
                        }
                        pace.reportRefusal();
                        pauseAbout(pace.pause());
                    }
                    case PASSING -> {
                        pace.lift();
                        if (++failures == TRIES) {
                            throw e.lasting();
                        }
                        pauseAbout(FIRST_PAUSE.multipliedBy(1L << (failures - 1)));
                    }
                    case NO_SUCH_BUCKET, LASTING -> throw e;
                }
            }
        }
    }

    private void noteStoreServed(boolean amidRefusals) {
        if (amidRefusals) {
            servedAmidRefusalsAt = clock.uptime();
        }
        refusingSince.set(null);
    }

    private void noteServed(RequestPace pace, int refusals) {
        pace.served(clock.uptime());
        if (refusals == 0) {
            pace.speedUp();
        }
    }

    private boolean servesNothing(RequestPace pace, Duration askedAt) {
        boolean partServes = isWithin(LONGEST_UNSERVED, askedAt) || isWithin(LONGEST_UNSERVED, pace.servedAt());
        return !partServes || !storeServes(askedAt);
    }

    private boolean storeServes(Duration askedAt) {
        Duration since = refusingSince.get();
        return since == null
                || isWithin(LEAST_PATIENCE, since)
                || isWithin(LEAST_PATIENCE, askedAt)
                || isWithin(LONGEST_UNSERVED, servedAmidRefusalsAt)
                || servesProbe();
    }

    private boolean servesProbe() {
        boolean served = probe.getAsBoolean();
        if (served) {
            noteStoreServed(true);
        }
        return served;
    }

    private boolean isWithin(Duration span, @Nullable Duration uptime) {
        return uptime != null && clock.since(uptime).compareTo(span) < 0;
    }

    private void pauseAbout(Duration usual) {
        long mean = usual.toMillis();
        clock.sleep(Duration.ofMillis(mean / 2 + ThreadLocalRandom.current().nextLong(mean)));
    }
}
