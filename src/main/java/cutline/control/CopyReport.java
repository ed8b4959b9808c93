package cutline.control;

import cutline.base.ClusterTime;
import cutline.base.Units;
import cutline.store.StoreAddress;
import java.time.Duration;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * How far {@code cutline copy} has brought a second store.
 *
 * @param through the newest time that can be restored from it; {@link ClusterTime#MIN} if there is none
 * @param earliest the oldest time that it holds. Null if an earlier release made the report
 */
public record CopyReport(
        StoreAddress to, ClusterTime through, @Nullable ClusterTime earliest) {
    public boolean mayReachBackTo(ClusterTime time) {
        return earliest == null || !time.isBefore(earliest);
    }

    public String describeLag(Instant now) {
        return through.isAfter(ClusterTime.MIN) ? "trails by " + Units.span(lag(now)) : "has nothing to restore";
    }

    /** How much would be lost if only the copy were left. */
    public Duration lag(Instant now) {
        return Duration.ofSeconds(Math.max(0, now.getEpochSecond() - through.seconds()));
    }
}
