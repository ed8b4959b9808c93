package cutline.restore.files;

import com.google.common.base.Suppliers;
import cutline.archive.Group;
import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.base.Fenced;
import cutline.base.Parallel;
import cutline.filebuild.BuiltCollection;
import cutline.mongo.Endpoint;
import cutline.past.Name;
import cutline.restore.fence.Hosts;
import cutline.restore.plan.Planned;
import cutline.restore.protocol.Phase;
import cutline.restore.protocol.Swap;
import cutline.restore.protocol.TaskDispatcher;
import cutline.restore.protocol.TaskRun;
import cutline.restore.route.Evidence;
import cutline.restore.route.MetadataRestorer;
import cutline.restore.route.RestoreContext;
import cutline.restore.staging.Staging;
import cutline.restore.staging.StagingCopy;
import cutline.restore.staging.StagingRoute;
import cutline.restore.staging.StagingWatches;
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
 * Fills staging by having every member build its files and take them at a restart. What cannot be written is loaded. {@link
 * FilesTasks} has the order of the work.
 */
public final class FilesRoute extends StagingRoute {
    private final RestoreContext job;
    private final GroupDoorbell doorbell;
    private final FilesRows rows;
    private final MovedStaging moved;
    private final StagingWatches movedWatches;
    private final Supplier<FilesTerms> terms = Suppliers.memoize(this::readTerms);
    private final FilesTasks tasks;
    private @Nullable MongoGroupSteps steps;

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
        this.tasks = new FilesTasks(
                job.context().control(),
                job.heldLease(),
                job.desired().placement().targets(),
                rows,
                new OnServers());
    }

    @Override
    protected void stage(TaskDispatcher dispatcher) {
        tellOfMixedBuckets(tasks.fill(dispatcher));
        if (!terms.get().loaded().isEmpty()) {
            terms.get().toLoad(job).requireCounts(dispatcher);
        }
        history(dispatcher).keep(armedGroups(dispatcher), job.heldLease());
        if (moved.last(dispatcher).isPresent() || !moved.isSettled(dispatcher)) {
            tasks.searchDuring(dispatcher, () -> moved.load(dispatcher));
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
        } else {
            tasks.work(taskRun);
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
                        tasks.awaitReady(dispatcher).stream()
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
        long marks = tasks.awaitReady(dispatcher).stream()
                .flatMap(progress -> new FilesRows(job.context().control(), job.operation(), progress.group())
                        .createdCopies().value().stream())
                .mapToLong(created -> created.marksWithout(databases))
                .sum();
        return new Staging(job, FilesTasks.FILL, unmoved).marked(marks, live);
    }

    @Override
    protected Function<Planned, Evidence.Filled> howFilled(TaskDispatcher dispatcher) {
        List<Planned> loadedAgain =
                moved.last(dispatcher).map(Staging::collections).orElse(List.of());
        return new RoutesTaken(job, terms.get(), tasks.awaitReady(dispatcher), loadedAgain)::of;
    }

    @Override
    public void requireStagingIntact(TaskDispatcher dispatcher) {
        tasks.requireStagingIntact(dispatcher);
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

    private Set<String> armedGroups(TaskDispatcher dispatcher) {
        return tasks.awaitReady(dispatcher).stream()
                .filter(FilesProgress::armed)
                .map(progress -> progress.group().id())
                .collect(Collectors.toSet());
    }

    private FilesTerms readTerms() {
        return FilesRows.terms(job.context().control(), job.operation())
                .value()
                .orElseThrow(() -> new Fenced("the restore has ended", 0));
    }

    private Staging staging() {
        return new Staging(job, FilesTasks.FILL, job.desired().collections());
    }

    private FillHistory history(TaskDispatcher dispatcher) {
        return new FillHistory(job.history(), dispatcher.state());
    }

    private final class OnServers implements FilesTasks.Means {
        @Override
        public void settleTerms() {
            new MetadataRestorer(job).createDatabases(); // That settles where unsharded collections go.
            FilesRows.terms(job.context().control(), job.operation()).fix(() -> FilesTerms.choose(job));
            moved.noteHomes();
        }

        @Override
        public void createStaging(TaskDispatcher dispatcher) {
            staging().createBesideTheFill(dispatcher);
        }

        @Override
        public GroupSteps steps() {
            if (steps == null) {
                doorbell.open();
                steps = new MongoGroupSteps(job, terms.get(), rows);
            }
            return steps;
        }

        @Override
        public void requireRangesAsPlanned() {
            Runnable comparing = () -> Parallel.forEach(
                    Hosts.SIDE_BY_SIDE,
                    terms.get().toWrite(job),
                    new StagingLayout(job.hosts(), job.operation())::requireAsPlanned);
            Parallel.forEach(2, List.of(staging()::awaitRanges, comparing), Runnable::run);
        }

        @Override
        public StagingSearch watch(FilesProgress progress) {
            String shard = progress.group().shard();
            Endpoint group = job.hosts().shard(shard);
            List<StagingCopy> copies =
                    List.copyOf(StagingCopy.on(job, shard, group, job.desired().collections())
                            .values());
            return new StagingWatch(job.hosts(), group, copies, progress.requireSearchedTo())
                    .leavingOut(() -> DatabaseHomes.movedSinceStart(job));
        }

        @Override
        public void withdrawMembersWithoutFiles(Group group) {
            new MembersWithoutFiles(
                            job.context().control(),
                            job.context().cluster().connector(),
                            group,
                            job.hosts().shard(group.shard()).server())
                    .withdrawBeforeSwitch(job.operation());
        }

        @Override
        public <T, R> List<R> sideBySide(List<T> groups, Function<T, R> work) {
            return Parallel.map(Hosts.GROUPS_AT_ONCE, groups, work);
        }
    }
}
