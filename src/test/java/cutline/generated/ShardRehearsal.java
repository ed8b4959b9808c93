package cutline.generated;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.base.Stopwatch;
import com.google.common.base.Suppliers;
import com.google.common.io.MoreFiles;
import cutline.archive.Archive;
import cutline.archive.ArchiveView;
import cutline.archive.Base;
import cutline.base.Budget;
import cutline.base.ClusterTime;
import cutline.base.Parallel;
import cutline.base.SystemClock;
import cutline.base.Units;
import cutline.bson.Fingerprint;
import cutline.bson.RawDocument;
import cutline.compaction.ForcedBase;
import cutline.control.LiveAgents;
import cutline.diff.BodyFile;
import cutline.diff.ClusterAtHorizon;
import cutline.diff.CollectionPair;
import cutline.diff.ShardDiff;
import cutline.filebuild.BuildMeter;
import cutline.filebuild.BuildRequest;
import cutline.filebuild.BuiltCollection;
import cutline.filebuild.FileBuild;
import cutline.filebuild.FileContents;
import cutline.fold.CatalogEntry;
import cutline.inspect.Lookup;
import cutline.lab.generated.GeneratedRequest;
import cutline.lab.generated.GeneratedStore;
import cutline.lab.generated.StoreShape;
import cutline.past.ClusterAt;
import cutline.past.CollectionAt;
import cutline.past.DocumentPieces;
import cutline.past.DocumentPieces.Options;
import cutline.restore.files.FilePlacement;
import cutline.restore.plan.DesiredState;
import cutline.restore.plan.Placement;
import cutline.restore.plan.Request;
import cutline.restore.plan.Scope;
import cutline.restore.preview.Calibration;
import cutline.restore.preview.Forecast;
import cutline.restore.preview.Preview;
import cutline.restore.rewind.RewindPlanner;
import cutline.restore.schema.LiveCatalog;
import cutline.retention.DeletePace;
import cutline.retention.Garbage;
import cutline.retention.Sweep;
import cutline.run.RunReader;
import cutline.store.MemoryStore;
import cutline.store.ObjectStore;
import cutline.store.PacedStore;
import cutline.store.StoreAddress;
import cutline.store.Stores;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Runs the real readers over one shard's store of any size, and checks what each gives. {@code scripts/rehearse} starts it, and
 * journal/earlier-figures.md says what stands in for what.
 */
public final class ShardRehearsal {
    private static final String SHARD = GeneratedStore.GROUP.shard();
    private static final int READS_PER_SECOND = 5500;
    private static final int REWOUND_SECONDS = 600;
    private static final int GARBAGE_FOR_EACH_KEY = 9;
    private static final int THREADS_OF_A_BUILD = 8;

    private final GeneratedStore generated;
    private final MultipliedStore store;
    private final DistantStore distant;
    private final ObjectStore paced;
    private final Path folder;
    private final int copies;
    private final Supplier<Fingerprint> ofOneCopy;

    private ShardRehearsal(GeneratedStore generated, MultipliedStore store, DistantStore distant, Path folder) {
        this.generated = generated;
        this.store = store;
        this.distant = distant;
        this.paced = new PacedStore(distant, new SystemClock());
        this.folder = folder;
        this.copies = store.collections().size();
        this.ofOneCopy = Suppliers.memoize(generated::expected);
    }

    /**
     * Takes a {@link StoreShape}, how many copies of it the shard holds, a folder for built files, an endpoint whose bucket {@code bench} is
     * empty, and steps. With {@code memory} for the endpoint there is no S3 client, no delay and no limit.
     */
    public static void main(String[] arguments) {
        GeneratedStore generated = new GeneratedStore(StoreShape.parse(arguments[0]));
        boolean near = arguments[3].equals("memory");
        try (ObjectStore templates =
                near ? new MemoryStore() : Stores.open(new StoreAddress("bench", "", arguments[3]))) {
            MultipliedStore store = new MultipliedStore(generated, Integer.parseInt(arguments[1]), templates);
            DistantStore distant = near
                    ? new DistantStore(store, Duration.ZERO)
                    : new DistantStore(store, Duration.ofMillis(20), READS_PER_SECOND);
            System.out.printf(
                    "%,d documents in %,d objects%n",
                    (long) generated.count() * store.collections().size(), store.keys());
            Arrays.stream(arguments)
                    .skip(4)
                    .forEach(new ShardRehearsal(generated, store, distant, Path.of(arguments[2]))::take);
        }
    }

    /** {@code fold:10} and {@code build:10} stop after ten copies. */
    private void take(String step) {
        List<String> words = Splitter.on(':').splitToList(step);
        int count = words.size() > 1 ? Integer.parseInt(words.get(1)) : copies;
        Supplier<String> work = switch (words.getFirst()) {
            case "plan" -> this::plan;
            case "get" -> get();
            case "survey" -> survey();
            case "sweep" -> sweep();
            case "base" -> base();
            case "fold" -> fold(count);
            case "build" -> build(count);
            default -> throw new IllegalArgumentException("no step is called " + step);
        };
        long requests = distant.requests();
        long bytes = distant.bytesRead();
        Duration processor = processorTime();
        Stopwatch watch = Stopwatch.createStarted();
        String result = work.get();
        System.out.printf(
                "%s: %d requests for %d MB, %.1f s, %d core-s; %s%n",
                step,
                distant.requests() - requests,
                (distant.bytesRead() - bytes) / 1_000_000,
                watch.elapsed().toMillis() / 1e3,
                processorTime().minus(processor).toSeconds(),
                result);
    }

    private String plan() {
        ArchiveView view = new Archive(paced).view();
        DesiredState desired = desired(view);
        Request request = new Request(
                rewoundTo(), null, Scope.EVERYTHING, Request.Method.LOAD, List.of(), false, false, true, List.of());
        Preview preview = new Preview(
                view,
                desired,
                request,
                () -> new LiveCatalog(Map.of(), Map.of()),
                new FilePlacement(desired, _ -> Optional.of(SHARD)),
                new LiveAgents(List.of()),
                Calibration.NONE,
                _ -> false,
                List::of,
                () -> present(view),
                () -> Duration.ZERO);
        Forecast best = preview.best(_ -> {});
        return String.format(
                "%s of %,d documents, as %s",
                best.method(),
                best.lines().stream().mapToLong(Forecast.Line::documents).sum(),
                best.reason());
    }

    private Supplier<String> get() {
        int number = generated.count() / 3;
        Fingerprint expected = generated.expected(IntStream.of(number));
        CatalogEntry entry = store.collections().get(copies / 2);
        return () -> {
            ClusterAt cluster = ClusterAt.of(new Archive(paced).view(), generated.end());
            CollectionAt collection =
                    cluster.collection(entry.db(), entry.name()).orElseThrow();
            List<Lookup.Found> found = new Lookup(cluster, collection).find(List.of(generated.id(number)));
            assertThat(Fingerprint.of(
                            sink -> found.forEach(each ->
                                    sink.accept(RawDocument.of(each.document()).copy())),
                            false))
                    .isEqualTo(expected);
            return Units.count(found.size(), "document");
        };
    }

    private Supplier<String> survey() {
        Fingerprint expected = times(generated.changedSince(rewoundTo()), copies);
        return () -> {
            ArchiveView view = new Archive(paced).view();
            DesiredState desired = desired(view);
            ClusterAtHorizon present = present(view);
            List<CollectionPair> kept = new RewindPlanner(desired, present, false).kept();
            try (BodyFile bodies = new BodyFile();
                    ShardDiff diff = new ShardDiff(desired.past(), present, SHARD, kept, _ -> false, bodies)) {
                diff.run(null);
                Fingerprint toPutBack = Fingerprint.of(
                        sink -> diff.visitWrong(repair -> {
                            if (repair.wanted()) {
                                sink.accept(repair.body());
                            }
                        }),
                        false);
                assertThat(toPutBack).isEqualTo(expected);
                return String.format("%,d wrong documents", diff.damage().documents());
            }
        };
    }

    /** The later steps show that nothing else was deleted. */
    private Supplier<String> sweep() {
        int needed = store.keys();
        store.addGarbage(GARBAGE_FOR_EACH_KEY * needed);
        return () -> {
            Archive archive = new Archive(paced);
            Garbage garbage = new Sweep(archive, GeneratedStore.GROUP).find();
            int before = store.keys();
            while (!garbage.tryDelete(archive, DeletePace.ofAgent(_ -> {}))) {
                garbage = new Sweep(archive, GeneratedStore.GROUP).find();
            }
            assertThat(store.keys()).isEqualTo(needed);
            return String.format("%,d keys, of which %,d stay", before, needed);
        };
    }

    /** It takes the space of all the copies. A later {@code fold} reads it, and so checks every byte. */
    private Supplier<String> base() {
        long expected = copies * ofOneCopy.get().bytes();
        return () -> {
            Base base = ForcedBase.write(new Archive(paced), GeneratedStore.GROUP, generated.end());
            assertThat(base.rawBytes()).isGreaterThan(expected);
            return Units.bytes(expected);
        };
    }

    private Supplier<String> fold(int count) {
        Fingerprint expected = times(ofOneCopy.get(), count);
        return () -> {
            ClusterAt cluster = ClusterAt.of(new Archive(paced).view(), generated.end());
            Options options = Options.of(Budget.ofProcess().memoryDividedBy(3));
            assertThat(ReadBenchmark.foldInPieces(cluster, cluster.collections().subList(0, count), options))
                    .isEqualTo(expected);
            return Units.bytes(expected.bytes());
        };
    }

    /** A machine with the processors of several members builds as many copies at once. */
    private Supplier<String> build(int count) {
        Fingerprint expected = ofOneCopy.get();
        int atOnce = Math.max(1, Budget.ofProcess().processors() / THREADS_OF_A_BUILD);
        Budget budget =
                new Budget(Budget.shareOfProcess(atOnce + 1), Budget.ofProcess().processors() / atOnce);
        return () -> {
            Parallel.forEach(
                    atOnce,
                    store.collections().subList(0, count),
                    entry -> assertThat(build(entry, budget)).isEqualTo(expected));
            return Units.bytes(count * expected.bytes());
        };
    }

    private Fingerprint build(CatalogEntry entry, Budget budget) {
        Path files = folder.resolve(entry.name());
        BuildRequest request = new BuildRequest(
                new StoreAddress("bench", "", null),
                generated.end(),
                null,
                List.of(GeneratedRequest.of(entry, entry.indexes().size())));
        FileBuild.Means means =
                new FileBuild.Means("snappy", budget, DocumentPieces.PIECE_BYTES, Duration.ofSeconds(30), 0);
        BuiltCollection built = new FileBuild(request, paced, files, means, new BuildMeter())
                .run()
                .collections()
                .getFirst();
        Fingerprint held = FileContents.checked(files, built).documents();
        try {
            MoreFiles.deleteRecursively(files);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return held;
    }

    private ClusterTime rewoundTo() {
        return ClusterTime.of(generated.end().seconds() - REWOUND_SECONDS, 0);
    }

    private DesiredState desired(ArchiveView view) {
        Placement inPlace = new Placement(List.of(SHARD), List.of(new Placement.Move(SHARD, SHARD)));
        return DesiredState.of(ClusterAt.of(view, rewoundTo()), Scope.EVERYTHING, inPlace, false);
    }

    private ClusterAtHorizon present(ArchiveView view) {
        return ClusterAtHorizon.at(generated.end(), view, new RunReader(paced));
    }

    private static Fingerprint times(Fingerprint one, int count) {
        return Collections.nCopies(count, one).stream().reduce(Fingerprint.NOTHING, Fingerprint::plus);
    }

    private static Duration processorTime() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
    }
}
