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
 * <p>In each step {@link MemberRestart} goes first, as a member may be down for it. Then {@link SwappedFiles} checks what
 * has gone in, {@link MemberRestore} takes part in the running restore, and {@link MissedRestores} sees to those that have ended.
 */
public final class MemberLoop implements AutoCloseable {
    private static final Duration IDLE = Duration.ofSeconds(1);
    private static final Duration RESTARTING = Duration.ofMillis(10);

    /** @param host the member's name in its group's configuration */
    public record Context(String host, Group group, Control control, MemberServer server, MemberDisk disk) {}

    /**
     * What the agent last saw, which spares an idle loop every request. It may be out of date either way.
     *
     * @param restore the running restore by files
     */
    public record AgentView(Optional<String> restore, boolean memberAnswers) {
        public static final AgentView NOTHING = new AgentView(Optional.empty(), false);
    }

    private final Context context;
    private final MemberServer server;
    private final MemberDisk disk;
    private final Clock clock;
    private final MemberRestart restart;
    private final MissedRestores missed;
    private final SwappedFiles swapped;
    private @Nullable MemberRestore restore;

    public MemberLoop(Context context, Clock clock) {
        this.context = context;
        this.server = context.server();
        this.disk = context.disk();
        this.clock = clock;
        this.restart = new MemberRestart(server, disk, clock);
        this.missed = new MissedRestores(context, restart);
        this.swapped = new SwappedFiles(context, restart, clock);
    }

    /** What the operator should know about the member. Any thread may ask. */
    public Optional<String> trouble() {
        return swapped.trouble()
                .or(missed::trouble)
                .or(() -> Optional.of("its member was stopped for a restore and has not come back; start it")
                        .filter(_ -> restart.isAbandoned()));
    }

    /** Returns how long to pause before the next step. After an exception, take another. */
    public Duration step(AgentView agentView) {
        if (agentView.restore().isEmpty() && agentView.memberAnswers() && isAtRest()) {
            return IDLE;
        }
        try {
            return advance(agentView.restore());
        } catch (UnfinishableChange _) {
            missed.recoverFromBrokenSwap();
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
        swapped.advance(member);
        follow(running);
        Duration pause = restore == null ? IDLE : restore.step(member);
        handleEndedRestores(member);
        if (member.isEmpty() && !restart.isStopping() && server.obstacle().isEmpty()) {
            missed.recoverIfCrashed(restore != null && restore.isBuilding());
        }
        return restart.isUnderWay() ? RESTARTING : pause;
    }

    /** Ends a running build, which keeps its progress. */
    @Override
    public void close() {
        swapped.close();
        if (restore != null) {
            restore.close();
            restore = null;
        }
    }

    private boolean isAtRest() {
        return restore == null && !restart.isUnderWay() && trouble().isEmpty() && !disk.hasSideFolder();
    }

    private void follow(Optional<String> running) {
        if (restore != null && !running.equals(Optional.of(restore.operation())) && hasEnded(restore.operation())) {
            restore.close();
            restore.keepBuildIfStoreFailed();
            // A report may have landed after the restore removed its rows.
            FilesRows.discard(context.control(), restore.operation());
            restore = null;
        }
        if (restore == null && running.isPresent() && !hasEnded(running.get())) {
            restore = new MemberRestore(running.get(), context, restart, swapped, clock);
        }
    }

    private void handleEndedRestores(Optional<Condition> member) {
        List<String> ended = disk.restores().stream()
                .filter(operation -> restore == null || !operation.equals(restore.operation()))
                .filter(this::hasEnded)
                .toList();
        for (String discarded : missed.takeOrDiscardFiles(ended, member)) {
            FilesRows.discard(context.control(), discarded);
        }
        if (restore == null) {
            disk.tidy();
        }
    }

    private boolean hasEnded(String operation) {
        return !context.control().operations().isRunning(operation);
    }
}
