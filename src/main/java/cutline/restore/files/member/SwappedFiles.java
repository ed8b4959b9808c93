package cutline.restore.files.member;

import cutline.base.Clock;
import cutline.restore.files.member.MemberDisk.RunningCheck;
import cutline.restore.files.member.MemberServer.Condition;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Has files that went in fresh read a second time, whether or not their restore has ended, and has a member whose disk
 * damaged them synced afresh. Until then no answer is wrong: the server checks each block that it reads, and exits at a
 * bad one.
 */
final class SwappedFiles implements AutoCloseable {
    private final MemberDisk disk;
    private final MemberMending mending;
    private @Nullable RunningCheck running;

    SwappedFiles(MemberLoop.Context context, MemberRestart restart, Clock clock) {
        this.disk = context.disk();
        this.mending = new MemberMending(context, restart, this::damage, this::close, clock);
    }

    Optional<String> trouble() {
        return mending.trouble();
    }

    long progress() {
        return running == null ? 0 : running.progress();
    }

    void advance(Optional<Condition> member) {
        mending.advance(member);
    }

    /** The next step begins the check again. */
    @Override
    public void close() {
        if (running != null) {
            running.close();
            running = null;
        }
    }

    private Optional<String> damage() {
        if (!disk.hasUncheckedFiles()) {
            close();
            return Optional.empty();
        }
        RunningCheck check = running == null ? disk.checkSwapped() : running;
        running = null;
        if (!check.await(Duration.ZERO)) {
            running = check;
        }
        return check.damage().map(where -> "its disk has damaged a restored file (" + where + ")");
    }
}
