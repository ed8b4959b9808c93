package cutline.filebuild;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.hash.Hashing;
import cutline.archive.Archive;
import cutline.archive.ArchiveView;
import cutline.archive.Group;
import cutline.base.Budget;
import cutline.base.Failure;
import cutline.base.Records;
import cutline.base.Refused;
import cutline.filebuild.peers.Peers;
import cutline.filebuild.sort.DamagedSpill;
import cutline.index.KeyServer;
import cutline.past.ClusterAt;
import cutline.past.DocumentPieces;
import cutline.past.Reading;
import cutline.run.RunReader;
import cutline.store.FreshView;
import cutline.store.ObjectStore;
import cutline.wiredtiger.CorruptFile;
import cutline.wiredtiger.TableDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Builds what a request asks for, in this process, going on from any progress that the folder holds. */
public final class FileBuild {

    /** A batch's tables are all open at once. */
    private static final int BATCH_TABLES = 1000;
    /** A batch's spill files all stay until it ends. */
    static final long BATCH_BYTES = 16L << 30;

    /** Enough to find a disk that fails often. A member reads all the rest around its swap. See journal/one-read-of-the-files.md. */
    private static final int BATCHES_A_READ_BACK = 16;

    private final BuildRequest request;
    private final ObjectStore store;
    private final BuildFolder folder;
    private final Means means;
    private final BuildMeter meter;
    private final Sharing sharing;
    private final BuildSchedule schedule;
    private final Crashes crashes = new Crashes();

    /**
     * @param compressor for the collections that name none
     * @param reservedDiskBytes the build fails rather than leave the member less free disk than this
     * @param readAhead its catalogs and routing tables are not read again
     */
    public record Means(
            String compressor,
            Budget budget,
            long pieceBytes,
            Duration saveEvery,
            long reservedDiskBytes,
            KeyServer keyServer,
            @Nullable ClusterAt readAhead) {
        public Means(String compressor, Budget budget, long pieceBytes, Duration saveEvery, long reservedDiskBytes) {
            this(compressor, budget, pieceBytes, saveEvery, reservedDiskBytes, KeyServer.NONE, null);
        }

        public Means asking(KeyServer server) {
            return new Means(compressor, budget, pieceBytes, saveEvery, reservedDiskBytes, server, readAhead);
        }

        Means reusing(@Nullable ClusterAt early) {
            return new Means(compressor, budget, pieceBytes, saveEvery, reservedDiskBytes, keyServer, early);
        }

        public static Means of(String compressor, Budget budget) {
            return new Means(
                    compressor, budget, DocumentPieces.PIECE_BYTES, Duration.ofSeconds(30), DiskNeed.RESERVED_BYTES);
        }
    }

    public FileBuild(BuildRequest request, ObjectStore store, Path folder, Means means, BuildMeter meter) {
        this(request, store, folder, means, meter, Peers.NONE);
    }

    public FileBuild(BuildRequest request, ObjectStore store, Path folder, Means means, BuildMeter meter, Peers peers) {
        this(request, store, folder, means, meter, peers, sharing -> sharing);
    }

    FileBuild(
            BuildRequest request,
            ObjectStore store,
            Path folder,
            Means means,
            BuildMeter meter,
            Peers peers,
            UnaryOperator<BuildSchedule> schedule) {
        this.request = request;
        this.store = store;
        this.folder = new BuildFolder(folder);
        this.means = means;
        this.meter = meter;
        this.sharing = new Sharing(peers, this.folder, means);
        this.schedule = schedule.apply(sharing);
    }

    /** A {@link Failure} is final. After any other exception, run a new build on the same folder. */
    public BuiltFiles run() {
        Optional.ofNullable(request.plan()).ifPresent(sharing::startFor);
        try (FileChannel _ = folder.lock()) {
            BuiltFiles files = runDiscardingOnTrouble();
            sharing.done();
            return files;
        } catch (IOException e) {
            sharing.close();
            throw new UncheckedIOException(e);
        } catch (RuntimeException e) {
            sharing.close();
            throw e;
        }
    }

    /**
     * After {@link #run}, goes on serving for as long as a peer has a use for it. The files may be taken away meanwhile. If a peer
     * comes to doubt a shared stretch, it deletes them, and the next build on this folder builds alone.
     */
    public void awaitPeers() {
        try {
            sharing.awaitPeers();
        } catch (Sharing.Doubt _) {
            sharing.offers().withdrawAll();
            folder.discardDoubted();
        }
    }

    boolean isServingPeer() {
        return sharing.isServingPeer();
    }

    /** How the work was divided, for the log. */
    String describe() {
        return sharing.describe();
    }

    /** Ends what it does for peers, for a process that goes on. */
    void close() {
        sharing.close();
    }

    private BuiltFiles runDiscardingOnTrouble() {
        try {
            return crashes.outlast(() -> FreshView.retrying(this::resumeOrStartAlone));
        } catch (CorruptFile | DamagedSpill e) {
            folder.keepOnly(Set.of());
            throw e;
        } catch (RuntimeException e) {
            if (FullDisk.explains(e)) {
                // The member itself needs the room.
                FullDisk full = new FullDisk(folder.path(), folder.bytesHeld(), meter.progress());
                folder.keepOnly(Set.of());
                throw full;
            }
            throw e;
        }
    }

    private BuiltFiles resumeOrStartAlone() {
        try {
            return resume();
        } catch (Sharing.Doubt _) {
            folder.discardDoubted();
            return resume();
        }
    }

    private BuiltFiles resume() {
        sharing.offers().withdrawAll();
        BuildJournal journal = BuildJournal.open(folder, identity(), sharing::filesToKeep);
        Optional<BuiltFiles> finished = folder.result();
        if (finished.isPresent()) {
            return finished.get();
        }
        ClusterAt cluster = openCluster();
        List<SourceCollection> sources = SourceCollection.allOf(request.collections(), cluster);
        Predicate<SourceCollection> isLeft =
                source -> !journal.hasFinished(source.request().name());
        if (sources.stream().anyMatch(isLeft)) {
            BuildPlan plan = journal.planOr(() -> Optional.ofNullable(request.plan())
                    .filter(given -> given.covers(sources))
                    .orElseGet(() -> StretchPlanner.plan(cluster, means.pieceBytes(), sources)));
            checkState(plan.covers(sources), "a build's plan does not cover its collections");
            if (journal.currentBatch()
                    .filter(saved -> !canResume(saved, sources))
                    .isPresent()) {
                journal.dropCurrentBatch();
            }
            meter.begin(estimatedBytes(sources.stream().filter(isLeft.negate()).toList()), estimatedBytes(sources));
            sharing.begin(
                    identity(plan),
                    plan,
                    plan.stretchesOf(sources.stream()
                            .filter(isLeft)
                            .map(SourceCollection::number)
                            .collect(Collectors.toSet())),
                    journal.hasProgress());
            try (TableDisk disk = newDisk()) {
                BuildContext context = new BuildContext(identity(plan), folder, disk, means, meter, crashes);
                while (sources.stream().anyMatch(isLeft)) {
                    List<SourceCollection> batch = journal.currentBatch()
                            .map(saved ->
                                    saved.numbers().stream().map(sources::get).toList())
                            .orElseGet(() -> nextBatch(plan, sources, isLeft));
                    buildBatch(context, cluster, plan, batch, journal);
                }
            }
        }
        return journal.finish(
                request.collections().stream().map(CollectionRequest::name).toList());
    }

    private TableDisk newDisk() {
        int batchesARead = Boolean.TRUE.equals(request.canReplaceMember()) ? BATCHES_A_READ_BACK : 1;
        return new TableDisk(
                means.budget().threads(BuildContext.THREAD_BYTES),
                TableDisk.BUFFER_BYTES,
                batchesARead,
                sharing.newRecentBatches());
    }

    /** False if {@code saved} has numbered a capped collection on another base, as after a backup was deleted. */
    private static boolean canResume(SavedBuild.Batch saved, List<SourceCollection> sources) {
        return saved.begun().stream()
                .allMatch(begun ->
                        begun.orderedFrom().equals(sources.get(begun.number()).orderedFrom()));
    }

    private void buildBatch(
            BuildContext context,
            ClusterAt cluster,
            BuildPlan plan,
            List<SourceCollection> batch,
            BuildJournal journal) {
        Map<Integer, CollectionLayout> layouts = new LinkedHashMap<>();
        batch.forEach(source -> layouts.put(source.number(), CollectionLayout.of(source, means.compressor())));
        int threads = context.threads(cluster.hasLargeDocuments(
                batch.stream().flatMap(source -> source.parts().stream()).toList()));
        try (Receiver receiver =
                new Receiver(context, layouts, plan.stretchesOf(layouts.keySet()), sharing.offers(), progress -> {
                    journal.save(progress);
                    meter.saved();
                })) {
            journal.currentBatch().ifPresent(receiver::resume);
            schedule.complete(context, new StretchBuilder(context, cluster, layouts, threads), receiver);
            journal.finishBatch(sharing.confirming(new BatchFinish(context, receiver, threads)::run));
            meter.saved();
        }
    }

    private ClusterAt openCluster() {
        ArchiveView view = Reading.underWay(new Archive(store));
        if (request.outline() != null
                && request.outline().groups().stream()
                        .anyMatch(group ->
                                view.ledger().groups().stream().map(Group::id).noneMatch(group.id()::equals))) {
            throw new Refused(
                    Refused.Kind.TIME,
                    request.store().describe() + " does not hold "
                            + request.time().describe());
        }
        ClusterAt stored = Reading.at(view, request.time(), request.outline(), new RunReader(store));
        Optional.ofNullable(means.readAhead()).ifPresent(stored::reusingCatalogsOf);
        return stored.leavingOut(request.collections().stream()
                .flatMap(collection -> Stream.ofNullable(collection.source()))
                .filter(source -> !source.erased().isEmpty())
                .map(CollectionRequest.Source::erasure)
                .toList());
    }

    /** The next few bundles, which are built together so that small ones share requests and threads. */
    private static List<SourceCollection> nextBatch(
            BuildPlan plan, List<SourceCollection> sources, Predicate<SourceCollection> isLeft) {
        List<SourceCollection> batch = new ArrayList<>();
        int mostTables = OpenFileLimit.ofProcess().tables(BATCH_TABLES);
        int tables = 0;
        long bytes = 0;
        for (BuildPlan.Bundle bundle : plan.bundles()) {
            if (tables >= mostTables || bytes >= BATCH_BYTES) {
                break;
            }
            for (SourceCollection source : bundle.collections().stream()
                    .map(sources::get)
                    .filter(isLeft)
                    .toList()) {
                batch.add(source);
                tables += 1 + source.request().indexes().size();
                bytes += source.estimatedBytes();
            }
        }
        return batch;
    }

    private static long estimatedBytes(List<SourceCollection> sources) {
        return sources.stream().mapToLong(SourceCollection::estimatedBytes).sum();
    }

    private String identity(BuildPlan plan) {
        return Hashing.sha256()
                .newHasher()
                .putUnencodedChars(identity())
                .putBytes(Records.toBytes(plan))
                .hash()
                .toString();
    }

    private String identity() {
        BuildRequest essence = new BuildRequest(request.firstStore(), request.time(), null, request.collections());
        return Hashing.sha256()
                .newHasher()
                .putBytes(Records.toBytes(essence))
                .putUnencodedChars(means.compressor())
                .hash()
                .toString();
    }
}
