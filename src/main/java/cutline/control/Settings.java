package cutline.control;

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
 */
public record Settings(
        StoreAddress store,
        @Nullable String schedule,
        Duration retain,
        boolean keepLog,
        @Nullable Instant lastTick) {
    public Settings keepingLog() {
        return new Settings(store, schedule, retain, true, lastTick);
    }

    public Settings after(Instant tick) {
        return new Settings(store, schedule, retain, keepLog, tick);
    }
}
