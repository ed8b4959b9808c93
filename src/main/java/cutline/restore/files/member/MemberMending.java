package cutline.restore.files.member;

import cutline.base.Clock;
import cutline.restore.files.member.MemberDisk.Locked;
import cutline.restore.files.member.MemberServer.Condition;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Has a member that may still be running {@linkplain FreshSync synced afresh}, once its group can do without it. */
final class MemberMending {
    private static final Logger LOG = LoggerFactory.getLogger(MemberMending.class);
    private static final Duration LOCK_WAIT = Duration.ofSeconds(2);
    private static final Duration FIRST_PAUSE = Duration.ofSeconds(20);
    private static final int MOST_DOUBLINGS = 8;

    private final MemberServer server;
    private final MemberDisk disk;
    private final MemberRestart restart;
    private final FreshSync sync;
    private final Clock clock;
    private final Supplier<Optional<String>> findCause;
    private final Runnable onSetAside;
    private Optional<String> cause = Optional.empty();
    private int stops;
    private Duration nextStop = Duration.ZERO;
    private volatile @Nullable String trouble;

    /** {@code findCause} says why the member needs it, if it does. It is asked again under the lock. */
    MemberMending(
            MemberLoop.Context context,
            MemberRestart restart,
            Supplier<Optional<String>> findCause,
            Runnable onSetAside,
            Clock clock) {
        this.findCause = findCause;
        this.onSetAside = onSetAside;
        this.server = context.server();
        this.disk = context.disk();
        this.restart = restart;
        this.sync = new FreshSync(server, disk);
        this.clock = clock;
    }

    /** From when the cause is found until the member serves without it. */
    Optional<String> trouble() {
        return Optional.ofNullable(trouble);
    }

    void advance(Optional<Condition> member) {
        cause = findCause.get();
        if (cause.isEmpty()) {
            stops = 0;
            if (member.filter(Condition::serving).isPresent()) {
                trouble = null;
            }
        } else if (server.obstacle().isPresent()) {
            report("While the other members are healthy, empty its data folder and start it");
        } else if (member.isPresent()) {
            stopIfSpared();
        } else if (!restart.isStopping() && disk.run().isPresent()) {
            mendIfCrashed();
        }
    }

    private void stopIfSpared() {
        if (restart.isUnderWay() || clock.uptime().compareTo(nextStop) < 0) {
            return;
        }
        Optional<String> obstacle = whyNeeded()
                .or(sync::whyLeftToOperator)
                .or(() -> server.lossByRestart().map(loss -> "Sync it afresh yourself, as a restart " + loss));
        if (obstacle.isPresent()) {
            report(obstacle.get());
            return;
        }
        report("It is being stopped, to sync afresh");
        nextStop = clock.uptime().plus(FIRST_PAUSE.multipliedBy(1L << Math.min(stops++, MOST_DOUBLINGS)));
        disk.createSideFolder();
        restart.stopFor(this::setAside, true, this::whyNeeded);
    }

    private Optional<String> whyNeeded() {
        return server.canBeSpared()
                ? Optional.empty()
                : Optional.of(
                        "It is synced afresh once the other members can commit writes without it; if they never can, restore again");
    }

    private void mendIfCrashed() {
        disk.createSideFolder();
        Optional<Locked> locked = disk.lock(LOCK_WAIT);
        if (locked.isEmpty()) {
            return;
        }
        try (Locked folder = locked.get()) {
            if (disk.isBarred() || !setAside(folder)) {
                return;
            }
        }
        restart.start();
    }

    private boolean setAside(Locked folder) {
        cause = findCause.get();
        if (cause.isEmpty()) {
            return false;
        }
        Optional<String> obstacle = sync.whyNot();
        report(obstacle.orElse("It is being synced afresh, and its old files are kept until then"));
        if (obstacle.isEmpty()) {
            sync.begin(folder);
            onSetAside.run();
        }
        return obstacle.isEmpty();
    }

    private void report(String next) {
        String what = cause.orElseThrow() + ". " + next;
        if (!what.equals(trouble)) {
            LOG.warn(what);
        }
        trouble = what;
    }
}
