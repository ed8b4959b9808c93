package cutline.control;

import com.google.common.base.Ascii;
import cutline.base.OldWording;
import cutline.base.Units;
import java.time.Duration;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * The attempts at one job that have ended in an error, a stall or a crash since it last made progress.
 *
 * @param since when the first of them ended, on the database's clock
 * @param cause of the last
 * @param bytesDone the furthest that any of them got, so that work which is only redone is no progress
 * @param metStoreOutage whether any of them found the store unavailable
 * @param died whether the last one ended with no error of its own; null from an earlier release
 */
public record FailedAttempts(
        int count,
        Instant since,
        String cause,
        long bytesDone,
        boolean metStoreOutage,
        @Nullable Boolean died) {
    public static final FailedAttempts NONE = new FailedAttempts(0, Instant.EPOCH, "", 0, false, false);
    /** An operation is given up after this many attempts, if they have also taken as long as its job allows. */
    public static final int MOST = 5;

    private static final int LONGEST_CAUSE = 1_000;

    FailedAttempts plusDeathOf(Holder holder, Instant now, long done) {
        return plus("the agent of " + holder.host() + OldWording.DIED, true, now, done);
    }

    public boolean endedInDeath() {
        return died == null ? cause.endsWith(OldWording.DIED) : died;
    }

    public boolean endedWith(String other) {
        return cause.equals(shortened(other));
    }

    private static String shortened(String cause) {
        return Ascii.truncate(cause, LONGEST_CAUSE, "...");
    }

    public boolean areTooMany(Instant now, Duration patience) {
        return count >= MOST && !now.isBefore(since.plus(patience));
    }

    public String describe() {
        return Units.count(count, "attempt") + " in a row made no progress; the last ended with: " + cause;
    }

    public FailedAttempts plus(String newCause, Instant now, long done) {
        return plus(newCause, false, now, done);
    }

    private FailedAttempts plus(String newCause, boolean isDeath, Instant now, long done) {
        return new FailedAttempts(
                count + 1,
                count == 0 ? now : since,
                shortened(newCause),
                Math.max(bytesDone, done),
                metStoreOutage,
                isDeath);
    }

    public FailedAttempts inStoreOutage() {
        return new FailedAttempts(count, since, cause, bytesDone, true, died);
    }

    FailedAttempts after(Progress progress) {
        return count > 0 && progress.bytesDone() > bytesDone
                ? new FailedAttempts(0, Instant.EPOCH, "", progress.bytesDone(), false, false)
                : this;
    }
}
