package cutline.compaction;

import com.google.common.base.Preconditions;
import com.google.common.base.Stopwatch;
import cutline.archive.Archive;
import cutline.archive.Base;
import cutline.archive.Draft;
import cutline.archive.Epoch;
import cutline.archive.Layer;
import cutline.archive.LogState;
import cutline.archive.Sources;
import cutline.base.ClusterTime;
import cutline.bson.Ids;
import cutline.bson.RawDocument;
import cutline.fold.CatalogEntry;
import cutline.fold.Folded;
import cutline.generated.DistantStore;
import cutline.lab.load.ShipmentDocuments;
import cutline.lab.load.Tollmere;
import cutline.past.GroupAt;
import cutline.run.Cursor;
import cutline.run.KeyRange;
import cutline.run.RunRef;
import cutline.run.Runs;
import cutline.run.Version;
import cutline.store.MemoryStore;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.bson.BsonDocument;

/**
 * Times a new base from an image and 68 hourly layers, each of which replaces 1.8% of the documents, with the store in
 * memory and 20 ms away. Arguments: the number of documents, and the pieces at once. The result is checked.
 */
public final class BaseBenchmark {
    private static final int LAYERS = 68;
    private static final double CHANGED_IN_A_LAYER = 0.018;
    private static final int DISTINCT_BODIES = 20_000;
    private static final ClusterTime START = ClusterTime.of(ModelGroup.START, 0);
    private static final ClusterTime END = ClusterTime.of(ModelGroup.START + LAYERS, 0);
    private static final CatalogEntry COLLECTION =
            new CatalogEntry("db", "c", Runs.collection(0), new BsonDocument(), List.of());

    private final SplittableRandom random = new SplittableRandom(1);
    private final List<byte[]> bodies = IntStream.range(0, DISTINCT_BODIES)
            .mapToObj(i -> RawDocument.of(ShipmentDocuments.shipment(Tollmere.of(1, DISTINCT_BODIES), i))
                    .decode())
            .map(shipment -> {
                shipment.remove("_id");
                return RawDocument.of(shipment).copy();
            })
            .toList();
    private final MemoryStore store = new MemoryStore();
    private final int[] lastBodies;

    private BaseBenchmark(int documents) {
        lastBodies = new int[documents];
    }

    public static void main(String[] arguments) {
        new BaseBenchmark(Integer.parseInt(arguments[0])).run(Integer.parseInt(arguments[1]));
    }

    private void run(int piecesAtOnce) {
        storeHistory();
        DistantStore distant = new DistantStore(store, Duration.ofMillis(20));
        Archive archive = new Archive(distant);
        LayersWriter layers = new LayersWriter(archive.layers("g").takeOver(2, "benchmark"), () -> {});
        BaseWriter writer = new BaseWriter(
                archive, ModelGroup.PLAIN, layers, CompactionJob.PIECE_BYTES, piecesAtOnce, _ -> archive);
        Duration before = processorTime();
        Stopwatch watch = Stopwatch.createStarted();
        while (layers.state().bases().size() < 2) {
            writer.step();
        }
        double seconds = watch.elapsed().toMillis() / 1e3;
        double gigabytes = layers.state().bases().getLast().rawBytes() / 1e9;
        System.out.printf(
                "%.2f GB in %.1f s: %.0f MB/s, %.1f core-s/GB, %.0f reads/GB%n",
                gigabytes,
                seconds,
                1e3 * gigabytes / seconds,
                processorTime().minus(before).toMillis() / 1e3 / gigabytes,
                distant.requests() / gigabytes);
        check();
    }

    private void storeHistory() {
        Archive archive = new Archive(store);
        archive.ledger().register(ModelGroup.PLAIN);
        archive.log("g")
                .takeOver(1, "log")
                .commit(LogState.EMPTY.with(new Epoch(1, START, END, List.of(), null), null, 0), List.of(), List.of());
        LayersWriter writer = new LayersWriter(archive.layers("g").takeOver(1, "history"), () -> {});
        Stream<Version> catalog =
                Stream.of(new Version(COLLECTION.key(), START, 0, Version.Kind.IMAGE, COLLECTION.toBytes()));
        LayersWriter.Written image = write(writer, Stream.concat(catalog, versions(START, Version.Kind.IMAGE, 1)));
        Base base = new Base(
                "g",
                1,
                START,
                START,
                image.manifest(),
                RunRef.rawBytes(image.runs()),
                RunRef.storedBytes(image.runs()));
        writer.commit(state -> state.withBase(base), image.objects());
        for (int hour = 1; hour <= LAYERS; hour++) {
            ClusterTime time = ClusterTime.of(START.seconds() + hour, 0);
            LayersWriter.Written changes = write(writer, versions(time, Version.Kind.REPLACE, CHANGED_IN_A_LAYER));
            Layer layer = new Layer(Tiers.TOP, time, time, changes.manifest(), 0, 0, 0, false);
            writer.commit(state -> state.absorbing(2, time, List.of(layer)), changes.objects());
        }
        // An empty draft makes the base due.
        LayersWriter.Written nothing = write(writer, Stream.of());
        Draft draft = new Draft(List.of(base.manifest()), END, nothing.manifest(), KeyRange.ALL.from());
        writer.commit(state -> state.withBaseDraft(draft), nothing.objects());
    }

    private static LayersWriter.Written write(LayersWriter writer, Stream<Version> versions) {
        return writer.write(List.of(), Cursor.of(versions.iterator(), () -> {}));
    }

    private Stream<Version> versions(ClusterTime time, Version.Kind kind, double share) {
        return IntStream.range(0, lastBodies.length)
                .filter(_ -> random.nextDouble() < share)
                .mapToObj(id -> {
                    lastBodies[id] = random.nextInt(DISTINCT_BODIES);
                    return new Version(Runs.documentKey(0, id), time, 0, kind, body(id));
                });
    }

    private byte[] body(int id) {
        return Ids.putFirst(bodies.get(lastBodies[id]), Runs.document(id));
    }

    private void check() {
        Sources sources = new Archive(store).view().groups().getFirst().sourcesAt(END);
        int id = 0;
        try (Cursor<Folded> documents = new GroupAt(store, sources).documents(KeyRange.of(COLLECTION.uuid()))) {
            while (documents.hasNext()) {
                Preconditions.checkState(Arrays.equals(documents.next().bytes(), body(id++)), "WRONG document");
            }
        }
        Preconditions.checkState(id == lastBodies.length && sources.from().equals(END), "WRONG base");
    }

    private static Duration processorTime() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
    }
}
