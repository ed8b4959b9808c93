package cutline.compaction;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Stopwatch;
import cutline.archive.Archive;
import cutline.archive.Epoch;
import cutline.archive.GroupView;
import cutline.archive.LedgerState;
import cutline.archive.LogState;
import cutline.archive.RunSet;
import cutline.archive.Sources;
import cutline.base.ClusterTime;
import cutline.bson.Ids;
import cutline.bson.RawDocument;
import cutline.chain.ChainWriter;
import cutline.fold.CatalogEntry;
import cutline.fold.Folded;
import cutline.lab.load.ShipmentDocuments;
import cutline.lab.load.Tollmere;
import cutline.lab.sandbox.Checkout;
import cutline.lab.sandbox.Folders;
import cutline.lab.sandbox.LocalStore;
import cutline.past.GroupAt;
import cutline.run.Cursor;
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
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;

/**
 * Times the fold and compaction of one shard's log at 3,750 writes a second, on one thread, through a directory server
 * of its own. Arguments: the minutes of log, the percentage of writes that are whole documents of 1 KB rather than small
 * diffs, and optionally "slices" to stop before compaction. Every fold is checked. {@code scripts/bench-fold} runs it.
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
            .mapToObj(i -> RawDocument.of(ShipmentDocuments.shipment(Tollmere.of(1, DISTINCT_BODIES), i))
                    .decode())
            .map(shipment -> {
                shipment.remove("_id");
                return RawDocument.of(shipment).copy();
            })
            .toList();
    private final Archive archive;
    private final int seconds;
    private final int wholePercent;
    private final int[] lastBodies = new int[DOCUMENTS];
    /** Of the last diff since a document was last replaced, or 0. */
    private final int[] lastChanges = new int[DOCUMENTS];

    private long expectedSum;

    private CompactionBenchmark(ObjectStore store, int minutes, int wholePercent) {
        this.archive = new Archive(store);
        this.seconds = minutes * 60;
        this.wholePercent = wholePercent;
    }

    public static void main(String[] args) {
        Path folder = Folders.createTemporary(Checkout.root().resolve("target/bench"), "fold");
        try (LocalStore server = new LocalStore(folder)) {
            server.start();
            AwsCredentials keys = AwsBasicCredentials.create(LocalStore.ACCESS_KEY, LocalStore.SECRET_KEY);
            try (ObjectStore store = Stores.openRaw(StoreAddress.parse(server.url(), server.endpoint()), () -> keys)) {
                new CompactionBenchmark(store, Integer.parseInt(args[0]), Integer.parseInt(args[1]))
                        .run(args.length > 2 && args[2].equals("slices"));
            }
        }
        Folders.delete(folder);
    }

    private void run(boolean slicesOnly) {
        List<RunRef> base = storeBase();
        storeLog();
        expectedSum = sumOfModel();
        fold("slices", base);
        fold("slices", base);
        if (slicesOnly) {
            return;
        }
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
        long sum = 0;
        int documents = 0;
        Sources sources = new Sources(RunSet.of(base), START, RunSet.of(log), ClusterTime.MAX);
        try (Cursor<Folded> folded = new GroupAt(archive.store(), sources).documents(KeyRange.of(COLLECTION.uuid()))) {
            while (folded.hasNext()) {
                sum += checksum(documents++, folded.next().bytes());
            }
        }
        watch.stop();
        checkState(documents == DOCUMENTS && sum == expectedSum, "the fold of %s is WRONG", from);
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
                                .mapToObj(
                                        id -> new Version(Runs.documentKey(0, id), START, 0, Kind.IMAGE, newBody(id))))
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
        int id = (int) (ShipmentDocuments.zipf(random, DOCUMENTS) * SCATTER % DOCUMENTS);
        Key key = Runs.documentKey(0, id);
        if (random.nextInt(100) < wholePercent) {
            return new Version(key, time, 0, Kind.REPLACE, newBody(id));
        }
        lastChanges[id] = random.nextInt(1, Integer.MAX_VALUE);
        BsonDocument fields = changedFields(lastChanges[id]);
        return new Version(
                key,
                time,
                0,
                Kind.DIFF,
                RawDocument.of(new BsonDocument("u", fields)).copy());
    }

    private byte[] newBody(int id) {
        lastBodies[id] = random.nextInt(DISTINCT_BODIES);
        lastChanges[id] = 0;
        return body(id);
    }

    private byte[] body(int id) {
        return Ids.putFirst(bodies.get(lastBodies[id]), Runs.document(id));
    }

    private static BsonDocument changedFields(int change) {
        return new BsonDocument("depot", new BsonInt32(change % 1000)).append("revision", new BsonInt32(change));
    }

    /** What the documents should come to, worked out with the driver's BSON classes. */
    private long sumOfModel() {
        long sum = 0;
        for (int id = 0; id < DOCUMENTS; id++) {
            byte[] body = body(id);
            if (lastChanges[id] != 0) {
                BsonDocument changed = RawDocument.of(body).decode();
                changed.putAll(changedFields(lastChanges[id]));
                body = RawDocument.of(changed).copy();
            }
            sum += checksum(id, body);
        }
        return sum;
    }

    private static long checksum(int place, byte[] document) {
        CRC32C crc = new CRC32C();
        crc.update(document);
        return crc.getValue() * (2L * place + 1);
    }
}
