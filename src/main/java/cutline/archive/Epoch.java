package cutline.archive;

import cutline.base.ClusterTime;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An unbroken stretch of one group's log. It holds every change whose effective time is after {@code start} and no
 * later than {@code settled}.
 *
 * @param shards in the config group's log, the other groups that count; elsewhere empty
 * @param endReason null while the epoch is open
 */
public record Epoch(
        long number,
        ClusterTime start,
        ClusterTime settled,
        List<Membership> shards,
        @Nullable String endReason) {
    public boolean isOpen() {
        return endReason == null;
    }

    public Epoch ended(String reason) {
        return new Epoch(number, start, settled, shards, reason);
    }
}
