package cutline.control;

import cutline.archive.Group;
import cutline.base.Records;
import java.time.Instant;
import java.util.Optional;
import org.bson.BsonDocument;
import org.jspecify.annotations.Nullable;

/**
 * Who does one job for one group.
 *
 * @param job an operation's id, or the name of a standing job
 * @param claimed the holder of the highest token
 * @param active the last holder that finished taking over, which is the one to show
 * @param stalls how many holders in a row were replaced for making no progress
 * @param saved what a holder left for its successor or for the leader; it must stay small
 * @param failed null if no attempt has failed
 */
public record Lease(
        String job,
        Group group,
        State state,
        Holder claimed,
        @Nullable Holder active,
        int stalls,
        Progress progress,
        @Nullable BsonDocument saved,
        @Nullable FailedAttempts failed) {
    public static final String LOG = "log";
    public static final String COMPACTION = "compaction";

    /** That of a standby's leader. Its shards' leases have the operation's id. */
    public static final String STANDBY = "standby";

    public enum State {
        HELD,
        /** Anyone may claim it at once. */
        RELEASED,
        /** The group's part is finished. */
        DONE
    }

    public boolean isHeld() {
        return state == State.HELD;
    }

    public boolean isStanding() {
        return job.equals(LOG) || job.equals(COMPACTION) || job.equals(STANDBY);
    }

    public <T extends Record> Optional<T> saved(Class<T> type) {
        return Optional.ofNullable(saved).map(document -> Records.fromDocument(document, type));
    }

    public Lease in(State newState) {
        return new Lease(job, group, newState, claimed, active, stalls, progress, saved, failed);
    }

    public Lease claimedBy(Holder holder) {
        return new Lease(job, group, state, holder, active, stalls, progress, saved, failed);
    }

    public Lease activated() {
        return new Lease(job, group, state, claimed, claimed, stalls, progress, saved, failed);
    }

    public Lease withStalls(int count) {
        return new Lease(job, group, state, claimed, active, count, progress, saved, failed);
    }

    public Lease with(Progress newProgress) {
        return new Lease(
                job,
                group,
                state,
                claimed,
                active,
                stalls,
                newProgress,
                saved,
                failed == null ? null : failed.after(newProgress));
    }

    public FailedAttempts failedAttempts() {
        return failed == null ? FailedAttempts.NONE : failed;
    }

    /** One failed attempt is an ordinary takeover, and two may be the same election. */
    public boolean keepsFailing() {
        return state != State.DONE && failedAttempts().count() > 2;
    }

    /** {@code now} is from the database's clock. */
    public Lease failedWith(String cause, Instant now) {
        return withFailed(failedAttempts().plus(cause, now, progress.bytesDone()));
    }

    /** Its claimant has let it expire. */
    Lease expiredAt(Instant now) {
        return withFailed(failedAttempts().plusDeathOf(claimed, now, progress.bytesDone()));
    }

    /** Notes why the last attempt failed. */
    public Lease inStoreOutage() {
        return withFailed(failedAttempts().inStoreOutage());
    }

    /** Forgets the failed attempts. */
    public Lease advanced() {
        return withFailed(null);
    }

    private Lease withFailed(@Nullable FailedAttempts attempts) {
        return new Lease(job, group, state, claimed, active, stalls, progress, saved, attempts);
    }

    public Lease saving(Record value) {
        return new Lease(job, group, state, claimed, active, stalls, progress, Records.toDocument(value), failed);
    }
}
