package cutline.restore.files;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import cutline.archive.Group;
import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.base.Parallel;
import cutline.mongo.Endpoint;
import cutline.past.Name;
import cutline.restore.fence.Hosts;
import cutline.restore.files.FilesProgress.Step;
import cutline.restore.files.GroupFiles.Unwritten;
import cutline.restore.plan.Planned;
import cutline.restore.protocol.Swap;
import cutline.restore.protocol.TaskArguments;
import cutline.restore.protocol.TaskDispatcher;
import cutline.restore.protocol.TaskRun;
import cutline.restore.route.MetadataRestorer;
import cutline.restore.route.RestoreContext;
import cutline.restore.staging.Staging;
import cutline.restore.staging.StagingCopy;
import cutline.restore.staging.StagingRoute;
import cutline.restore.staging.StagingWatches;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Fills staging by having every member build its files and take them at a restart. What cannot be written is loaded
 * meanwhile. {@link #stage} gives out the tasks, and {@link GroupFiles} is a group's part in them.
 */
public final class FilesRoute extends StagingRoute {
    private static final String REQUEST = "request files";
    private static final String DEFINE = "create indexes";
    private static final String LOAD = "fill";
    private static final String BUILD = "build files";
    private static final String LOAD_LATE = "fill what was not written";
    private static final String SPARE = "check the members";
    private static final String LOAD_LAST = "fill instead of restarting";
    private static final String TAKE = "take files";
    private static final String TAKE_TOGETHER = "take files together";
    private static final String TAKE_LAST = "take files last";
    static final String GIVE_UP = "give up the files";
    private static final String LOAD_ANEW = "fill instead of the files";

    private final RestoreContext job;
    private final TaskArguments taskArguments;
    private final StagingWatches guard;
    private final GroupFiles own;
    private final Map<String, Set<UUID>> toLoad = new ConcurrentHashMap<>();
    private final Map<Group, StagingWatch> watches = new ConcurrentHashMap<>();

    public FilesRoute(RestoreContext job) {
        super(job);
        this.job = job;
        this.taskArguments = new TaskArguments(job.context().control(), job.operation());
        this.guard = new StagingWatches(job);
        this.own = new GroupFiles(job);
    }

    @Override
    protected void stage(TaskDispatcher dispatcher) {
        List<Planned> all = job.desired().collections();
        load(
                LOAD,
                () -> all.stream()
                        .filter(collection -> new FileChoice(collection)
                                .whyLoaded(job.desired().past())
                                .isPresent())
                        .map(collection -> collection.source().uuid())
                        .toList());
        if (!dispatcher.hasStarted(REQUEST)) {
            new MetadataRestorer(job).createDatabases(); // That settles where unsharded collections go.
        }
        dispatcher.start(REQUEST);
        new Staging(job, DEFINE, all).create(dispatcher);
        fill(dispatcher, LOAD);
        guard.keepUpDuring(dispatcher, loadedBy(LOAD), () -> dispatcher.run(BUILD));
        loadUnwritten(dispatcher, BUILD, LOAD_LATE);
        // The builds may have taken hours, and a load can itself teach a server what a restart would make it forget.
        guard.keepUpDuring(dispatcher, loadedBy(LOAD, LOAD_LATE), () -> dispatcher.run(SPARE));
        loadUnwritten(dispatcher, SPARE, LOAD_LAST);
        guard.keepUpDuring(dispatcher, loadedBy(LOAD, LOAD_LATE, LOAD_LAST), () -> take(dispatcher));
        if (hasAnyGivenUp(dispatcher)) {
            guard.keepUpDuring(dispatcher, loadedBy(LOAD, LOAD_LATE, LOAD_LAST), () -> loadAnew(dispatcher));
            return;
        }
        // Not sooner: until its shard has the files, a range can move without a document showing it.
        Parallel.forEach(
                Hosts.SIDE_BY_SIDE, written(), new StagingLayout(job.hosts(), job.operation())::requireAsPlanned);
        history(dispatcher).keep(filledGroups(dispatcher), job.target().now(), job.heldLease());
    }

    @Override
    public void work(TaskRun taskRun) {
        switch (taskRun.task()) {
            case REQUEST -> own.requestBuilds(writtenAtFirst());
            case DEFINE -> own.define(writtenAtFirst());
            case BUILD -> taskRun.save(own.awaitBuilt(writtenAtFirst()));
            case SPARE -> taskRun.save(own.spareMembers(writtenByBuilds()));
            case LOAD, LOAD_LATE, LOAD_LAST -> staging(taskRun.task()).fill(taskRun);
            case GIVE_UP -> {} // A holder that gets here no longer watches the staging copies that took files.
            case LOAD_ANEW -> loadedAnew().fill(taskRun);
            case TAKE, TAKE_TOGETHER -> {
                if (isConfigShard()) {
                    taskRun.forTask(TAKE).save(new FilesProgress(job.context().group(), Step.DEFERRED, null));
                } else {
                    own.take(written(), taskRun.task().equals(TAKE_TOGETHER), taskRun.forTask(TAKE));
                }
            }
            case TAKE_LAST -> {
                if (isConfigShard()) {
                    own.take(written(), false, taskRun.forTask(TAKE));
                }
            }
            default -> throw new IllegalArgumentException(taskRun.task());
        }
    }

    @Override
    protected List<Swap.Staged> staged(TaskDispatcher dispatcher, Map<Name, UUID> live) {
        List<Swap.Staged> staged = new ArrayList<>();
        if (!dispatcher.hasStarted(GIVE_UP)) {
            staged.addAll(taken(dispatcher, live));
        }
        loaded(dispatcher).forEach(staging -> staged.addAll(staging.built(dispatcher, live)));
        return staged;
    }

    private List<Swap.Staged> taken(TaskDispatcher dispatcher, Map<Name, UUID> live) {
        SetMultimap<UUID, String> filledOn = HashMultimap.create();
        swapPlans(dispatcher)
                .forEach((group, plan) ->
                        plan.collections().forEach(collection -> filledOn.put(collection.uuid(), group.shard())));
        FilePlacement placement = new FilePlacement(job.desired(), job.hosts());
        List<Swap.Staged> staged = new ArrayList<>();
        Staging written = new Staging(job, TAKE, written());
        for (Planned collection : written.collections()) {
            Swap.Staged copy = written.staged(collection, live);
            if (!filledOn.get(copy.uuid()).equals(placement.owners(collection))) {
                throw new Failure("something else dropped or moved the staging copy of " + collection.name());
            }
            staged.add(copy);
        }
        return staged;
    }

    @Override
    public void requireStagingIntact(TaskDispatcher dispatcher) {
        if (!dispatcher.hasStarted(GIVE_UP)) {
            List<Planned> written = written();
            Parallel.forEach(
                    Hosts.SIDE_BY_SIDE,
                    onTargets(dispatcher),
                    progress -> watches.computeIfAbsent(progress.group(), _ -> watch(progress, written))
                            .search());
            guard.requireShardKeys(written);
        }
        guard.requireIntact(dispatcher, loaded(dispatcher));
    }

    @Override
    public void change(TaskDispatcher dispatcher, ClusterTime blockedAt) {
        if (!dispatcher.hasStarted(GIVE_UP)) {
            history(dispatcher).beforeSwitch(filledGroups(dispatcher), blockedAt);
        }
        super.change(dispatcher, blockedAt);
    }

    /** The config group's members restart last, as every other group's depend on its control tables. */
    private void take(TaskDispatcher dispatcher) {
        boolean together = dispatcher.hasStarted(TAKE_TOGETHER) || (!dispatcher.hasStarted(TAKE) && isUnused());
        dispatcher.start(together ? TAKE_TOGETHER : TAKE);
        dispatcher.await(TAKE, FilesProgress.class, progress -> progress.hasEnded() || !isShard(progress));
        if (hasAnyGivenUp(dispatcher)) {
            return;
        }
        if (isConfigShard()) {
            dispatcher.start(TAKE_LAST);
        }
        dispatcher.await(TAKE, FilesProgress.class, FilesProgress::hasEnded);
    }

    private static boolean hasAnyGivenUp(TaskDispatcher dispatcher) {
        return dispatcher.saved(TAKE, FilesProgress.class).stream()
                .anyMatch(progress -> progress.step() == Step.GIVEN_UP);
    }

    /**
     * Members may differ in the copies that were to take files, so those are dropped. That goes for every group's, as the
     * slowest sets the time anyway. Without the tripwire no member stops again.
     */
    private void loadAnew(TaskDispatcher dispatcher) {
        dispatcher.run(GIVE_UP);
        job.target().dropTripwire(job.operation());
        loadedAnew().discardEarlierCopies(dispatcher);
        loadedAnew().build(dispatcher);
    }

    private Staging loadedAnew() {
        return new Staging(job, LOAD_ANEW, written());
    }

    /** A cluster with no collection has no client that a pause could harm. */
    private boolean isUnused() {
        return job.target().collections(_ -> true).keySet().stream().noneMatch(Name::ordinary);
    }

    private static boolean isShard(FilesProgress progress) {
        return progress.group().role() == Group.Role.SHARD;
    }

    private boolean isConfigShard() {
        return job.context().group().role() == Group.Role.CONFIG && targets().contains(job.shard());
    }

    private void load(String task, Supplier<List<UUID>> collections) {
        TaskArguments.Order arguments = taskArguments.fix(
                task, () -> new TaskArguments.Order(job.request().time(), collections.get()));
        toLoad.put(task, Set.copyOf(arguments.collections()));
    }

    private void loadUnwritten(TaskDispatcher dispatcher, String foundBy, String task) {
        load(
                task,
                () -> dispatcher.saved(foundBy, Unwritten.class).stream()
                        .flatMap(unwritten -> unwritten.collections().stream())
                        .distinct()
                        .toList());
        fill(dispatcher, task);
    }

    private List<Staging> loaded(TaskDispatcher dispatcher) {
        List<Staging> loaded = new ArrayList<>(loadedBy(LOAD, LOAD_LATE, LOAD_LAST));
        if (dispatcher.hasStarted(GIVE_UP)) {
            loaded.add(loadedAnew());
        }
        return loaded;
    }

    private void fill(TaskDispatcher dispatcher, String task) {
        if (!staging(task).collections().isEmpty()) {
            staging(task).awaitFilled(dispatcher);
        }
    }

    private List<Staging> loadedBy(String... tasks) {
        return Stream.of(tasks)
                .map(this::staging)
                .filter(staging -> !staging.collections().isEmpty())
                .toList();
    }

    private Staging staging(String task) {
        return new Staging(
                job,
                task,
                job.desired().collections().stream()
                        .filter(collection -> isLoadedBy(task, collection))
                        .toList());
    }

    /** Before the builds have shown what else must be loaded. */
    private List<Planned> writtenAtFirst() {
        return job.desired().collections().stream()
                .filter(collection -> !isLoadedBy(LOAD, collection))
                .toList();
    }

    private List<Planned> written() {
        return writtenByBuilds().stream()
                .filter(collection -> !isLoadedBy(LOAD_LAST, collection))
                .toList();
    }

    private List<Planned> writtenByBuilds() {
        return writtenAtFirst().stream()
                .filter(collection -> !isLoadedBy(LOAD_LATE, collection))
                .toList();
    }

    private boolean isLoadedBy(String task, Planned collection) {
        return toLoad.computeIfAbsent(
                        task, _ -> Set.copyOf(taskArguments.require(task).collections()))
                .contains(collection.source().uuid());
    }

    private StagingWatch watch(FilesProgress progress, List<Planned> written) {
        String shard = progress.group().shard();
        Endpoint group = job.hosts().shard(shard);
        List<StagingCopy> copies =
                List.copyOf(StagingCopy.on(job, shard, group, written).values());
        return new StagingWatch(job.hosts(), group, copies, progress.requireSearchedTo());
    }

    private Map<Group, FileSwapPlan> swapPlans(TaskDispatcher dispatcher) {
        Map<Group, FileSwapPlan> swapPlans = new ConcurrentHashMap<>();
        Parallel.forEach(
                Hosts.SIDE_BY_SIDE,
                onTargets(dispatcher),
                progress -> new FilesRows(job.context().control(), job.operation(), progress.group())
                        .swapPlan()
                        .value()
                        .ifPresent(plan -> swapPlans.put(progress.group(), plan)));
        return swapPlans;
    }

    private Set<String> filledGroups(TaskDispatcher dispatcher) {
        return swapPlans(dispatcher).keySet().stream().map(Group::id).collect(Collectors.toSet());
    }

    private FillHistory history(TaskDispatcher dispatcher) {
        return new FillHistory(job.history(), dispatcher.state());
    }

    private List<FilesProgress> onTargets(TaskDispatcher dispatcher) {
        return dispatcher.saved(TAKE, FilesProgress.class).stream()
                .filter(progress -> targets().contains(progress.group().shard()))
                .toList();
    }

    private List<String> targets() {
        return job.desired().placement().targets();
    }
}
