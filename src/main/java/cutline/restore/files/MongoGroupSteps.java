package cutline.restore.files;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import com.mongodb.MongoException;
import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.base.Fenced;
import cutline.base.Parallel;
import cutline.base.Refused;
import cutline.control.AgentInfo;
import cutline.control.LiveAgents;
import cutline.control.Row;
import cutline.filebuild.BuildPlan;
import cutline.filebuild.BuildRequest;
import cutline.filebuild.BuiltCollection;
import cutline.filebuild.BuiltFiles;
import cutline.filebuild.CollectionRequest;
import cutline.fold.CatalogEntry;
import cutline.job.AgentContext;
import cutline.mongo.Endpoint;
import cutline.past.Name;
import cutline.restore.fence.Hosts;
import cutline.restore.fence.Tripwire;
import cutline.restore.files.StagedGroup.DataMember;
import cutline.restore.plan.Planned;
import cutline.restore.plan.Request;
import cutline.restore.plan.Scope;
import cutline.restore.protocol.SharedCatalogSummary;
import cutline.restore.route.IndexProgress;
import cutline.restore.route.RestoreContext;
import cutline.restore.schema.LiveCatalog;
import cutline.restore.staging.HomeMoves;
import cutline.restore.staging.OwnFill;
import cutline.restore.staging.ShardDisk;
import cutline.restore.staging.Staging;
import cutline.restore.staging.StagingCopy;
import cutline.store.StoreAddress;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.jspecify.annotations.Nullable;

/** The real {@link GroupSteps}. */
final class MongoGroupSteps implements GroupSteps, AutoCloseable {

    private static final String LOAD_TINY = "fill tiny collections";
    private static final String LOAD_REST = "fill what was not written";

    private final RestoreContext job;
    private final AgentContext context;
    private final FilesTerms terms;
    private final Endpoint group;
    private final FilesRows rows;
    /** By name in the build. Ask only after {@link #requestBuilds}. */
    private final Supplier<Map<String, CollectionRequest>> requested = Suppliers.memoize(this::readRequest);

    private final Supplier<BuildReview> review = Suppliers.memoize(this::checkSamples);
    private @Nullable LoadsBesideBuild besideBuild;

    MongoGroupSteps(RestoreContext job, FilesTerms terms, FilesRows rows) {
        this.job = job;
        this.context = job.context();
        this.terms = terms;
        this.group = new Endpoint(context.place().primary(), job.heldLease()::progressed);
        this.rows = rows;
    }

    @Override
    public void requestBuilds() {
        FilePlacement placement = new FilePlacement(job.desired(), job.hosts());
        List<Planned> own = terms.toWrite(job).stream()
                .filter(collection -> placement.owners(collection).contains(job.shard()))
                .toList();
        RoutePlan routes = rows.routePlan().fix(() -> new RoutePlanner(job, group, placement).plan(own));
        // This holder may know of later erasures than the one that made the plan.
        List<CollectionRequest> collections =
                FilePlacement.withFewEnoughErased(placement.requests(routes.writtenAmong(own), job.shard()), _ -> {});
        if (collections.isEmpty()) {
            requireDisk(collections, placement);
            return;
        }
        Optional<String> whyLoaded = rows.buildRequest().value().isPresent() ? Optional.empty() : whyLoaded();
        if (whyLoaded.isPresent()) {
            noteLoad(whyLoaded.get());
            requireDisk(List.of(), placement);
            return;
        }
        collections.add(CollectionRequest.holding(Tripwire.NAME_IN_BUILD, List.of(Tripwire.withoutBallast())));
        BuildRequest request = new BuildRequest(
                store(),
                job.request().time(),
                new SharedCatalogSummary(context.control(), job.operation())
                        .past()
                        .orElse(null),
                collections);
        // Whatever clients write during a restore of everything is discarded, so they are not worth waiting for.
        boolean fullPace = job.request().scope().equals(Scope.EVERYTHING);
        try {
            rows.buildRequest().fix(() -> checked(request.withFullPace(fullPace), placement));
        } catch (Refused refused) {
            // No plan may have looked at this shard's disks. Files need more than a load where their records are
            // sorted.
            if (!refused.isOn(Refused.Ground.LACK_OF_DISK) || job.request().auto() == null || !fitsALoad(placement)) {
                throw refused;
            }
            noteLoad(String.valueOf(refused.getMessage()));
        }
    }

    private boolean fitsALoad(FilePlacement placement) {
        try {
            requireDisk(List.of(), placement);
            return true;
        } catch (Refused _) {
            return false;
        }
    }

    private void noteLoad(String why) {
        job.heldLease().post(context.group().name() + " is loading its collections, as " + why);
        rows.noteGivenUp(why);
    }

    private Optional<String> whyLoaded() {
        GroupMembers members = new GroupMembers(context, job.heldLease());
        GroupReadiness readiness = members.readiness();
        Request.Auto auto = job.request().auto();
        if (auto == null) {
            FilesReadiness.requireNoneOf(members.read().members().stream()
                    .filter(DataMember::up)
                    .map(DataMember::host)
                    .filter(readiness.notAllowed()::contains)
                    .toList());
            return readiness.whyNotAllowed();
        }
        return auto.loadedShards().contains(job.shard())
                ? readiness.whyLoadedByDefault().or(() -> Optional.of("the plan has said so"))
                : readiness.whyNotArm(true);
    }

    @Override
    public boolean hasBuilds() {
        return !requested.get().isEmpty();
    }

    @Override
    public void defineIndexes() {
        rows.createdCopies()
                .fix(() -> CreatedCopies.of(List.copyOf(
                        StagingCopy.on(job, job.shard(), group, job.desired().collections())
                                .values())));
        if (hasBuilds()) {
            // The server creates one table at a time, and has room meanwhile.
            List<Runnable> work = List.of(this::createWrittenIndexes, () -> Objects.requireNonNull(review.get()));
            againAfterAMove(() -> {
                Parallel.forEach(work.size(), work, Runnable::run);
                return true;
            });
        }
    }

    /** For {@code work} that leaves out what has been moved when it begins. */
    private <T> T againAfterAMove(Supplier<T> work) {
        return HomeMoves.of(job, job.desired().collections()).againIfItFails(work);
    }

    private BuildReview checkSamples() {
        return BuildReview.ofSamples(job, group, requireCopies(written(List.of())), requested.get());
    }

    private void createWrittenIndexes() {
        Parallel.forEach(Hosts.SIDE_BY_SIDE, requireCopies(written(List.of())), copy -> {
            copy.dropStandIns();
            CollectionRequest request = Objects.requireNonNull(requested.get().get(BuildReview.nameInBuild(copy)));
            copy.indexes()
                    .build(request.indexes().stream()
                            .filter(spec -> !CatalogEntry.indexName(spec).equals(CatalogEntry.ID_INDEX))
                            .toList());
        });
    }

    @Override
    public void loadPlanned() {
        againAfterAMove(() -> {
            besideBuild().fill();
            return true;
        });
    }

    @Override
    public List<UUID> awaitBuilt() {
        return againAfterAMove(this::reviewOnceBuilt);
    }

    private List<UUID> reviewOnceBuilt() {
        besideBuild().keepWatch();
        BuildReview sampled = review.get();
        GroupFileSwap fileSwap =
                fileSwap(new MongoStagedGroup(job, group, requireCopies(written(List.of())), null, _ -> {}));
        BuiltFiles built = fileSwap.awaitSuitableBuild();
        List<StagingCopy> copies = requireCopies(written(List.of()));
        RoutePlan refused = new RoutePlan(sampled.keepWritten(copies, built));
        Set<UUID> unwritten = refused.reasons().keySet();
        if (!unwritten.isEmpty()) {
            rows.refusals().fix(() -> refused);
        }
        // Once for the group, as in a load, though each member has read them.
        job.heldLease()
                .addBytesRead(built.collections().stream()
                        .filter(collection -> !collection.name().equals(Tripwire.NAME_IN_BUILD))
                        .mapToLong(BuiltCollection::bytes)
                        .sum());
        if (unwritten.size() == copies.size()) {
            throw new FilesNotTaken("none of them could be written");
        }
        Set<UUID> here =
                copies.stream().map(copy -> copy.planned().source().uuid()).collect(Collectors.toSet());
        Stream<UUID> moved =
                written(List.of()).stream().map(each -> each.source().uuid()).filter(uuid -> !here.contains(uuid));
        return Stream.concat(unwritten.stream(), moved).toList();
    }

    @Override
    public void requireHarmlessRestarts() {
        new GroupMembers(context, job.heldLease())
                .read().members().stream()
                        .filter(DataMember::up)
                        .flatMap(member -> job.heldLease().waiting(() -> lossByRestart(member.host())).stream())
                        .findFirst()
                        .ifPresent(loss -> {
                            throw new FilesNotTaken(loss);
                        });
    }

    @Override
    public ClusterTime adopt(FilesProgress progress, Consumer<ClusterTime> onSearched) {
        try {
            return adoptAll(progress, onSearched);
        } catch (Failure failure) {
            DatabaseHomes.moves(job).awaitEnd();
            if (written(progress.unwritten()).stream().anyMatch(DatabaseHomes.movedSinceStart(job))) {
                throw new FilesNotTaken("a database was moved");
            }
            throw failure;
        }
    }

    private ClusterTime adoptAll(FilesProgress progress, Consumer<ClusterTime> onSearched) {
        besideBuild().keepWatch();
        // Members may differ in these already, so none can be left out any more.
        List<StagingCopy> copies = requireAll(written(progress.unwritten()), _ -> false);
        MongoStagedGroup staged = new MongoStagedGroup(job, group, copies, progress.searchedTo(), onSearched);
        boolean together = terms.unused() && isStillUnused();
        List<String> hosts =
                staged.membership().members().stream().map(DataMember::host).toList();
        try (ElectionTrigger _ = together ? new ElectionTrigger(context, hosts) : null) {
            fileSwap(staged).adopt(together);
        }
        return staged.searchedTo();
    }

    @Override
    public void dropTripwire() {
        Tripwire.drop(group, job.operation());
        group.awaitMajority(); // An earlier holder's drop could still be rolled back.
    }

    @Override
    public void emptyStaging(FileSwapPlan plan) {
        job.heldLease().note("emptying staging, to load it");
        Set<Name> moved = job.desired().collections().stream()
                .filter(DatabaseHomes.movedSinceStart(job))
                .map(collection -> collection.staging(job.operation()))
                .collect(Collectors.toSet());
        new StagingReset(rows, job.hosts(), group, job.heldLease(), context.clock())
                .empty(plan.collections().stream()
                        .filter(collection -> collection.name().inStaging())
                        .filter(collection -> !moved.contains(collection.name())
                                || LiveCatalog.holds(group, collection.name(), collection.uuid()))
                        .toList());
    }

    @Override
    public Filled finish(FilesProgress progress, Consumer<ClusterTime> onSearched) {
        return againAfterAMove(() -> complete(progress, onSearched));
    }

    private Filled complete(FilesProgress progress, Consumer<ClusterTime> onSearched) {
        besideBuild().keepWatch();
        List<Planned> written = progress.armed() ? written(progress.unwritten()) : List.of();
        Set<Name> names = Stream.concat(written.stream(), besideBuild().collections())
                .map(Planned::name)
                .collect(Collectors.toSet());
        Staging rest = new Staging(
                job,
                LOAD_REST,
                terms.toWrite(job).stream()
                        .filter(collection -> !names.contains(collection.name()))
                        .toList());
        List<StagingCopy> taken = requireTaken(written);
        StagingWatch watch = new StagingWatch(
                        job.hosts(), group, taken, progress.armed() ? progress.requireSearchedTo() : ClusterTime.MIN)
                .leavingOut(() -> DatabaseHomes.movedSinceStart(job));
        // After the restarts, as a load can teach a server what a restart would make it forget.
        List<Runnable> work = List.of(
                () -> completeDefinitions(taken),
                () -> OwnFill.fill(rest),
                () -> awaitLoggedFills(progress),
                () -> askForSecondFold(progress, taken));
        ClusterTime intactAt = watch.intactAfter(() -> Parallel.forEach(work.size(), work, Runnable::run), onSearched);
        try (OwnFill second = OwnFill.resume(rest)) {
            long loadedFirst = besideBuild().requireIntact();
            second.requireIntact();
            long marks = taken.stream().mapToLong(StagingCopy::marks).sum();
            return new Filled(intactAt, marks + loadedFirst + second.marks());
        }
    }

    @Override
    public void close() {
        if (besideBuild != null) {
            besideBuild.close();
        }
    }

    private void askForSecondFold(FilesProgress progress, List<StagingCopy> taken) {
        if (progress.armed()) {
            new MongoStagedGroup(job, group, taken, null, _ -> {}).askForSecondFold(progress.requireSearchedTo());
        }
    }

    /** A restore from another store waits for no log; see {@link FillHistory#beforeSwitch}. */
    private void awaitLoggedFills(FilesProgress progress) {
        if (progress.armed() && job.request().from() == null) {
            new LoggedFills(job.history().archive().orElseThrow(), job.heldLease(), context.clock())
                    .await(requirePlan().tripwireAt(), progress.requireSearchedTo());
        }
    }

    private FileSwapPlan requirePlan() {
        return rows.swapPlan().value().orElseThrow(() -> new Fenced("the restore has ended", 0));
    }

    /** Ask only after {@link #requestBuilds}. */
    private LoadsBesideBuild besideBuild() {
        if (besideBuild == null) {
            List<Planned> tiny =
                    rows.routePlan().value().orElse(RoutePlan.ALL_WRITTEN).loadedBesideBuildAmong(terms.toWrite(job));
            besideBuild = new LoadsBesideBuild(List.of(terms.toLoad(job), new Staging(job, LOAD_TINY, tiny)));
        }
        return besideBuild;
    }

    private BuildRequest checked(BuildRequest request, FilePlacement placement) {
        FilesReadiness.requireKnownVersion(group);
        List<DataMember> members =
                new GroupMembers(context, job.heldLease()).read().members();
        long sound = members.stream()
                .filter(member -> member.up() && member.votes() && !member.delayed())
                .count();
        // Both read the store, and no member starts before they are done.
        FutureTask<BuildPlan> plan =
                new FutureTask<>(() -> BuildPlan.of(job.desired().past(), request.collections()));
        Thread.ofPlatform().daemon().start(plan);
        return request.needing(requireDisk(request.collections(), placement))
                .following(job.heldLease().waiting(() -> Parallel.await(plan)))
                .inGroupThatCanReplaceMember(sound >= BuildRequest.MEMBERS_TO_REPLACE_ONE)
                .dividedAmong(builders(Lists.transform(members, DataMember::host)));
    }

    /** One whose agent is away counts too, as it may come back. */
    private List<String> builders(List<String> hosts) {
        List<String> alone = context.control().agents().named(hosts).stream()
                .map(Row::value)
                .filter(agent -> agent.peerAddress().isEmpty())
                .map(AgentInfo::host)
                .toList();
        return hosts.stream().filter(host -> !alone.contains(host)).toList();
    }

    /** For what is {@code built}, and for a load of the rest. */
    private long requireDisk(List<CollectionRequest> built, FilePlacement placement) {
        List<DataMember> members =
                new GroupMembers(context, job.heldLease()).read().members();
        List<Row<AgentInfo>> heartbeats = context.control().agents().named(Lists.transform(members, DataMember::host));
        Set<String> names = built.stream().map(CollectionRequest::name).collect(Collectors.toSet());
        Map<Boolean, List<Planned>> isBuilt = job.desired().collections().stream()
                .filter(collection -> placement.owners(collection).contains(job.shard()))
                .collect(Collectors.partitioningBy(each -> names.contains(new FileChoice(each).nameInBuild())));
        ShardDisk room = new ShardDisk(
                job.desired(),
                LiveAgents.among(heartbeats),
                new ShardDisk.Share(
                        job.shard(), isBuilt.getOrDefault(true, List.of()), isBuilt.getOrDefault(false, List.of()), 0));
        return job.heldLease().waiting(() -> room.require(Request.Method.FILES));
    }

    private Optional<String> lossByRestart(String host) {
        try {
            return RestartLosses.of(context.cluster().connector().direct(host))
                    .map(loss -> "a restart of " + host + " " + loss);
        } catch (MongoException _) {
            return Optional.empty(); // Its own agent asks again before it stops it.
        }
    }

    /** All clients depend on the leading group, and on any other only those of its own collections. */
    private boolean isStillUnused() {
        return FilesTerms.holdsNothing(
                context.group().leads()
                        ? job.target().collections(_ -> true)
                        : LiveCatalog.read(group, _ -> true).collections());
    }

    private void completeDefinitions(List<StagingCopy> copies) {
        Parallel.forEach(Hosts.SIDE_BY_SIDE, copies, copy -> {
            List<BsonDocument> specs = copy.indexSpecs();
            if (copy.indexes().list().size() < specs.size()) {
                new IndexProgress(job, group).build(copy.indexes(), specs);
            } else {
                copy.indexes().build(specs); // An earlier holder may have begun them.
            }
            copy.indexes().requireOnly(specs);
            copy.restoreCap();
        });
    }

    private GroupFileSwap fileSwap(StagedGroup staged) {
        return new GroupFileSwap(job.operation(), rows, staged, job.heldLease(), context.clock());
    }

    /** Those that were requested of the members, less {@code unwritten}. */
    private List<Planned> written(List<UUID> unwritten) {
        Set<UUID> leftOut = Set.copyOf(unwritten);
        return terms.toWrite(job).stream()
                .filter(collection -> requested.get().containsKey(new FileChoice(collection).nameInBuild()))
                .filter(collection -> !leftOut.contains(collection.source().uuid()))
                .toList();
    }

    /** The very collections that the members took files into. */
    private List<StagingCopy> requireTaken(List<Planned> written) {
        if (written.isEmpty()) {
            return List.of();
        }
        Set<UUID> adopted = rows.swapPlan().value().stream()
                .flatMap(plan -> plan.collections().stream())
                .map(FileSwapPlan.Destination::uuid)
                .collect(Collectors.toSet());
        List<StagingCopy> copies = requireCopies(written);
        for (StagingCopy copy : copies) {
            if (!adopted.contains(copy.uuid())) {
                throw droppedOrMoved(copy.planned());
            }
        }
        return copies;
    }

    /** Of those that have not been moved; see {@link MovedStaging}. */
    private List<StagingCopy> requireCopies(List<Planned> collections) {
        return requireAll(collections, DatabaseHomes.movedSinceStart(job));
    }

    private List<StagingCopy> requireAll(List<Planned> collections, Predicate<Planned> leftOut) {
        Map<Integer, StagingCopy> copies = StagingCopy.on(job, job.shard(), group, collections);
        return IntStream.range(0, collections.size())
                .filter(number -> !leftOut.test(collections.get(number)))
                .mapToObj(number -> Optional.ofNullable(copies.get(number))
                        .orElseThrow(() -> droppedOrMoved(collections.get(number))))
                .toList();
    }

    private Map<String, CollectionRequest> readRequest() {
        return rows.buildRequest().value().stream()
                .flatMap(request -> request.collections().stream())
                .collect(Collectors.toMap(CollectionRequest::name, request -> request));
    }

    private StoreAddress store() {
        StoreAddress from = job.request().from();
        return from == null ? context.control().requireSettings().store() : from;
    }

    private static Failure droppedOrMoved(Planned collection) {
        return new Failure("something else dropped or moved the staging copy of " + collection.name());
    }
}
