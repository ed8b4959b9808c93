package cutline.restore.files.member;

import cutline.archive.Group;
import cutline.base.Clock;
import cutline.base.ClusterTime;
import cutline.control.Control;
import cutline.control.LateMember;
import cutline.control.Row;
import cutline.restore.files.member.MemberServer.Condition;
import cutline.restore.protocol.FilesRowIds;
import cutline.wiredtiger.swap.UnfinishableChange;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What one agent does for its own member, during restores by files and after them. It holds no lease, and is safe however
 * stale it is: stopping a member at any time costs only a restart, and whether files go in is decided under the lock, from the
 * data folder alone. One thread takes its steps.
 *
 * <p>In each step {@link MemberRestart} goes first, as a member may be down for it. Then {@link SwappedFiles} checks what
 * has gone in, {@link MemberRestore} takes part in the running restore, and {@link LateRestore} and {@link MissedRestores} see to those that have ended.
 */
public final class MemberLoop implements AutoCloseable {
    private static final Duration IDLE = Duration.ofSeconds(1);
    /** Short enough to meet the brake. */
    private static final Duration LATE = Duration.ofMillis(250);

    private static final Duration RESTARTING = Duration.ofMillis(10);

    /** @param host the member's name in its group's configuration */
    public record Context(String host, Group group, Control control, MemberServer server, MemberDisk disk) {}

    /**
     * What the agent last saw, which spares an idle loop every request. It may be out of date either way.
     *
     * @param restore the running restore by files
     */
    public record AgentView(Optional<String> restore, boolean memberAnswers, boolean groupHasLateMembers) {
        public static final AgentView NOTHING = new AgentView(Optional.empty(), false, false);
    }

    private final Context context;
    private final MemberServer server;
    private final MemberDisk disk;
    private final Clock clock;
    private final MemberRestart restart;
    private final MissedRestores missed;
    private final SwappedFiles swapped;
    private final OldDisk oldDisk;
    private final OutOfService outOfService;
    private @Nullable MemberRestore restore;
    private volatile @Nullable LateRestore lateRestore;

    /** The restores that have gone on without this member, oldest first. It must pass their arms in that order. */
    private List<LateMember> lateFor = List.of();

    public MemberLoop(Context context, Clock clock) {
        this.context = context;
        this.server = context.server();
        this.disk = context.disk();
        this.clock = clock;
        this.restart = new MemberRestart(server, disk, clock);
        this.missed = new MissedRestores(context, restart);
        this.swapped = new SwappedFiles(context, restart, clock);
        this.oldDisk = new OldDisk(context, restart, clock);
        this.outOfService = new OutOfService(context, clock);
    }

    /** What the operator should know about the member. Any thread may ask. */
    public Optional<String> trouble() {
        return swapped.trouble()
                .or(() -> Optional.ofNullable(lateRestore).flatMap(LateRestore::trouble))
                .or(oldDisk::trouble)
                .or(missed::trouble)
                .or(() -> Optional.of("its member was stopped for a restore and has not come back; start it")
                        .filter(_ -> restart.isAbandoned()));
    }

    /** The restore that the last step worked for, running or ended. */
    public Optional<String> operation() {
        return Optional.ofNullable(restore)
                .map(MemberRestore::operation)
                .or(() -> Optional.ofNullable(lateRestore).map(LateRestore::operation));
    }

    /** Returns how long to pause before the next step. After an exception, take another. */
    public Duration step(AgentView agentView) {
        if (agentView.restore().isEmpty()
                && agentView.memberAnswers()
                && !agentView.groupHasLateMembers()
                && isAtRest()) {
            return IDLE;
        }
        try {
            return advance(agentView);
        } catch (UnfinishableChange _) {
            missed.recoverFromBrokenSwap();
            return IDLE;
        }
    }

    private Duration advance(AgentView agentView) {
        restart.advance();
        if (disk.isBarred()) {
            // The side folder has the rest of the swap, whatever has become of its restore.
            return RESTARTING;
        }
        Optional<Condition> member = server.condition();
        outOfService.advance(member);
        if (member.filter(Condition::serving).isPresent() && !restart.isUnderWay()) {
            restart.noteAnswer();
            missed.noteServing();
        }
        swapped.advance(member);
        member.ifPresent(_ -> missed.noteAnswer());
        follow(agentView);
        if (lateRestore != null) {
            lateFor.stream()
                    .filter(late -> !outOfService.hasBegun(late) && hasEnded(late.operation()))
                    .forEach(late -> outOfService.begin(late, member));
        }
        Duration pause = restore == null ? IDLE : restore.step(member, isLateFor(restore.operation()));
        if (lateRestore != null) {
            lateRestore.step(member, lateFor.size() > 1);
            pause = LATE;
        }
        handleEndedRestores(member);
        if (member.isEmpty() && !restart.isStopping() && server.obstacle().isEmpty()) {
            missed.recoverIfCrashed(new OwnProspects());
        }
        oldDisk.advance(member, restore != null || !lateFor.isEmpty());
        return restart.isUnderWay() ? RESTARTING : pause;
    }

    /** Ends a running build, which keeps its progress. */
    @Override
    public void close() {
        swapped.close();
        outOfService.close();
        endLateRestore();
        if (restore != null) {
            restore.close();
            restore = null;
        }
    }

    private boolean isAtRest() {
        return restore == null
                && lateRestore == null
                && !restart.isUnderWay()
                && trouble().isEmpty()
                && !outOfService.isUnderWay()
                && oldDisk.hasJudged()
                && !disk.hasSideFolder();
    }

    private void follow(AgentView agentView) {
        Optional<String> running = agentView.restore();
        // The view trails by seconds, in which a late member could start and serve what the restore has discarded.
        if (restore != null
                && (!running.equals(Optional.of(restore.operation())) || isLateFor(restore.operation()))
                && hasEnded(restore.operation())) {
            leave(restore);
        } else if (restore == null || agentView.groupHasLateMembers()) {
            readLateRows();
        }
        if (lateRestore != null && !isLateFor(lateRestore.operation())) {
            endLateRestore();
        }
        if (restore != null || lateRestore != null) {
            return;
        }
        if (!lateFor.isEmpty() && hasEnded(lateFor.getFirst().operation())) {
            beginLateRestore(new MemberBuild(lateFor.getFirst().operation(), disk, clock));
        } else if (running.isPresent() && !hasEnded(running.get())) {
            restore = new MemberRestore(running.get(), context, restart, swapped, clock);
        }
    }

    private void leave(MemberRestore ended) {
        // A report may have landed after the restore removed its rows.
        FilesRowIds.discard(context.control(), ended.operation());
        readLateRows();
        if (!lateFor.isEmpty() && lateFor.getFirst().operation().equals(ended.operation())) {
            beginLateRestore(ended.handOverBuild());
        } else {
            ended.close();
            ended.keepBuildIfStoreFailed();
        }
        restore = null;
    }

    private void beginLateRestore(MemberBuild build) {
        lateRestore = new LateRestore(lateFor.getFirst(), context, build, restart, missed, clock);
    }

    private void endLateRestore() {
        Optional.ofNullable(lateRestore).ifPresent(LateRestore::close);
        lateRestore = null;
    }

    private void readLateRows() {
        lateFor = context.control().lateMembers(context.group()).list().stream()
                .map(Row::value)
                .filter(late -> late.isOpen() && late.host().equals(context.host()))
                .sorted(Comparator.comparing(LateMember::tripwireAt))
                .toList();
    }

    private boolean isLateFor(String operation) {
        return lateFor.stream().map(LateMember::operation).anyMatch(operation::equals);
    }

    private void handleEndedRestores(Optional<Condition> member) {
        List<String> ended = disk.restores().stream()
                .filter(operation -> restore == null || !operation.equals(restore.operation()))
                .filter(this::hasEnded)
                .toList();
        if (!ended.stream().allMatch(this::isLateFor)) {
            readLateRows();
        }
        List<String> over =
                ended.stream().filter(operation -> !isLateFor(operation)).toList();
        for (String discarded : missed.takeOrDiscardFiles(over, member)) {
            FilesRowIds.discard(context.control(), discarded);
        }
        if (restore == null && lateRestore == null) {
            disk.tidy();
        }
    }

    private boolean hasEnded(String operation) {
        return !context.control().operations().isRunning(operation);
    }

    private final class OwnProspects implements MissedRestores.Prospects {
        /** Files that have their plan have come, and were no help. */
        @Override
        public boolean areFilesComing(ClusterTime checkpoint) {
            if (restore != null && restore.isBuilding()) {
                return true;
            }
            readLateRows();
            return lateFor.stream()
                    .anyMatch(late -> !late.tripwireAt().isAfter(checkpoint)
                            && disk.plan(late.operation()).isEmpty());
        }

        @Override
        public Optional<LateMember> needingLaterCheckpoint(ClusterTime checkpoint) {
            return lateFor.stream()
                    .limit(1)
                    .filter(late -> late.tripwireAt().isAfter(checkpoint))
                    .findAny();
        }
    }
}
