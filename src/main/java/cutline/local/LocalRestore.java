package cutline.local;

import com.google.common.collect.Maps;
import cutline.base.Clock;
import cutline.base.ClusterTime;
import cutline.base.DurableFiles;
import cutline.base.Failure;
import cutline.base.Io;
import cutline.base.Parallel;
import cutline.base.Refused;
import cutline.base.Units;
import cutline.control.UnwrittenIndex;
import cutline.filebuild.BuildPlan;
import cutline.filebuild.BuildRequest;
import cutline.filebuild.BuildSettings;
import cutline.filebuild.BuiltCollection;
import cutline.filebuild.BuiltFiles;
import cutline.filebuild.CollectionRequest;
import cutline.filebuild.DiskNeed;
import cutline.past.CatalogSummary;
import cutline.past.ClusterAt;
import cutline.past.Name;
import cutline.restore.fence.Hosts;
import cutline.restore.files.BuiltIndexes;
import cutline.restore.files.BuiltTables;
import cutline.restore.files.SampledKeys;
import cutline.restore.files.TinyCollections;
import cutline.restore.files.WitnessEntries;
import cutline.restore.files.member.KeptBuild;
import cutline.restore.staging.CollectionWriter;
import cutline.wiredtiger.swap.FolderState;
import cutline.wiredtiger.swap.LockedFolder;
import cutline.wiredtiger.swap.MemberFolder;
import cutline.wiredtiger.swap.OplogTail;
import cutline.wiredtiger.swap.Replacement;
import cutline.wiredtiger.swap.SwappedTable;
import cutline.work.Work;
import cutline.work.WorkKind;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Restores some collections into a {@link PrivateServer}, as a restore by files does on one member. The server creates
 * them while the files are built, stops for the swap, and then builds any index that could not be written. What a restore
 * would load is loaded here too. For one use.
 */
public final class LocalRestore {
    /** The server's journal, oplog and own tables. */
    private static final long SERVER_BYTES = 512L << 20;
    /** For each byte of a loaded collection: its records, its indexes, and the server's sorting of those. */
    private static final int LOADED_DISK_BYTES = 2;

    /** Each holds a stream from the store, with its share of the memory. */
    private static final int AT_ONCE = 8;

    private final ScratchFolder folder;
    private final MongodProgram program;
    private final StoredPast past;
    private final List<LocalCollection> collections;
    private final Clock clock;
    private final StepProgress progress;
    private final PrivateServer server;

    /** Those that are to come by files. One whose files turn out to be of no use is taken out. */
    private final Map<Name, CollectionRequest> requests = new ConcurrentHashMap<>();
    /** What {@link SampledKeys} found. */
    private final Map<Name, Map<String, String>> distrusted = new ConcurrentHashMap<>();

    private final Set<Name> loaded = ConcurrentHashMap.newKeySet();
    private final List<UnwrittenIndex> unwritten = new ArrayList<>();
    private final List<SwappedTable> swapped = new ArrayList<>();
    private final AtomicLong loadedBytes = new AtomicLong();
    private final Map<Name, List<Twins>> twins = new ConcurrentSkipListMap<>();
    private final Map<Name, List<String>> notUnique = new ConcurrentSkipListMap<>();
    private volatile Duration building = Duration.ZERO;
    private long builtBytes;

    public LocalRestore(
            ScratchFolder folder,
            MongodProgram program,
            Listening listening,
            StoredPast past,
            List<LocalCollection> collections,
            Clock clock,
            StepProgress progress) {
        this.folder = folder;
        this.program = program;
        this.past = past;
        this.collections = collections;
        this.clock = clock;
        this.progress = progress;
        this.server = new PrivateServer(folder, program, listening, clock);
    }

    /**
     * The server runs until its folder is closed.
     *
     * @throws Refused before anything is built, if the program is too old or the disk too small
     */
    public PrivateServer run() {
        return run(_ -> {}, BuildSharing.ALONE);
    }

    /** {@code first} gets the server before it has any collection. */
    public PrivateServer run(Consumer<Hosts> first, BuildSharing sharing) {
        progress.update("planning", 0, 0);
        Optional<BuildRequest> request = past.read(cluster ->
                plan(cluster, sharing).map(own -> sharing.divide(own, () -> BuildPlan.of(cluster, own.collections()))));
        request.ifPresent(this::follow);
        server.start();
        try {
            first.accept(server.hosts());
            request.map(files -> build(files, sharing)).ifPresentOrElse(this::swapIn, this::create);
            finish();
            return server;
        } catch (RuntimeException e) {
            server.requireAlive();
            throw e;
        }
    }

    /** After {@link #run}: those whose documents were inserted, and did not come by files. */
    public List<Name> loaded() {
        return loaded.stream().sorted().toList();
    }

    /** After {@link #run}: the indexes that were asked of the build, and that it could not write. */
    public List<UnwrittenIndex> unwritten() {
        return List.copyOf(unwritten);
    }

    /** After {@link #run}: the tables that came by files. */
    public List<SwappedTable> swapped() {
        return List.copyOf(swapped);
    }

    /** After {@link #run}. */
    public BuildCost buildCost() {
        return building.isZero() ? BuildCost.NONE : new BuildCost(building, builtBytes);
    }

    /** After {@link #run}. */
    public List<Twins> twins() {
        return twins.values().stream().flatMap(List::stream).toList();
    }

    /** After {@link #run}: by collection, the unique indexes that are plain ones here, as two shards had one key. */
    public Map<Name, List<String>> notUnique() {
        return Maps.filterValues(notUnique, names -> !names.isEmpty());
    }

    /** Empty if nothing comes by files. What a filter will match is not known, so {@link #requireRoom} sees to that. */
    private Optional<BuildRequest> plan(ClusterAt cluster, BuildSharing sharing) {
        program.requireFitFor(cluster);
        List<LocalCollection> written = TinyCollections.worthWriting(
                only(collection -> collection.canBeWritten(cluster)), collection -> collection.estimateBytes(cluster));
        List<CollectionRequest> inOrder = Parallel.map(AT_ONCE, written, collection -> collection.request(cluster));
        Set<Name> names = written.stream().map(LocalCollection::name).collect(Collectors.toSet());

        long besideBuild = SERVER_BYTES
                + only(collection -> !names.contains(collection.name())
                                && collection.filter().isEmpty())
                        .stream()
                        .mapToLong(collection -> LOADED_DISK_BYTES * collection.estimateBytes(cluster))
                        .sum();
        long free = folder.freeBytes()
                + sharing.lastingFolder()
                        .map(kept -> new KeptBuild(kept).bytes())
                        .orElse(0L);
        long forBuild = DiskNeed.estimate(cluster, inOrder, free - besideBuild);
        if (besideBuild + forBuild > free) {
            throw new Refused("it needs about " + Units.bytes(besideBuild + forBuild) + " in " + folder.given()
                    + ", which has " + Units.bytes(free) + " free");
        }
        return inOrder.isEmpty()
                ? Optional.empty()
                : Optional.of(new BuildRequest(past.address(), past.time(), CatalogSummary.of(cluster), inOrder)
                        .needing(forBuild)
                        .withFullPace(true));
    }

    private void follow(BuildRequest request) {
        Map<String, CollectionRequest> asked = Maps.uniqueIndex(request.collections(), CollectionRequest::name);
        for (LocalCollection each : collections) {
            Optional.ofNullable(asked.get(each.name().toString())).ifPresent(its -> requests.put(each.name(), its));
        }
    }

    private void requireRoom() {
        if (folder.freeBytes() < SERVER_BYTES / 2) {
            throw new Refused(
                    "the disk of " + folder.given() + " is nearly full; choose fewer documents, or a larger disk");
        }
    }

    /** The server does its own part meanwhile. */
    private BuiltFiles build(BuildRequest request, BuildSharing sharing) {
        folder.write(() -> DurableFiles.createFolder(sideFolder()));
        CompletableFuture<BuiltFiles> built = new CompletableFuture<>();
        List<Runnable> work = List.of(
                () -> built.complete(new LocalBuild(
                                folder,
                                server,
                                BuildSettings.of(program.compressor()),
                                sharing,
                                clock,
                                progress,
                                used -> building = used)
                        .run(request, sharing.lastingFolder().orElse(filesFolder()))),
                () -> {
                    create();
                    checkSamples();
                    // A restart makes a server forget some of what it has learnt about a time series.
                    forEach(only(each -> !isWritten(each) && !each.source().isTimeSeries()), this::load);
                });
        Parallel.forEach(work.size(), work, Runnable::run);
        Work.enter(WorkKind.FINISHING);
        sharing.lastingFolder()
                .ifPresent(kept -> folder.write(
                        () -> Io.run(() -> Files.move(kept, filesFolder(), StandardCopyOption.ATOMIC_MOVE))));
        return built.resultNow();
    }

    private void create() {
        Hosts hosts = server.hosts();
        if (hosts.hasViewlessSeries()) {
            throw new Refused("--mongod starts a server with viewless time series; leave that flag out, as they are"
                    + " restored here with their buckets");
        }
        Set<Name> names = collections.stream().map(LocalCollection::name).collect(Collectors.toSet());
        forEach(only(each -> each.source().isTimeSeries()), series -> {
            series.create(hosts, program);
            if (names.contains(series.name().visible())) {
                series.dropView(hosts);
            }
        });
        forEach(only(each -> !each.source().isTimeSeries()), each -> each.create(hosts, program));
        forEach(only(this::isWritten), each -> each.defineIndexes(hosts, requestOf(each)));
    }

    private void checkSamples() {
        forEach(
                only(this::isWritten),
                each -> distrusted.put(
                        each.name(),
                        past.read(cluster -> new SampledKeys(
                                        cluster, server.hosts().leading(), requests.size())
                                .distrusted(each.choice(), each.parts(), requestOf(each)))));
    }

    private void swapIn(BuiltFiles built) {
        progress.update("putting the files in place", 0, 0);
        builtBytes =
                built.collections().stream().mapToLong(BuiltCollection::bytes).sum();
        List<LocalCollection> planned = only(this::isWritten);
        Map<String, BuiltCollection> files =
                built.collections().stream().collect(Collectors.toMap(BuiltCollection::name, each -> each));
        for (LocalCollection each : planned) {
            new BuiltIndexes(filesOf(each, files), distrusted.getOrDefault(each.name(), Map.of()))
                    .reasons()
                    .forEach((index, why) -> unwritten.add(
                            new UnwrittenIndex(each.name().visible().toString(), index, why)));
        }
        forEach(planned, each -> {
            if (!each.prepareFor(
                    server.hosts(), past, filesOf(each, files), distrusted.getOrDefault(each.name(), Map.of()))) {
                requests.remove(each.name());
            }
        });
        ClusterTime prepared = program.standalone()
                ? ClusterTime.MIN
                : server.hosts().leading().awaitMajority();
        server.stop();
        folder.write(() -> swap(files, prepared));
        server.start();
        for (LocalCollection each : planned) {
            if (!isWritten(each)) {
                each.reset(server.hosts(), program);
            } else if (filesOf(each, files).hasMixedBuckets()) {
                CollectionWriter.allowMixedBuckets(server.hosts(), each.name());
            }
        }
    }

    private void swap(Map<String, BuiltCollection> files, ClusterTime prepared) {
        try (LockedFolder data = new MemberFolder(server.dataFolder())
                .tryLock()
                .orElseThrow(() -> new Failure("another process is using " + server.dataFolder()))) {
            FolderState state = data.read();
            // It would apply the rest of its oplog to the new files.
            if (prepared.isAfter(state.checkpointTime())) {
                throw new Failure("the private mongod stopped without saving its last writes");
            }
            forEach(
                    only(this::isWritten),
                    each -> WitnessEntries.difference(state, each.name().toString())
                            .ifPresent(_ -> requests.remove(each.name())));
            List<Replacement> replacements = only(this::isWritten).stream()
                    .map(each -> BuiltTables.replacing(
                            each.name(),
                            state.collection(each.name().toString()).orElseThrow(),
                            filesOf(each, files),
                            filesFolder()))
                    .toList();
            replacements.forEach(each -> swapped.addAll(each.destinations(state)));
            data.beginSwapOfChecked(sideFolder().resolve("swap"), replacements, OplogTail.KEEP);
            data.finish();
        }
    }

    private void finish() {
        forEach(only(each -> !loaded.contains(each.name())), each -> {
            progress.update("finishing " + each.name().visible(), 0, 0);
            if (isWritten(each)) {
                complete(each);
            } else {
                load(each);
            }
        });
    }

    private void load(LocalCollection collection) {
        if (collection.needsPieceLoad()) {
            twins.put(
                    collection.name(),
                    new PieceLoad(server.hosts(), program, collection, this::requireRoom).run(past, progress));
        } else {
            past.read(cluster -> {
                collection.load(
                        server.hosts(), cluster, bytes -> progress.update("loading", loadedBytes.addAndGet(bytes), 0));
                return true;
            });
        }
        complete(collection);
        loaded.add(collection.name());
    }

    private void complete(LocalCollection collection) {
        notUnique.put(collection.name(), collection.complete(server.hosts()));
    }

    private boolean isWritten(LocalCollection collection) {
        return requests.containsKey(collection.name());
    }

    private CollectionRequest requestOf(LocalCollection collection) {
        return Objects.requireNonNull(requests.get(collection.name()));
    }

    private static BuiltCollection filesOf(LocalCollection collection, Map<String, BuiltCollection> files) {
        return Objects.requireNonNull(files.get(collection.name().toString()));
    }

    private List<LocalCollection> only(Predicate<LocalCollection> wanted) {
        return collections.stream().filter(wanted).toList();
    }

    private static void forEach(List<LocalCollection> some, Consumer<LocalCollection> work) {
        Parallel.forEach(AT_ONCE, some, work);
    }

    /** A swap takes files only from within the data folder. */
    private Path sideFolder() {
        return server.dataFolder().resolve("cutline.restore");
    }

    private Path filesFolder() {
        return sideFolder().resolve("files");
    }
}
