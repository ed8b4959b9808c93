package cutline.restore.files;

import cutline.archive.Group;
import cutline.base.Failure;
import cutline.control.Control;
import cutline.control.Rows;
import cutline.job.HeldLease;
import cutline.restore.protocol.Phase;
import cutline.restore.protocol.State;
import cutline.restore.protocol.TaskDispatcher;
import cutline.restore.protocol.TaskRun;
import cutline.work.Work;
import cutline.work.WorkKind;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The order of a restore by files across its groups, on the leader and on every other holder. Each group goes through its {@link
 * GroupState}s alone, and the leader's tasks only say how far it may go. A group's oplog is searched without a gap: by its holder
 * until the leader takes over, and then by the leader.
 */
public final class FilesTasks {
    /** Staging exists. Each group's {@link FilesProgress} is saved under this name. */
    public static final String FILL = "fill by files";
    /** The builds need no staging, so they begin while the leader creates it. */
    private static final String REQUEST = "request builds";
    /** No other group has a restart ahead, for which it would need the config shard's control tables. */
    private static final String RESTART_LAST = "restart last";

    /** What the tasks do to the cluster. Each call is safe to repeat. */
    public interface Means {
        /** What all groups must agree on before any of them asks for a build. */
        void settleTerms();

        /** Creates the empty collections, and then gives out {@link #FILL}. */
        void createStaging(TaskDispatcher dispatcher);

        /** Those of this holder's own group. */
        GroupSteps steps();

        void requireRangesAsPlanned();

        /** Over all the staging collections of a group that is ready. */
        StagingSearch watch(FilesProgress progress);

        /** For a group that is armed: its members that lack their files serve no more reads. */
        void withdrawMembersWithoutFiles(Group group);

        <T, R> List<R> sideBySide(List<T> groups, Function<T, R> work);
    }

    private final Control control;
    private final HeldLease heldLease;
    private final List<String> targets;
    private final FilesRows rows;
    private final Means means;
    private @Nullable List<FilesProgress> ready;
    private @Nullable List<StagingSearch> watches;

    /** @param targets the shards that get documents */
    public FilesTasks(Control control, HeldLease heldLease, List<String> targets, FilesRows rows, Means means) {
        this.control = control;
        this.heldLease = heldLease;
        this.targets = targets;
        this.rows = rows;
        this.means = means;
    }

    /** For the leader. Returns once every group is ready. */
    public List<FilesProgress> fill(TaskDispatcher dispatcher) {
        if (!dispatcher.hasStarted(REQUEST)) {
            means.settleTerms();
        }
        dispatcher.start(REQUEST);
        means.createStaging(dispatcher);
        if (isConfigShard()) {
            restartLast(dispatcher);
        }
        List<FilesProgress> groups = awaitReady(dispatcher);
        // Not sooner: until its shard has the files, a range can move without a document showing it.
        means.requireRangesAsPlanned();
        return groups;
    }

    /** For every group's holder, the leader too. */
    public void work(TaskRun taskRun) {
        GroupState end = switch (taskRun.task()) {
            case REQUEST -> GroupState.DEFINING;
            case FILL -> isConfigShard() ? GroupState.QUEUED : GroupState.READY;
            case RESTART_LAST -> GroupState.READY;
            default -> throw ofOlderRelease();
        };
        TaskRun fill = taskRun.forTask(FILL);
        if (!isTarget(group())) {
            fill.save(FilesProgress.start(group()).in(GroupState.READY));
            return;
        }
        GroupFiles own = new GroupFiles(rows, means.steps(), fill);
        // A config shard that will not restart has nobody to wait for.
        if (own.runUntil(end).isPastRestarts()) {
            FilesProgress progress = own.runUntil(GroupState.READY);
            if (!progress.group().leads()) {
                watchWhilePreparing(progress, fill);
            }
        }
    }

    /** For the leader: before writes are blocked, and again under the block, when little is left to do. */
    public void requireStagingIntact(TaskDispatcher dispatcher) {
        List<FilesProgress> armed =
                awaitReady(dispatcher).stream().filter(FilesProgress::armed).toList();
        each(armed, progress -> means.withdrawMembersWithoutFiles(progress.group()));
        each(watches(dispatcher), StagingSearch::search);
    }

    /** For the leader, once every group is ready: {@code work} may wrap their oplogs. */
    void searchDuring(TaskDispatcher dispatcher, Runnable work) {
        Runnable watched = work;
        for (StagingSearch watch : watches(dispatcher)) {
            Runnable inner = watched;
            watched = () -> watch.searchDuring(inner, _ -> {});
        }
        watched.run();
    }

    List<FilesProgress> awaitReady(TaskDispatcher dispatcher) {
        if (ready == null) {
            requireOwnTasks(dispatcher);
            // A wait looks less often the longer it has lasted, and the last two are short.
            dispatcher.await(FILL, FilesProgress.class, FilesProgress::isPastBuild);
            dispatcher.await(FILL, FilesProgress.class, FilesProgress::isPastRestarts);
            dispatcher.await(FILL, FilesProgress.class, FilesProgress::isReady);
            ready = progress(dispatcher);
        }
        return ready;
    }

    private static Failure ofOlderRelease() {
        return new Failure(
                "an older release of Cutline began this restore by files; finish the upgrade, and restore again");
    }

    private void restartLast(TaskDispatcher dispatcher) {
        if (!ownProgress(dispatcher).isReady()) {
            dispatcher.await(
                    FILL,
                    FilesProgress.class,
                    other -> other.isPastRestarts() || other.group().leads());
            dispatcher.runOwn(RESTART_LAST);
        }
        FilesProgress own = ownProgress(dispatcher);
        TaskRun fill = new TaskRun(heldLease, FILL);
        means.watch(own).searchDuring(() -> awaitReady(dispatcher), time -> fill.save(own.searched(time)));
    }

    /** The leader takes over only when the slowest group is ready, and an oplog can wrap by then. */
    private void watchWhilePreparing(FilesProgress progress, TaskRun fill) {
        Work.enter(WorkKind.WAITING);
        StagingSearch watch = means.watch(progress);
        try {
            heldLease.pause(StagingSearch.SEARCH_EVERY);
            while (isPreparing()) {
                watch.search();
                fill.save(progress.searched(watch.searchedTo()));
                heldLease.pause(StagingSearch.SEARCH_EVERY);
            }
        } catch (Failure changed) {
            // A slow search can meet the switch's own renames. The leader has searched that stretch itself.
            if (isPreparing()) {
                throw changed;
            }
        }
    }

    private boolean isPreparing() {
        return State.rows(control)
                .value(Rows.ONLY)
                .filter(state -> state.operation().equals(heldLease.lease().job()) && state.phase() == Phase.PREPARING)
                // The leader watches from then on, as this holder has that to load.
                .filter(state -> state.tasks().stream().noneMatch(MovedStaging::isTask))
                .isPresent();
    }

    private List<StagingSearch> watches(TaskDispatcher dispatcher) {
        if (watches == null) {
            watches = means.sideBySide(progress(dispatcher), means::watch);
        }
        return watches;
    }

    private FilesProgress ownProgress(TaskDispatcher dispatcher) {
        return progress(dispatcher).stream()
                .filter(progress -> progress.group().leads())
                .findAny()
                .orElseThrow();
    }

    /** Of the groups that get documents. It throws what any group has failed with. */
    private List<FilesProgress> progress(TaskDispatcher dispatcher) {
        requireOwnTasks(dispatcher);
        return dispatcher.saved(FILL, FilesProgress.class).stream()
                .filter(progress -> isTarget(progress.group()))
                .toList();
    }

    private <T> void each(List<T> groups, Consumer<T> work) {
        List<T> _ = means.sideBySide(groups, each -> {
            work.accept(each);
            return each;
        });
    }

    private static void requireOwnTasks(TaskDispatcher dispatcher) {
        if (!dispatcher.hasStarted(FILL)) {
            throw ofOlderRelease();
        }
    }

    private boolean isConfigShard() {
        return group().role() == Group.Role.CONFIG && isTarget(group());
    }

    private boolean isTarget(Group group) {
        return targets.contains(group.shard());
    }

    private Group group() {
        return heldLease.lease().group();
    }
}
