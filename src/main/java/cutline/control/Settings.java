package cutline.control;

import com.google.common.collect.Comparators;
import cutline.store.StoreAddress;
import java.time.Duration;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * What {@code init} saves. It holds no secret.
 *
 * @param schedule a cron expression in UTC, or null for none
 * @param keepLog false until the first backup starts
 * @param lastTick ticks up to this one are not due; null counts from when this row was written
 * @param shortening apart from {@code retain}, so that an agent that does not know it keeps too much and not too little
 */
public record Settings(
        StoreAddress store,
        @Nullable String schedule,
        Duration retain,
        boolean keepLog,
        @Nullable Instant lastTick,
        @Nullable Shortening shortening) {
    /** The shorter {@code retain} that takes over at {@code from}, on the database's clock. */
    public record Shortening(Duration retain, Instant from) {}

    public Settings(
            StoreAddress store,
            @Nullable String schedule,
            Duration retain,
            boolean keepLog,
            @Nullable Instant lastTick) {
        this(store, schedule, retain, keepLog, lastTick, null);
    }

    public Settings retaining(Duration span, @Nullable Shortening later) {
        return new Settings(store, schedule, span, keepLog, lastTick, later);
    }

    /** What holds once any shortening has begun. */
    public Duration agreedRetention() {
        return shortening == null ? retain : shortening.retain();
    }

    public Settings retainingAtLeast(Duration span) {
        return shortening == null || span.compareTo(retain) >= 0
                ? retaining(Comparators.max(retain, span), null)
                : retaining(retain, new Shortening(Comparators.max(shortening.retain(), span), shortening.from()));
    }

    /** With the shortening in force, if its time has come. */
    public Settings asOf(Instant now) {
        return shortening == null || now.isBefore(shortening.from()) ? this : retaining(shortening.retain(), null);
    }

    public Settings keepingLog() {
        return new Settings(store, schedule, retain, true, lastTick, shortening);
    }

    public Settings after(Instant tick) {
        return new Settings(store, schedule, retain, keepLog, tick, shortening);
    }
}
