package cutline.archive;

import cutline.base.ClusterTime;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * How a backup ended. The first one stored stands for ever.
 *
 * @param time the cut; null if the backup failed
 * @param reason why it failed; if it is done, what it names as not kept, or null
 * @param full whether every group was copied from the database
 * @param logBytes the size of every slice stored up to the cut, from which the next backup works out its own share
 * @param bases the images that this backup copied
 * @param cancelled true if {@code cancel} ended it
 * @param hold null unless the operator named it, or asked to keep it
 */
public record Outcome(
        String id,
        @Nullable ClusterTime time,
        @Nullable String reason,
        Instant endedAt,
        boolean full,
        long bytesRead,
        long bytesStored,
        long logBytes,
        List<Base> bases,
        @Nullable Boolean cancelled,
        @Nullable Hold hold) {
    public Outcome(
            String id,
            @Nullable ClusterTime time,
            @Nullable String reason,
            Instant endedAt,
            boolean full,
            long bytesRead,
            long bytesStored,
            long logBytes,
            List<Base> bases) {
        this(id, time, reason, endedAt, full, bytesRead, bytesStored, logBytes, bases, null, null);
    }

    public static Outcome cancelledBy(String id, String user, Instant endedAt) {
        return new Outcome(id, null, "cancelled by " + user, endedAt, false, 0, 0, 0, List.of(), true, null);
    }

    public static Outcome failed(String id, String reason, Instant endedAt) {
        return new Outcome(id, null, reason, endedAt, false, 0, 0, 0, List.of());
    }

    public Outcome withBases(List<Base> kept) {
        return new Outcome(id, time, reason, endedAt, full, bytesRead, bytesStored, logBytes, kept, cancelled, hold);
    }

    public Outcome withHold(@Nullable Hold asked) {
        return new Outcome(id, time, reason, endedAt, full, bytesRead, bytesStored, logBytes, bases, cancelled, asked);
    }

    /** For a store that lacks its images, and has its time all the same. */
    public Outcome restingOnLogOf(LedgerState ledger) {
        long logged = ledger.lastDone().map(Outcome::logBytes).orElse(0L);
        return new Outcome(
                id, time, reason, endedAt, false, bytesRead, bytesStored, logged, List.of(), cancelled, hold);
    }

    public Optional<String> label() {
        return Optional.ofNullable(hold).map(Hold::label);
    }

    public Optional<Instant> heldUntil() {
        return time == null || hold == null || hold.keep().isZero()
                ? Optional.empty()
                : Optional.of(time.instant().plus(hold.keep()));
    }

    public boolean failedByItself() {
        return !isDone() && !Boolean.TRUE.equals(cancelled);
    }

    public boolean isDone() {
        return time != null;
    }
}
