package cutline.compaction;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Iterators;
import cutline.archive.Archive;
import cutline.archive.Epoch;
import cutline.archive.GroupView;
import cutline.archive.LedgerState;
import cutline.archive.LogState;
import cutline.archive.RunSet;
import cutline.archive.Sources;
import cutline.base.ClusterTime;
import cutline.bson.RawDocument;
import cutline.chain.ChainWriter;
import cutline.fold.CatalogEntry;
import cutline.lab.load.Documents;
import cutline.lab.load.Tollmere;
import cutline.past.GroupAt;
import cutline.run.Key;
import cutline.run.KeyRange;
import cutline.run.RunRef;
import cutline.run.RunWriter;
import cutline.run.Runs;
import cutline.run.Version;
import cutline.run.Version.Kind;
import cutline.store.ObjectStore;
import cutline.store.StoreAddress;
import cutline.store.Stores;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.bson.BsonInt32;

/**
 * Times the fold and compaction of one shard's log at 3,750 writes a second, on one thread. Arguments: a store's URL and
 * endpoint, the minutes of log, and the percentage of writes that are whole documents of 1 KB rather than small diffs.
 */
public final class CompactionBenchmark {
    private static final int WRITES_A_SECOND = 3750;
    private static final int SLICE_SECONDS = 2;
    private static final int DOCUMENTS = 500_000;
    private static final int DISTINCT_BODIES = 20_000;
    private static final long SCATTER = 2_147_483_659L;
    private static final ClusterTime START = ClusterTime.of(ModelGroup.START, 0);
    private static final CatalogEntry COLLECTION =
            new CatalogEntry("db", "c", Runs.collection(0), new BsonDocument(), List.of());

    private final SplittableRandom random = new SplittableRandom(1);
    private final List<byte[]> bodies = IntStream.range(0, DISTINCT_BODIES)
            .mapToObj(i -> RawDocument.of(Documents.shipment(Tollmere.of(1, DISTINCT_BODIES), i))
                    .copy())
            .toList();
    private final Archive archive;
    private final int seconds;
    private final int wholePercent;

    private CompactionBenchmark(ObjectStore store, int minutes, int wholePercent) {
        this.archive = new Archive(store);
        this.seconds = minutes * 60;
        this.wholePercent = wholePercent;
    }

    public static void main(String[] args) {
        try (ObjectStore store = Stores.open(StoreAddress.parse(args[0] + "/" + UUID.randomUUID(), args[1]))) {
            new CompactionBenchmark(store, Integer.parseInt(args[2]), Integer.parseInt(args[3])).run();
        }
    }

    private void run() {
        List<RunRef> base = storeBase();
        storeLog();
        fold("slices", base);
        LayersWriter writer = new LayersWriter(archive.layers("g").takeOver(1, "benchmark"), () -> {});
        LayerMerger merger = new LayerMerger(archive, "g", writer, CompactionJob.PIECE_BYTES);
        Duration small = Duration.ofSeconds(30);
        Stopwatch watch = Stopwatch.createStarted();
        int steps = 0;
        while (merger.step(new Tiers(small, Duration.ofSeconds(seconds / 4), Duration.ofSeconds(seconds)))) {
            steps++;
        }
        System.out.printf(
                "compacted in %s and %d steps to %s%n",
                watch, steps, writer.state().layers());
        fold("layers", base);
        fold("layers", base);
    }

    private void fold(String from, List<RunRef> base) {
        GroupView view = archive.group(ModelGroup.PLAIN, LedgerState.EMPTY);
        List<RunRef> log = view.logRuns(START, ClusterTime.MAX).all();
        Stopwatch watch = Stopwatch.createStarted();
        int documents = Iterators.size(
                new GroupAt(archive.store(), new Sources(RunSet.of(base), START, RunSet.of(log), ClusterTime.MAX))
                        .documents(KeyRange.ALL));
        System.out.printf(
                "folded %,d documents from %d runs of %s (%,d MB) in %s: %,d log operations/s%n",
                documents,
                log.size(),
                from,
                RunRef.rawBytes(log) / 1_000_000,
                watch,
                1000L * seconds * WRITES_A_SECOND / watch.elapsed().toMillis());
    }

    private List<RunRef> storeBase() {
        Iterator<Version> images = Stream.concat(
                        Stream.of(new Version(COLLECTION.key(), START, 0, Kind.IMAGE, COLLECTION.toBytes())),
                        IntStream.range(0, DOCUMENTS)
                                .mapToObj(id -> new Version(Runs.key(0, id), START, 0, Kind.IMAGE, body())))
                .iterator();
        List<RunRef> runs = new ArrayList<>();
        Stopwatch watch = Stopwatch.createUnstarted().start();
        RunWriter.cut(images, 16 << 20).forEachRemaining(run -> {
            watch.stop();
            runs.add(run.storedAs().apply("base/" + runs.size()));
            archive.store().putIfAbsent(runs.getLast().object(), run.bytes());
            watch.start();
        });
        long raw = RunRef.rawBytes(runs);
        System.out.printf(
                "built runs at %d MB/s, ratio %.2f%n",
                raw / 1000 / watch.elapsed().toMillis(), (double) raw / RunRef.storedBytes(runs));
        return runs;
    }

    private void storeLog() {
        ChainWriter<LogState, RunRef> log = archive.log("g").takeOver(1, "benchmark");
        for (long second = START.seconds(); second < START.seconds() + seconds; second += SLICE_SECONDS) {
            long first = second;
            RunRef run = log.put(RunWriter.write(IntStream.range(0, SLICE_SECONDS * WRITES_A_SECOND)
                    .mapToObj(i -> write(ClusterTime.of(first + i / WRITES_A_SECOND, i + 1)))
                    .sorted()
                    .toList()));
            Epoch epoch = new Epoch(1, START, ClusterTime.of(second + SLICE_SECONDS, 0), List.of(), null);
            log.commit(log.state().with(epoch, null, run.storedBytes()), List.of(run), List.of(run.object()));
        }
        // Time passes, so that the last layers fall due.
        Epoch later = new Epoch(1, START, ClusterTime.of(START.seconds() + 2L * seconds, 0), List.of(), null);
        log.commit(log.state().with(later, null, 0), List.of(), List.of());
    }

    private Version write(ClusterTime time) {
        Key key = Runs.key(0, (int) (Documents.zipf(random, DOCUMENTS) * SCATTER % DOCUMENTS));
        if (random.nextInt(100) < wholePercent) {
            return new Version(key, time, 0, Kind.REPLACE, body());
        }
        BsonDocument fields = new BsonDocument("depot", new BsonInt32(random.nextInt(1000)))
                .append("revision", new BsonInt32(random.nextInt()));
        return new Version(
                key,
                time,
                0,
                Kind.DIFF,
                RawDocument.of(new BsonDocument("u", fields)).copy());
    }

    private byte[] body() {
        return bodies.get(random.nextInt(DISTINCT_BODIES));
    }
}
