package cutline.restore.files.member;

import cutline.job.Faults;
import java.util.Optional;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one restore's {@link FormatCheck} beside its build. A member on which the check keeps being interrupted goes on
 * without it, as the same comparison is made again before its swap.
 */
final class FormatCheckRun {
    private static final Logger LOG = LoggerFactory.getLogger(FormatCheckRun.class);
    private static final int ATTEMPTS = 3;

    private final MemberDisk disk;
    private @Nullable Future<Optional<String>> running;
    private int attemptsLeft = ATTEMPTS;
    private Optional<String> difference = Optional.empty();

    FormatCheckRun(MemberDisk disk) {
        this.disk = disk;
    }

    /** For a member that serves. It does not wait, and is true once there is nothing more to wait for. */
    boolean advance() {
        if (running != null && running.isDone()) {
            if (running.state() == Future.State.SUCCESS) {
                difference = running.resultNow();
                attemptsLeft = 0;
            } else {
                LOG.warn(
                        "could not check the format of its member's files: {}",
                        Faults.describe(running.exceptionNow()));
            }
            running = null;
        }
        if (running == null && attemptsLeft > 0) {
            attemptsLeft--;
            running = disk.checkFormat();
        }
        return running == null;
    }

    Optional<String> difference() {
        return difference;
    }
}
