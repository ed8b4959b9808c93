package cutline.restore.files.member;

import cutline.base.Clock;
import cutline.restore.files.member.MemberDisk.Locked;
import cutline.restore.files.member.MemberDisk.RunningCheck;
import cutline.restore.files.member.MemberServer.Condition;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has files that went in fresh read a second time, whether or not their restore has ended, and has a member whose disk
 * damaged them synced afresh. Until then no answer is wrong: the server checks each block that it reads, and exits at a
 * bad one.
 */
final class SwappedFiles implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(SwappedFiles.class);
    private static final Duration LOCK_WAIT = Duration.ofSeconds(2);
    private static final Duration FIRST_PAUSE = Duration.ofSeconds(20);
    private static final int MOST_DOUBLINGS = 8;

    private final MemberServer server;
    private final MemberDisk disk;
    private final MemberRestart restart;
    private final FreshSync sync;
    private final Clock clock;
    private @Nullable RunningCheck running;
    private Optional<String> damage = Optional.empty();
    private int stops;
    private Duration nextStop = Duration.ZERO;
    private volatile @Nullable String trouble;

    SwappedFiles(MemberLoop.Context context, MemberRestart restart, Clock clock) {
        this.server = context.server();
        this.disk = context.disk();
        this.restart = restart;
        this.sync = new FreshSync(server, disk);
        this.clock = clock;
    }

    /** From when damage is found until the member serves without it. */
    Optional<String> trouble() {
        return Optional.ofNullable(trouble);
    }

    long progress() {
        return running == null ? 0 : running.progress();
    }

    void advance(Optional<Condition> member) {
        look();
        if (damage.isEmpty()) {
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

    @Override
    public void close() {
        damage = Optional.empty();
        if (running != null) {
            running.close();
            running = null;
        }
    }

    private void look() {
        if (!disk.hasUncheckedFiles()) {
            close();
            return;
        }
        RunningCheck check = running == null ? disk.checkSwapped() : running;
        running = null;
        if (!check.await(Duration.ZERO)) {
            running = check;
        }
        damage = check.damage();
    }

    private void stopIfSpared() {
        if (restart.isUnderWay() || clock.uptime().compareTo(nextStop) < 0) {
            return;
        }
        Optional<String> obstacle = server.canBeSpared()
                ? sync.whyLeftToOperator()
                        .or(() -> server.lossByRestart().map(loss -> "Sync it afresh yourself, as a restart " + loss))
                : Optional.of(
                        "It is synced afresh once the other members can commit writes without it; if they never can, restore again");
        if (obstacle.isPresent()) {
            report(obstacle.get());
            return;
        }
        report("It is being stopped, to sync afresh");
        nextStop = clock.uptime().plus(FIRST_PAUSE.multipliedBy(1L << Math.min(stops++, MOST_DOUBLINGS)));
        restart.stopFor(this::setAside, true);
    }

    private void mendIfCrashed() {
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
        look();
        if (damage.isEmpty()) {
            return false;
        }
        Optional<String> obstacle = sync.whyNot();
        report(obstacle.orElse("It is being synced afresh, and its old files are kept until then"));
        if (obstacle.isEmpty()) {
            close();
            sync.begin(folder);
        }
        return obstacle.isEmpty();
    }

    private void report(String next) {
        String what = "its disk has damaged a restored file (" + damage.orElseThrow() + "). " + next;
        if (!what.equals(trouble)) {
            LOG.warn(what);
        }
        trouble = what;
    }
}
