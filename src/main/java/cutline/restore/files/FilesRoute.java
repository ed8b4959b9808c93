package cutline.restore.files;

import com.google.common.base.Suppliers;
import cutline.archive.Group;
import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.base.Fenced;
import cutline.base.Parallel;
import cutline.control.Rows;
import cutline.control.VerifiedCollections;
import cutline.filebuild.BuiltCollection;
import cutline.mongo.Endpoint;
import cutline.past.Name;
import cutline.restore.fence.Hosts;
import cutline.restore.plan.Planned;
import cutline.restore.plan.Request;
import cutline.restore.protocol.Phase;
import cutline.restore.protocol.State;
import cutline.restore.protocol.Swap;
import cutline.restore.protocol.TaskDispatcher;
import cutline.restore.protocol.TaskRun;
import cutline.restore.route.MetadataRestorer;
import cutline.restore.route.RestoreContext;
import cutline.restore.staging.Staging;
import cutline.restore.staging.StagingCopy;
import cutline.restore.staging.StagingRoute;
import cutline.restore.staging.StagingWatches;
import cutline.work.Work;
import cutline.work.WorkKind;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Fills staging by having every member build its files and take them at a restart. What cannot be written is loaded. Each
 * group goes through its {@link GroupState}s alone. The leader's tasks only say how far a group may go.
 */
public final class FilesRoute extends StagingRoute {
    /** The builds need no staging, so they begin while the leader creates it. */
    private static final String REQUEST = "request builds";
    /** Staging exists. Each group's {@link FilesProgress} is saved under this name. */
    static final String FILL = "fill by files";
    /** No other group has a restart ahead, for which it would need the config shard's control tables. */
    private static final String RESTART_LAST = "restart last";

    private final RestoreContext job;
    private final GroupDoorbell doorbell;
    private final FilesRows rows;
    private final MovedStaging moved;
    private final StagingWatches movedWatches;
    private final Supplier<FilesTerms> terms = Suppliers.memoize(this::readTerms);
    private @Nullable MongoGroupSteps steps;
    private @Nullable List<FilesProgress> ready;
    private @Nullable List<StagingWatch> watches;

    public FilesRoute(RestoreContext job) {
        super(job);
        this.job = job;
        this.moved = new MovedStaging(job);
        this.movedWatches = new StagingWatches(job);
        this.doorbell = new GroupDoorbell(
                job.context().place(),
                job.heldLease().patientControl(),
                job.context().clock(),
                () -> {});
        this.rows =
                new FilesRows(doorbell.control(), job.operation(), job.context().group());
    }

    @Override
    protected void stage(TaskDispatcher dispatcher) {
        if (!dispatcher.hasStarted(REQUEST)) {
            requireOlderAgentsBarred();
            new MetadataRestorer(job).createDatabases(); // That settles where unsharded collections go.
            FilesRows.terms(job.context().control(), job.operation()).fix(() -> FilesTerms.choose(job));
            moved.noteHomes();
        }
        dispatcher.start(REQUEST);
        staging().create(dispatcher);
        if (isConfigShard()) {
            restartLast(dispatcher);
        }
        Set<String> armed = armedGroups(dispatcher);
        // Not sooner: until its shard has the files, a range can move without a document showing it.
        Parallel.forEach(
                Hosts.SIDE_BY_SIDE,
                terms.get().toWrite(job),
                new StagingLayout(job.hosts(), job.operation())::requireAsPlanned);
        tellOfMixedBuckets(awaitReady(dispatcher));
        if (!terms.get().loaded().isEmpty()) {
            terms.get().toLoad(job).requireCounts(dispatcher);
        }
        history(dispatcher).keep(armed, job.heldLease());
        if (moved.last(dispatcher).isPresent() || !moved.isSettled(dispatcher)) {
            StagingWatch.searchAllDuring(watches(dispatcher), () -> moved.load(dispatcher));
        }
    }

    @Override
    public boolean isPreparedFor(TaskDispatcher dispatcher, ClusterTime blockedAt) {
        return moved.isSettled(dispatcher);
    }

    @Override
    public void work(TaskRun taskRun) {
        if (MovedStaging.isTask(taskRun.task())) {
            moved.fill(taskRun);
            return;
        }
        GroupState end = switch (taskRun.task()) {
            case REQUEST -> GroupState.DEFINING;
            case FILL -> isConfigShard() ? GroupState.QUEUED : GroupState.READY;
            case RESTART_LAST -> GroupState.READY;
            default -> throw ofOlderRelease();
        };
        TaskRun fill = taskRun.forTask(FILL);
        if (!isTarget(job.shard())) {
            fill.save(FilesProgress.start(job.context().group()).in(GroupState.READY));
            return;
        }
        if (steps == null) {
            doorbell.open();
            steps = new MongoGroupSteps(job, terms.get(), rows);
        }
        GroupFiles own = new GroupFiles(rows, steps, fill);
        // A config shard that will not restart has nobody to wait for.
        if (own.runUntil(end).isPastRestarts()) {
            FilesProgress progress = own.runUntil(GroupState.READY);
            if (!progress.group().leads()) {
                watchWhilePreparing(progress, fill);
            }
        }
    }

    @Override
    protected List<Swap.Staged> staged(TaskDispatcher dispatcher, Map<Name, UUID> live) {
        Optional<Staging> loaded = moved.last(dispatcher);
        if (loaded.isPresent()) {
            return Stream.concat(
                            stagedBeside(loaded.get(), dispatcher, live).stream(),
                            loaded.get().built(dispatcher, live).stream())
                    .toList();
        }
        return staging()
                .marked(
                        awaitReady(dispatcher).stream()
                                .mapToLong(FilesProgress::marks)
                                .sum(),
                        live);
    }

    /** A group that is ready has verified each copy that it has had from the start. */
    private List<Swap.Staged> stagedBeside(Staging loaded, TaskDispatcher dispatcher, Map<Name, UUID> live) {
        Set<String> databases =
                loaded.collections().stream().map(each -> each.name().db()).collect(Collectors.toSet());
        List<Planned> unmoved = job.desired().collections().stream()
                .filter(each ->
                        each.isSharded() || !databases.contains(each.name().db()))
                .toList();
        long marks = awaitReady(dispatcher).stream()
                .flatMap(progress -> new FilesRows(job.context().control(), job.operation(), progress.group())
                        .createdCopies().value().stream())
                .mapToLong(created -> created.marksWithout(databases))
                .sum();
        return new Staging(job, FILL, unmoved).marked(marks, live);
    }

    @Override
    protected Function<Planned, VerifiedCollections.Proof> proofs(TaskDispatcher dispatcher) {
        Set<UUID> loaded = new HashSet<>(terms.get().loaded());
        moved.last(dispatcher)
                .ifPresent(last -> last.collections()
                        .forEach(each -> loaded.add(each.source().uuid())));
        List<FilesProgress> armed =
                awaitReady(dispatcher).stream().filter(FilesProgress::armed).toList();
        return collection -> {
            UUID uuid = collection.source().uuid();
            return loaded.contains(uuid)
                            || armed.stream()
                                    .allMatch(group -> group.unwritten().contains(uuid))
                    ? VerifiedCollections.Proof.LOADED
                    : VerifiedCollections.Proof.WRITTEN;
        };
    }

    @Override
    public void requireStagingIntact(TaskDispatcher dispatcher) {
        withdrawMembersWithoutFiles(dispatcher);
        Parallel.forEach(Hosts.GROUPS_AT_ONCE, watches(dispatcher), StagingWatch::search);
        if (moved.isCurrent(dispatcher)) {
            movedWatches.requireIntact(
                    dispatcher, moved.last(dispatcher).stream().toList());
        } else if (dispatcher.state().phase() != Phase.PREPARING) {
            throw new Failure("something else moved a database with its staging just before the switch");
        }
        new StagingWatches(job).requireShardKeys(job.desired().collections());
    }

    @Override
    public void change(TaskDispatcher dispatcher, ClusterTime blockedAt) {
        history(dispatcher).beforeSwitch(armedGroups(dispatcher), blockedAt);
        super.change(dispatcher, blockedAt);
    }

    @Override
    public void close() {
        doorbell.close();
        if (steps != null) {
            steps.close();
        }
    }

    /** Before writes are blocked, and again under the block, when little is left to do. */
    private void withdrawMembersWithoutFiles(TaskDispatcher dispatcher) {
        List<Group> armed = awaitReady(dispatcher).stream()
                .filter(FilesProgress::armed)
                .map(FilesProgress::group)
                .toList();
        Parallel.forEach(
                Hosts.GROUPS_AT_ONCE,
                armed,
                group -> new MembersWithoutFiles(
                                job.context().control(),
                                job.context().cluster().connector(),
                                group,
                                job.hosts().shard(group.shard()).server())
                        .withdrawBeforeSwitch(job.operation()));
    }

    /** No server has seen them inserted, so queries would pass over some. The command reaches every shard, and none may be swapping. */
    private void tellOfMixedBuckets(List<FilesProgress> groups) {
        List<Planned> series = terms.get().toWrite(job).stream()
                .filter(each -> each.source().isTimeSeries())
                .toList();
        if (series.isEmpty()) {
            return;
        }
        Set<String> mixed = groups.stream()
                .filter(FilesProgress::armed)
                .map(progress -> new FilesRows(job.context().control(), job.operation(), progress.group()).built())
                .flatMap(built ->
                        built.value().orElseThrow(() -> new Fenced("the restore has ended", 0)).collections().stream())
                .filter(BuiltCollection::hasMixedBuckets)
                .map(BuiltCollection::name)
                .collect(Collectors.toSet());
        series.stream()
                .filter(each -> mixed.contains(new FileChoice(each).nameInBuild()))
                .forEach(each -> StagingCopy.allowMixedBuckets(job, each));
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
        TaskRun fill = new TaskRun(job.heldLease(), FILL);
        watch(own).searchDuring(() -> awaitReady(dispatcher), time -> fill.save(own.searched(time)));
    }

    private List<FilesProgress> awaitReady(TaskDispatcher dispatcher) {
        if (ready == null) {
            requireOwnTasks(dispatcher);
            dispatcher.await(FILL, FilesProgress.class, FilesProgress::isReady);
            ready = progress(dispatcher);
        }
        return ready;
    }

    /** The leader takes over only when the slowest group is ready, and an oplog can wrap by then. */
    private void watchWhilePreparing(FilesProgress progress, TaskRun fill) {
        Work.enter(WorkKind.WAITING);
        StagingWatch watch = watch(progress);
        try {
            job.heldLease().pause(StagingWatch.SEARCH_EVERY);
            while (isPreparing()) {
                watch.search();
                fill.save(progress.searched(watch.searchedTo()));
                job.heldLease().pause(StagingWatch.SEARCH_EVERY);
            }
        } catch (Failure changed) {
            // A slow search can meet the switch's own renames. The leader has searched that stretch itself.
            if (isPreparing()) {
                throw changed;
            }
        }
    }

    private boolean isPreparing() {
        return State.rows(job.context().control())
                .value(Rows.ONLY)
                .filter(state -> state.operation().equals(job.operation()) && state.phase() == Phase.PREPARING)
                // The leader watches from then on, as this holder has that to load.
                .filter(state -> state.tasks().stream().noneMatch(MovedStaging::isTask))
                .isPresent();
    }

    private List<StagingWatch> watches(TaskDispatcher dispatcher) {
        if (watches == null) {
            watches = Parallel.map(Hosts.SIDE_BY_SIDE, progress(dispatcher), this::watch);
        }
        return watches;
    }

    /** Over all the staging collections of a group that is ready. */
    private StagingWatch watch(FilesProgress progress) {
        String shard = progress.group().shard();
        Endpoint group = job.hosts().shard(shard);
        List<StagingCopy> copies = List.copyOf(
                StagingCopy.on(job, shard, group, job.desired().collections()).values());
        return new StagingWatch(job.hosts(), group, copies, progress.requireSearchedTo())
                .leavingOut(() -> DatabaseHomes.movedSinceStart(job));
    }

    private Set<String> armedGroups(TaskDispatcher dispatcher) {
        return awaitReady(dispatcher).stream()
                .filter(FilesProgress::armed)
                .map(progress -> progress.group().id())
                .collect(Collectors.toSet());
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
                .filter(progress -> isTarget(progress.group().shard()))
                .toList();
    }

    private FilesTerms readTerms() {
        return FilesRows.terms(job.context().control(), job.operation())
                .value()
                .orElseThrow(() -> new Fenced("the restore has ended", 0));
    }

    /** An older leader would know nothing of the groups' states, and could load into a collection that has taken files. */
    private void requireOlderAgentsBarred() {
        if (job.context()
                .control()
                .operations()
                .running()
                .filter(restore -> restore.leastWriter() < Request.LEAST_WRITER)
                .isPresent()) {
            throw ofOlderRelease();
        }
    }

    private static void requireOwnTasks(TaskDispatcher dispatcher) {
        if (!dispatcher.hasStarted(FILL)) {
            throw ofOlderRelease();
        }
    }

    private static Failure ofOlderRelease() {
        return new Failure(
                "an older release of Cutline began this restore by files; finish the upgrade, and restore again");
    }

    private Staging staging() {
        return new Staging(job, FILL, job.desired().collections());
    }

    private FillHistory history(TaskDispatcher dispatcher) {
        return new FillHistory(job.history(), dispatcher.state());
    }

    private boolean isConfigShard() {
        return job.context().group().role() == Group.Role.CONFIG && isTarget(job.shard());
    }

    private boolean isTarget(String shard) {
        return job.desired().placement().targets().contains(shard);
    }
}
