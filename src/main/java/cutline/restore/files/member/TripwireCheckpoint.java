package cutline.restore.files.member;

import cutline.base.Clock;
import cutline.base.ClusterTime;
import cutline.restore.files.member.MemberServer.Condition;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has a member take a checkpoint as soon as the tripwire is committed on it. One that the arm stops without such a
 * checkpoint can never take its files: each start replays to the arm and writes none.
 */
final class TripwireCheckpoint {
    private static final Logger LOG = LoggerFactory.getLogger(TripwireCheckpoint.class);
    private static final Duration PAUSE_PER_TRY = Duration.ofMillis(200);

    /** The server's stable time trails the commit point by a batch at most. */
    private static final int ENOUGH_TRIES = 5;

    private final MemberDisk disk;
    private final Clock clock;
    private @Nullable Future<ClusterTime> taking;
    private Optional<String> run = Optional.empty();
    private boolean confirmed;
    private int tries;
    private Duration nextTry = Duration.ZERO;

    TripwireCheckpoint(MemberDisk disk, Clock clock) {
        this.disk = disk;
        this.clock = clock;
    }

    /** As read from the data folder. */
    boolean isConfirmed() {
        return confirmed;
    }

    /** Whether to go on to a shutdown, in which a server may still apply what it has fetched, the arm included. */
    boolean isSettled() {
        return confirmed || tries >= ENOUGH_TRIES;
    }

    /** It does not wait. */
    void advance(Condition member, ClusterTime tripwireAt) {
        Optional<String> now = disk.run();
        if (!now.equals(run)) {
            // It may have been given another disk.
            run = now;
            taking = null;
            confirmed = false;
            tries = 0;
        }
        if (taking != null && taking.isDone()) {
            confirmed = taking.state() == Future.State.SUCCESS && !tripwireAt.isAfter(taking.resultNow());
            taking = null;
            nextTry = clock.uptime().plus(PAUSE_PER_TRY.multipliedBy(++tries));
            if (confirmed) {
                LOG.info("its member has a checkpoint with the tripwire");
            }
        }
        if (!confirmed
                && taking == null
                && !tripwireAt.isAfter(member.committed())
                && clock.uptime().compareTo(nextTry) >= 0) {
            taking = disk.takeCheckpoint();
        }
    }
}
