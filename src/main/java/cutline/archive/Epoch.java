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
 * @param late null unless it ended while a member that might have had its next entries was away
 */
public record Epoch(
        long number,
        ClusterTime start,
        ClusterTime settled,
        List<Membership> shards,
        @Nullable String endReason,
        @Nullable LatePart late) {
    public Epoch(
            long number, ClusterTime start, ClusterTime settled, List<Membership> shards, @Nullable String endReason) {
        this(number, start, settled, shards, endReason, null);
    }

    public Epoch with(LatePart added) {
        return new Epoch(number, start, settled, shards, endReason, added);
    }

    /** As if it had not ended before its late part did. */
    public Epoch extended() {
        return late == null ? this : new Epoch(number, start, late.settled(), late.shards(), endReason);
    }

    public boolean isOpen() {
        return endReason == null;
    }

    public Epoch ended(String reason) {
        return new Epoch(number, start, settled, shards, reason);
    }
}
