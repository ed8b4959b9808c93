package cutline.restore.preview;

import com.google.common.base.Suppliers;
import com.google.common.collect.Comparators;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.SetMultimap;
import cutline.archive.ArchiveView;
import cutline.archive.DirtySpan;
import cutline.base.Damaged;
import cutline.base.Parallel;
import cutline.base.Refused;
import cutline.base.Units;
import cutline.control.AgentInfo;
import cutline.control.LiveAgents;
import cutline.control.Row;
import cutline.diff.ClusterAtHorizon;
import cutline.diff.CollectionPair;
import cutline.past.ClusterAt;
import cutline.past.CollectionAt.Part;
import cutline.restore.fence.Hosts;
import cutline.restore.files.FileChoice;
import cutline.restore.files.FilePlacement;
import cutline.restore.files.ShardRoutes;
import cutline.restore.plan.DesiredState;
import cutline.restore.plan.Planned;
import cutline.restore.plan.Request;
import cutline.restore.plan.Request.Method;
import cutline.restore.rewind.PrimarySnapshot;
import cutline.restore.rewind.RewindPlanner;
import cutline.restore.schema.LiveCatalog;
import cutline.store.MissingObject;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Forecasts one restore by any route, and chooses between them. */
public final class Preview {
    /** A collection that changed this shortly before the log's end is taken to be in use. */
    private static final long IN_USE_SECONDS = 5;

    private static final int LOGS_AT_ONCE = 12;

    private final DesiredState desired;
    private final Request request;
    private final Future<LiveCatalog> live;
    private final Future<Sizes> sizes;
    private final Supplier<ArrayEntries> arrayEntries;
    private final FilePlacement placement;
    private final LiveAgents agents;
    private final Calibration calibration;
    private final List<DirtySpan> earlierRestores;
    private final Predicate<String> keepsSnapshot;
    private final Supplier<ShardRoutes> routes;
    private final Supplier<ClusterAtHorizon> present;
    private final Supplier<Duration> backlog;

    /** Of the routes that have been found to fit. */
    private final Map<Method, DiskCheck> disks = new ConcurrentHashMap<>();

    private record Rewind(Forecast forecast, boolean inUse) {}

    /**
     * @param keepsSnapshot whether a shard's primary can still be read at the time to restore
     * @param heartbeats of any age
     * @param present throws {@link Refused} if the cluster cannot be rewound
     * @param backlog how far the logs are behind, if a load need not wait for them
     */
    public Preview(
            ArchiveView source,
            DesiredState desired,
            Request request,
            Supplier<LiveCatalog> live,
            FilePlacement placement,
            LiveAgents agents,
            Calibration calibration,
            Predicate<String> keepsSnapshot,
            Supplier<List<Row<AgentInfo>>> heartbeats,
            Supplier<ClusterAtHorizon> present,
            Supplier<Duration> backlog) {
        this.backlog = Suppliers.memoize(backlog::get);
        this.desired = desired;
        this.request = request;
        this.live = source.store().ahead(live);
        this.sizes = source.store()
                .ahead(() -> new Sizes(desired.past(), Lists.transform(desired.collections(), Planned::source)));
        this.arrayEntries = Suppliers.memoize(() -> new ArrayEntries(desired.past(), Parallel.await(sizes)));
        this.placement = placement;
        this.agents = agents;
        this.calibration = calibration;
        this.earlierRestores = source.ledger().dirty();
        this.keepsSnapshot = keepsSnapshot;
        this.routes = Suppliers.memoize(() -> request.auto() == null
                ? ShardRoutes.named(heartbeats.get(), desired.placement().targets())
                : ShardRoutes.byDefault(heartbeats.get(), desired.placement().targets()));
        this.present = present;
    }

    /** For a whole restore, while it is being checked. */
    public static void readAhead(ClusterAt past) {
        Sizes.readAhead(past);
    }

    /** Refuses a rewind that would not fit the agents' disks. What cannot be read is left for them to meet and report. */
    public Optional<Forecast> requireRoomToRewind() {
        try {
            return Optional.of(rewind());
        } catch (Damaged | MissingObject unreadable) {
            return Optional.empty(); // Their view of the store is fresher.
        }
    }

    /** For {@code --id}, which has one route and leaves the rest of its collection alone. */
    public Forecast documents() {
        int count = request.ids().size();
        Planned collection = desired.collections().getFirst();
        long bytes = Parallel.await(sizes)
                .ofDocuments(collection.source().parts().getFirst(), count)
                .bytes();
        Forecast.Line line =
                new Forecast.Line(collection.name(), Forecast.Action.REPLACE, count, bytes, "in one transaction");
        Timing timing = new Workload(1).timing();
        return new Forecast(
                Method.DOCUMENTS,
                "--id changes only those named",
                List.of(line),
                0,
                List.of(),
                0,
                timing,
                timing,
                false,
                List.of(),
                null);
    }

    /**
     * The fastest of the routes that are safe.
     *
     * @param check refuses a method that is not possible, as {@code present} may for a rewind
     */
    public Forecast best(Consumer<Method> check) {
        Forecast anew;
        try {
            anew = fasterToStage(check);
        } catch (Refused noRoom) {
            return rewindForLackOfRoom(check, noRoom);
        }
        Rewind rewind;
        try {
            check.accept(Method.REWIND);
            rewind = inPlace();
        } catch (Refused refused) {
            return alsoBecause(anew, String.valueOf(refused.getMessage()));
        } catch (Damaged | MissingObject unreadable) {
            return alsoBecause(anew, "a rewind needs the log since that time, and " + unreadable.getMessage());
        }
        Forecast inPlace = rewind.forecast();
        if (cost(inPlace).compareTo(cost(anew)) >= 0) {
            String why = backlog.get().isPositive() ? "the log is so far behind" : "so much has changed";
            return alsoBecause(anew, why + " that a rewind would take " + against(inPlace, anew));
        }
        if (rewind.inUse() && !desired.scope().whole()) {
            return alsoBecause(
                    anew,
                    "clients are writing to " + desired.scope() + ", so a rewind could not be undone"
                            + " exactly; --method rewind would take " + against(inPlace, anew));
        }
        String other = anew.method() == Method.FILES ? "writing the files" : "a load";
        return inPlace.because(other + " would take " + against(anew, inPlace));
    }

    /** Taking back writes that the rewind's own undo would lack is still the operator's choice. */
    private Forecast rewindForLackOfRoom(Consumer<Method> check, Refused noRoom) {
        Rewind rewind;
        try {
            check.accept(Method.REWIND);
            rewind = inPlace();
        } catch (Refused | Damaged | MissingObject impossible) {
            throw noRoom;
        }
        if (rewind.inUse() && !desired.scope().whole()) {
            throw new Refused(
                    noRoom.getMessage() + "; --method rewind would fit, and take back what clients write meanwhile");
        }
        return rewind.forecast().because(String.valueOf(noRoom.getMessage()));
    }

    /** The reason is empty if files would gain nothing. It refuses if neither fits the disks. */
    private Forecast fasterToStage(Consumer<Method> check) {
        Forecast load = load();
        Forecast files = staged(Method.FILES);
        if (cost(files).compareTo(cost(load)) >= 0) {
            try {
                return loadIfItFits();
            } catch (Refused noRoom) {
                return filesForLackOfRoom(check, noRoom);
            }
        }
        String whyLoad;
        try {
            check.accept(Method.FILES);
            ShardRoutes shards = routes.get();
            Forecast chosen = files();
            if (!chosen.restarted().isEmpty() || shards.loaded().isEmpty()) {
                return chosen.because("a load would take " + against(load, chosen) + shards.describe());
            }
            whyLoad = "--method files would load " + Units.some(shards.loadedShards());
        } catch (Refused refused) {
            whyLoad = refused.getMessage() + "; files would take " + against(files, load);
        }
        try {
            return loadIfItFits().because(whyLoad);
        } catch (Refused noRoom) {
            throw new Refused(noRoom.getMessage() + "; and " + whyLoad);
        }
    }

    private Forecast filesForLackOfRoom(Consumer<Method> check, Refused noRoom) {
        try {
            check.accept(Method.FILES);
            return files().because(noRoom.getMessage() + routes.get().describe());
        } catch (Refused refused) {
            throw new Refused(noRoom.getMessage() + "; and " + refused.getMessage());
        }
    }

    private static Forecast alsoBecause(Forecast chosen, String reason) {
        return chosen.because(chosen.reason().isEmpty() ? reason : chosen.reason() + "; and " + reason);
    }

    /** What routes are compared by. */
    private Duration cost(Forecast forecast) {
        return calibration
                .bySubstantialRestores()
                .correct(forecast.method(), forecast.modelled())
                .total()
                .plus(forecast.method() == Method.LOAD ? Duration.ZERO : backlog.get());
    }

    private String against(Forecast other, Forecast chosen) {
        Duration inProportion = chosen.duration()
                .multipliedBy(cost(other).toMillis())
                .dividedBy(cost(chosen).toMillis());
        String theirs = Units.span(inProportion);
        String ours = Units.span(chosen.duration());
        return theirs.equals(ours) ? "about as long, " + ours : "about " + theirs + " against " + ours;
    }

    /** By a load or by files, without asking whether the members could take them. */
    public Forecast staged(Method method) {
        return method == Method.FILES ? draftOfFiles(ShardRoutes.ALL_BY_FILES).finish(Method.FILES, false) : load();
    }

    /** The most documents' bytes that one shard of the source would give. */
    public long largestShardBytes() {
        return desired.collections().stream()
                .flatMap(collection -> collection.source().parts().stream())
                .collect(Collectors.groupingBy(
                        Part::shard,
                        Collectors.summingLong(
                                part -> Parallel.await(sizes).of(part).bytes())))
                .values()
                .stream()
                .reduce(0L, Math::max);
    }

    /** The faster of those two. */
    public Forecast staged() {
        return Comparators.min(load(), staged(Method.FILES), Comparator.comparing(this::cost));
    }

    private ForecastBuilder draft() {
        return new ForecastBuilder(
                desired, Parallel.await(sizes), arrayEntries.get(), Parallel.await(live), agents, calibration);
    }

    /** Refuses if a member of the shards with the least to spare lacks the disk. Each shard checks its own before it builds. */
    public Forecast files() {
        DiskCheck disk = newDiskCheck();
        for (Planned collection : desired.collections()) {
            boolean loaded =
                    new FileChoice(collection).whyLoaded(desired.past()).isPresent();
            for (String shard : placement.owners(collection)) {
                disk.stage(collection, shard, loaded || routes.get().loaded().containsKey(shard));
            }
        }
        requireDisk(Method.FILES, disk);
        return draftOfFiles(routes.get()).finish(Method.FILES, false);
    }

    /** The same for a load. */
    public Forecast loadIfItFits() {
        DiskCheck disk = newDiskCheck();
        desired.collections().forEach(disk::load);
        requireDisk(Method.LOAD, disk);
        return load();
    }

    private DiskCheck newDiskCheck() {
        return new DiskCheck(desired, Parallel.await(sizes), agents, placement);
    }

    private void requireDisk(Method method, DiskCheck disk) {
        disk.require(method);
        disks.put(method, disk);
    }

    /** What to order, to have the restore go as {@code forecast} says. */
    public Request requestFor(Forecast forecast) {
        Request chosen = request.by(forecast.method());
        return forecast.method() == Method.FILES
                ? chosen.loading(List.copyOf(routes.get().loaded().keySet()))
                : chosen;
    }

    /** Ask only for a restore by files. */
    ShardRoutes routes() {
        return routes.get();
    }

    private ForecastBuilder draftOfFiles(ShardRoutes shards) {
        ForecastBuilder draft = draft();
        draft.follow(shards);
        for (Planned collection : desired.collections()) {
            FileChoice choice = new FileChoice(collection);
            choice.whyLoaded(desired.past())
                    .ifPresentOrElse(
                            why -> draft.loadInstead(collection, why),
                            () -> draft.write(collection, placement.owners(collection), choice.serverBuilt()));
        }
        draft.restartMembers(agents);
        return draft;
    }

    public Forecast load() {
        ForecastBuilder draft = draft();
        desired.collections().forEach(collection -> draft.load(collection, ""));
        return draft.finish(Method.LOAD, false);
    }

    /** {@code forecast} with the counts, and the sampled need for disk, that a person will read. */
    public Forecast counted(Forecast forecast, Optional<StoredTarget> newest) {
        DiskCheck disk = disks.get(forecast.method());
        return Counts.addTo(
                disk == null ? forecast : forecast.needing(disk.likelyBytes()),
                desired,
                Parallel.await(sizes),
                Parallel.await(live),
                newest);
    }

    /** Under one heading, each collection that has a TTL rule, with how many of its documents are already due. */
    public Map<String, List<String>> expiry(Hosts hosts) {
        return ExpiryForecast.of(hosts, request, desired, Parallel.await(sizes));
    }

    public Forecast rewind() {
        return inPlace().forecast();
    }

    private Rewind inPlace() {
        ClusterAtHorizon now = present.get();
        RewindPlanner comparison = new RewindPlanner(desired, now, request.keepTtlPaused());
        Map<String, ChangeCount> changes = countChanges(now, comparison.kept());
        ForecastBuilder draft = draft();
        changes.forEach((shard, count) -> draft.readLog(shard, count.logBytes()));
        for (Planned collection : desired.collections()) {
            Optional.ofNullable(comparison.reloaded().get(collection.name()))
                    .ifPresent(why -> draft.load(collection, why));
        }
        for (CollectionPair collection : comparison.kept()) {
            if (!collection.takesDocumentsBack()
                    && changes.values().stream()
                            .anyMatch(count -> count.documents().containsKey(collection.uuid()))) {
                draft.load(
                        desired.collection(collection.wantedName()),
                        collection.now().isCapped() ? "it is capped" : "one of its indexes is becoming unique");
            } else {
                draft.rewind(collection, changes);
            }
        }
        draft.useSnapshotsIf(shard -> now.cluster().groups().stream()
                        .filter(group -> group.shard().equals(shard))
                        .allMatch(group -> PrimarySnapshot.obstacleInStore(
                                        now.view(), group, request.time(), earlierRestores)
                                .isEmpty())
                && keepsSnapshot.test(shard));
        draft.requireTemporaryDisk(agents);
        DiskCheck disk = newDiskCheck();
        draft.loaded().forEach(disk::load);
        draft.rewrittenBytes().forEach(disk::rewrite);
        requireDisk(Method.REWIND, disk);
        boolean inUse = changes.values().stream()
                .anyMatch(count -> !count.documents().isEmpty()
                        && now.horizon().seconds() - count.newest().seconds() < IN_USE_SECONDS);
        return new Rewind(draft.finish(Method.REWIND, inUse), inUse);
    }

    private Map<String, ChangeCount> countChanges(ClusterAtHorizon now, List<CollectionPair> kept) {
        SetMultimap<String, UUID> byShard = HashMultimap.create();
        kept.forEach(collection -> collection.shards().forEach(shard -> byShard.put(shard, collection.uuid())));
        Map<String, ChangeCount> changes = new ConcurrentHashMap<>();
        Parallel.forEach(
                LOGS_AT_ONCE,
                byShard.keySet(),
                shard -> changes.put(
                        shard,
                        ChangeCount.of(
                                now,
                                shard,
                                byShard.get(shard),
                                desired.past().time(),
                                byShard.keySet().size())));
        return changes;
    }
}
