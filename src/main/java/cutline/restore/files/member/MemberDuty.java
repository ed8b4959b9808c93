package cutline.restore.files.member;

import cutline.archive.Group;
import cutline.base.Clock;
import cutline.control.Control;
import cutline.restore.files.FilesRows;
import cutline.restore.files.member.MemberServer.Condition;
import cutline.wiredtiger.swap.UnfinishableChange;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What one agent does for its own member, during restores by files and after them. It holds no lease, and is safe however
 * stale it is: stopping a member at any time costs only a restart, and whether files go in is decided under the lock, from the
 * data folder alone. One thread takes its steps.
 *
 * <p>In each step {@link MemberRestart} goes first, as a member may be down for it. Then {@link MemberPart} takes part in the
 * running restore, and {@link MissedRestores} sees to those that have ended.
 */
public final class MemberDuty implements AutoCloseable {
    private static final Duration IDLE = Duration.ofSeconds(1);
    private static final Duration RESTARTING = Duration.ofMillis(10);

    /** @param host the member's name in its group's configuration */
    public record Setting(String host, Group group, Control control, MemberServer server, MemberDisk disk) {}

    /**
     * What the agent last saw, which spares an idle duty every request. It may be out of date either way.
     *
     * @param restore the running restore by files
     */
    public record Sighting(Optional<String> restore, boolean memberAnswers) {
        public static final Sighting NOTHING = new Sighting(Optional.empty(), false);
    }

    private final Setting setting;
    private final MemberServer server;
    private final MemberDisk disk;
    private final Clock clock;
    private final MemberRestart restart;
    private final MissedRestores missed;
    private @Nullable MemberPart part;

    public MemberDuty(Setting setting, Clock clock) {
        this.setting = setting;
        this.server = setting.server();
        this.disk = setting.disk();
        this.clock = clock;
        this.restart = new MemberRestart(server, disk, clock);
        this.missed = new MissedRestores(setting, restart);
    }

    /** What the operator should know about the member. Any thread may ask. */
    public Optional<String> trouble() {
        return missed.trouble()
                .or(() -> Optional.of("its member was stopped for a restore and has not come back; start it")
                        .filter(_ -> restart.isAbandoned()));
    }

    /** Returns how long to pause before the next step. After an exception, take another. */
    public Duration step(Sighting sighting) {
        if (sighting.restore().isEmpty() && sighting.memberAnswers() && isAtRest()) {
            return IDLE;
        }
        try {
            return advance(sighting.restore());
        } catch (UnfinishableChange _) {
            missed.mendBrokenSwap();
            return IDLE;
        }
    }

    private Duration advance(Optional<String> running) {
        restart.advance();
        if (disk.isBarred()) {
            // The side folder has the rest of the swap, whatever has become of its restore.
            return RESTARTING;
        }
        Optional<Condition> member = server.condition();
        if (member.filter(Condition::serving).isPresent() && !restart.isUnderWay()) {
            restart.noteAnswer();
            missed.noteServing();
        }
        follow(running);
        Duration pause = part == null ? IDLE : part.step(member);
        settleEnded(member);
        if (member.isEmpty() && !restart.isStopping() && server.obstacle().isEmpty()) {
            missed.mendIfCrashed(part != null && part.isBuilding());
        }
        return restart.isUnderWay() ? RESTARTING : pause;
    }

    /** Ends a running build, which keeps its progress. */
    @Override
    public void close() {
        if (part != null) {
            part.close();
            part = null;
        }
    }

    private boolean isAtRest() {
        return part == null && !restart.isUnderWay() && trouble().isEmpty() && !disk.hasSideFolder();
    }

    private void follow(Optional<String> running) {
        if (part != null && !running.equals(Optional.of(part.operation())) && hasEnded(part.operation())) {
            part.close();
            // A report may have landed after the restore removed its rows.
            FilesRows.discard(setting.control(), part.operation());
            part = null;
        }
        if (part == null && running.isPresent() && !hasEnded(running.get())) {
            part = new MemberPart(running.get(), setting, restart, clock);
        }
    }

    private void settleEnded(Optional<Condition> member) {
        List<String> ended = disk.restores().stream()
                .filter(operation -> part == null || !operation.equals(part.operation()))
                .filter(this::hasEnded)
                .toList();
        for (String discarded : missed.settleFiles(ended, member)) {
            FilesRows.discard(setting.control(), discarded);
        }
        if (part == null) {
            disk.tidy();
        }
    }

    private boolean hasEnded(String operation) {
        return !setting.control().operations().isRunning(operation);
    }
}
