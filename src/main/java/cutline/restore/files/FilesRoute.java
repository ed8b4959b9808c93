package cutline.restore.files;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import cutline.archive.Group;
import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.base.Parallel;
import cutline.restore.files.FilesProgress.Step;
import cutline.restore.files.GroupFiles.Unwritten;
import cutline.restore.load.Guard;
import cutline.restore.load.Staging;
import cutline.restore.load.StagingCopy;
import cutline.restore.load.StagingRoute;
import cutline.restore.plan.Name;
import cutline.restore.plan.Planned;
import cutline.restore.steps.Crew;
import cutline.restore.steps.Orders;
import cutline.restore.steps.Shift;
import cutline.restore.steps.Swap;
import cutline.restore.target.Assignment;
import cutline.restore.target.Endpoint;
import cutline.restore.target.Furnishing;
import cutline.restore.target.Hosts;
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
    private static final String ORDER = "order files";
    private static final String DEFINE = "create indexes";
    private static final String LOAD = "fill";
    private static final String BUILD = "build files";
    private static final String LOAD_LATE = "fill what was not written";
    private static final String TAKE = "take files";
    private static final String TAKE_TOGETHER = "take files together";
    private static final String TAKE_LAST = "take files last";

    private final Assignment job;
    private final Orders orders;
    private final Guard guard;
    private final GroupFiles own;
    private final Map<String, Set<UUID>> toLoad = new ConcurrentHashMap<>();
    private final Map<Group, StagingWatch> watches = new ConcurrentHashMap<>();

    public FilesRoute(Assignment job) {
        super(job);
        this.job = job;
        this.orders = new Orders(job.site().control(), job.operation());
        this.guard = new Guard(job);
        this.own = new GroupFiles(job);
    }

    @Override
    protected void stage(Crew crew) {
        List<Planned> all = job.blueprint().collections();
        load(
                LOAD,
                () -> all.stream()
                        .filter(collection -> new FileChoice(collection)
                                .whyLoaded(job.blueprint().past())
                                .isPresent())
                        .map(collection -> collection.source().uuid())
                        .toList());
        if (!crew.hasStarted(ORDER)) {
            new Furnishing(job).createDatabases(); // That settles where unsharded collections go.
        }
        crew.start(ORDER);
        new Staging(job, DEFINE, all).create(crew);
        fill(crew, LOAD);
        guard.keepUpDuring(crew, loadedBy(LOAD), () -> crew.run(BUILD));
        load(
                LOAD_LATE,
                () -> crew.saved(BUILD, Unwritten.class).stream()
                        .flatMap(unwritten -> unwritten.collections().stream())
                        .distinct()
                        .toList());
        fill(crew, LOAD_LATE);
        guard.keepUpDuring(crew, loadedBy(LOAD, LOAD_LATE), () -> take(crew));
        // Not sooner: until its shard has the files, a range can move without a document showing it.
        Parallel.forEach(
                Hosts.SIDE_BY_SIDE, written(), new StagingLayout(job.hosts(), job.operation())::requireAsPlanned);
        history(crew).keep(filledGroups(crew), job.target().now(), job.hold());
    }

    @Override
    public void work(Shift shift) {
        switch (shift.task()) {
            case ORDER -> own.order(writtenAtFirst());
            case DEFINE -> own.define(writtenAtFirst());
            case BUILD -> shift.save(own.awaitBuilt(writtenAtFirst()));
            case LOAD, LOAD_LATE -> staging(shift.task()).fill(shift);
            case TAKE, TAKE_TOGETHER -> {
                if (isConfigShard()) {
                    shift.forTask(TAKE).save(new FilesProgress(job.site().group(), Step.DEFERRED, null));
                } else {
                    own.take(written(), shift.task().equals(TAKE_TOGETHER), shift.forTask(TAKE));
                }
            }
            case TAKE_LAST -> {
                if (isConfigShard()) {
                    own.take(written(), false, shift.forTask(TAKE));
                }
            }
            default -> throw new IllegalArgumentException(shift.task());
        }
    }

    @Override
    protected List<Swap.Staged> staged(Crew crew, Map<Name, UUID> live) {
        SetMultimap<UUID, String> filledOn = HashMultimap.create();
        adoptions(crew)
                .forEach((group, order) ->
                        order.collections().forEach(collection -> filledOn.put(collection.uuid(), group.shard())));
        FilePlacement placement = new FilePlacement(job.blueprint(), job.hosts());
        List<Swap.Staged> staged = new ArrayList<>();
        Staging written = new Staging(job, TAKE, written());
        for (Planned collection : written.collections()) {
            Swap.Staged copy = written.staged(collection, live);
            if (!filledOn.get(copy.uuid()).equals(placement.owners(collection))) {
                throw new Failure("something else dropped or moved the staging copy of " + collection.name());
            }
            staged.add(copy);
        }
        loadedBy(LOAD, LOAD_LATE).forEach(staging -> staged.addAll(staging.built(crew, live)));
        return staged;
    }

    @Override
    public void requireStagingIntact(Crew crew) {
        List<Planned> written = written();
        Parallel.forEach(
                Hosts.SIDE_BY_SIDE,
                onTargets(crew),
                progress -> watches.computeIfAbsent(progress.group(), _ -> watch(progress, written))
                        .sweep());
        guard.requireShardKeys(written);
        guard.requireIntact(crew, loadedBy(LOAD, LOAD_LATE));
    }

    @Override
    public void change(Crew crew, ClusterTime blockedAt) {
        history(crew).beforeSwitch(filledGroups(crew), blockedAt);
        super.change(crew, blockedAt);
    }

    @Override
    public List<Name> unordered(Crew crew) {
        return loadedBy(LOAD, LOAD_LATE).stream()
                .flatMap(staging -> staging.unordered(crew).stream())
                .toList();
    }

    /** The config group's members restart last, as every other group's depend on its control tables. */
    private void take(Crew crew) {
        boolean together = crew.hasStarted(TAKE_TOGETHER) || (!crew.hasStarted(TAKE) && isUnused());
        crew.start(together ? TAKE_TOGETHER : TAKE);
        crew.await(TAKE, FilesProgress.class, progress -> progress.step() == Step.FINISHED || !isShard(progress));
        if (isConfigShard()) {
            crew.start(TAKE_LAST);
        }
        crew.await(TAKE, FilesProgress.class, progress -> progress.step() == Step.FINISHED);
    }

    /** A cluster with no collection has no client that a pause could harm. */
    private boolean isUnused() {
        return job.target().collections(_ -> true).keySet().stream().noneMatch(Name::ordinary);
    }

    private static boolean isShard(FilesProgress progress) {
        return progress.group().role() == Group.Role.SHARD;
    }

    private boolean isConfigShard() {
        return job.site().group().role() == Group.Role.CONFIG && targets().contains(job.shard());
    }

    private void load(String task, Supplier<List<UUID>> collections) {
        Orders.Order order =
                orders.fix(task, () -> new Orders.Order(job.request().time(), collections.get()));
        toLoad.put(task, Set.copyOf(order.collections()));
    }

    private void fill(Crew crew, String task) {
        if (!staging(task).collections().isEmpty()) {
            staging(task).awaitFilled(crew);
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
                job.blueprint().collections().stream()
                        .filter(collection -> isLoadedBy(task, collection))
                        .toList());
    }

    /** Before the builds have shown what else must be loaded. */
    private List<Planned> writtenAtFirst() {
        return job.blueprint().collections().stream()
                .filter(collection -> !isLoadedBy(LOAD, collection))
                .toList();
    }

    private List<Planned> written() {
        return writtenAtFirst().stream()
                .filter(collection -> !isLoadedBy(LOAD_LATE, collection))
                .toList();
    }

    private boolean isLoadedBy(String task, Planned collection) {
        return toLoad.computeIfAbsent(task, _ -> Set.copyOf(orders.require(task).collections()))
                .contains(collection.source().uuid());
    }

    private StagingWatch watch(FilesProgress progress, List<Planned> written) {
        String shard = progress.group().shard();
        Endpoint group = job.hosts().shard(shard);
        List<StagingCopy> copies =
                List.copyOf(StagingCopy.on(job, shard, group, written).values());
        return new StagingWatch(job.hosts(), group, copies, progress.requireSweptTo());
    }

    private Map<Group, AdoptionOrder> adoptions(Crew crew) {
        Map<Group, AdoptionOrder> adoptions = new ConcurrentHashMap<>();
        Parallel.forEach(
                Hosts.SIDE_BY_SIDE,
                onTargets(crew),
                progress -> new FilesRows(job.site().control(), job.operation(), progress.group())
                        .adoption()
                        .value()
                        .ifPresent(order -> adoptions.put(progress.group(), order)));
        return adoptions;
    }

    private Set<String> filledGroups(Crew crew) {
        return adoptions(crew).keySet().stream().map(Group::id).collect(Collectors.toSet());
    }

    private FillHistory history(Crew crew) {
        return new FillHistory(job.history(), crew.state());
    }

    private List<FilesProgress> onTargets(Crew crew) {
        return crew.saved(TAKE, FilesProgress.class).stream()
                .filter(progress -> targets().contains(progress.group().shard()))
                .toList();
    }

    private List<String> targets() {
        return job.blueprint().placement().targets();
    }
}
