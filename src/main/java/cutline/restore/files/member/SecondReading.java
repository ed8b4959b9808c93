package cutline.restore.files.member;

import cutline.base.Clock;
import cutline.restore.files.member.MemberDisk.Freshness;
import cutline.restore.files.member.MemberDisk.RunningCheck;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Reads one restore's built files again before their swap, unless they are fresh enough. Damaged ones are discarded. */
final class SecondReading implements AutoCloseable {
    private static final Duration AWAIT = Duration.ofMillis(250);
    private static final Duration LOOK_EVERY = Duration.ofSeconds(30);

    sealed interface Result {}

    record Intact() implements Result {}

    record Reading(long progress) implements Result {}

    /** @param again whether an earlier build was damaged too, so that another would not help */
    record Damaged(String how, boolean again) implements Result {}

    private final String operation;
    private final MemberDisk disk;
    private final Clock clock;
    private @Nullable RunningCheck running;
    private Freshness known = Freshness.DOUBTFUL;
    private Duration knownUntil = Duration.ZERO;
    private int damaged;

    SecondReading(String operation, MemberDisk disk, Clock clock) {
        this.operation = operation;
        this.disk = disk;
        this.clock = clock;
    }

    boolean isRunning() {
        return running != null;
    }

    /** Waits a moment. A look costs a call for each file, so a member that waits for its turn looks seldom. */
    Result advance(Freshness wanted, boolean aboutToStop) {
        if (running == null) {
            if (known.compareTo(aboutToStop ? Freshness.CHECKED : wanted) < 0
                    || clock.uptime().compareTo(knownUntil) >= 0) {
                know(disk.freshness(operation));
            }
            if (known.compareTo(wanted) >= 0) {
                return new Intact();
            }
        }
        RunningCheck check = running == null ? disk.checkBuilt(operation) : running;
        running = null;
        if (!check.await(AWAIT)) {
            running = check;
            return new Reading(check.progress());
        }
        Optional<String> damage = check.damage();
        know(damage.isEmpty() ? Freshness.CHECKED : Freshness.DOUBTFUL);
        if (damage.isEmpty()) {
            return new Intact();
        }
        disk.discardBuild(operation);
        return new Damaged(damage.get(), ++damaged > 1);
    }

    /** Also for files that are being built anew. */
    @Override
    public void close() {
        known = Freshness.DOUBTFUL;
        if (running != null) {
            running.close();
            running = null;
        }
    }

    private void know(Freshness freshness) {
        known = freshness;
        knownUntil = clock.uptime().plus(LOOK_EVERY);
    }
}
