package cutline.generated;

import com.google.common.collect.Lists;
import cutline.archive.Archive;
import cutline.base.Budget;
import cutline.base.Parallel;
import cutline.bson.Fingerprint;
import cutline.bson.RawDocument;
import cutline.fold.Folded;
import cutline.lab.generated.GeneratedStore;
import cutline.lab.generated.StoreShape;
import cutline.past.ClusterAt;
import cutline.past.CollectionAt;
import cutline.past.DocumentPiece;
import cutline.past.DocumentPieces;
import cutline.past.DocumentPieces.Options;
import cutline.run.Cursor;
import cutline.run.Key;
import cutline.run.KeyRange;
import cutline.run.RunReader;
import cutline.store.ObjectStore;
import cutline.store.StoreAddress;
import cutline.store.Stores;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Times reading a generated store that is 20 ms away, and checks every answer. {@code scripts/bench-read} runs it. */
public final class ReadBenchmark {
    private static final int LOOKUPS_AT_ONCE = 4;
    private static final int LOOKUP_KEYS = 2_500;

    private final GeneratedStore generated;
    private final DistantStore store;

    private ReadBenchmark(GeneratedStore generated, ObjectStore store) {
        this.generated = generated;
        this.store = new DistantStore(store, Duration.ofMillis(20));
    }

    /** Takes an endpoint, a {@link StoreShape}, which is also its prefix in the bucket {@code bench}, and steps. */
    public static void main(String[] arguments) {
        GeneratedStore generated = new GeneratedStore(StoreShape.parse(arguments[1]));
        try (ObjectStore store = Stores.open(new StoreAddress("bench", arguments[1], arguments[0]))) {
            if (store.list("outcomes/", 1).isEmpty()) {
                generated.writeTo(store);
                RestoredInPlace.log(generated, new Archive(store));
                store.putIfAbsent("expected", text(generated.expected()));
            }
            ReadBenchmark benchmark = new ReadBenchmark(generated, store);
            byte[] expected = store.require("expected");
            for (int i = 2; i < arguments.length; i++) {
                benchmark.run(arguments[i], i, expected);
            }
        }
    }

    /** Gives every piece to one of the budget's threads. */
    public static Fingerprint foldInPieces(ClusterAt cluster, Options options) {
        return foldInPieces(cluster, cluster.collections(), options);
    }

    static Fingerprint foldInPieces(ClusterAt cluster, List<CollectionAt> collections, Options options) {
        int threads = options.budget().processors();
        try (DocumentPieces pieces = new DocumentPieces(cluster, GeneratedStore.GROUP.shard(), collections, options)) {
            return sum(Parallel.map(threads, Collections.nCopies(threads, pieces), ReadBenchmark::foldSome));
        }
    }

    public static Fingerprint fingerprint(Cursor<Folded> documents) {
        try (documents) {
            Fingerprint sum = Fingerprint.NOTHING;
            while (documents.hasNext()) {
                sum = sum.with(RawDocument.of(documents.next().bytes()), false);
            }
            return sum;
        }
    }

    private void run(String step, int seed, byte[] expected) {
        Budget budget = Budget.ofProcess().memoryDividedBy(3);
        switch (step) {
            case "pieces", "filled" -> time(step, expected, cluster -> foldInPieces(cluster, Options.of(budget)));
            case "cursor", "load" ->
                time(
                        step,
                        expected,
                        cluster -> fingerprint(cluster.group(GeneratedStore.GROUP.shard())
                                .documents(KeyRange.of(GeneratedStore.COLLECTION.uuid()))));
            case "lookups" -> lookUp(step, generated.count() * 3 / 1000, seed);
            case "get" -> lookUp(step, 1, seed);
            default -> throw new IllegalArgumentException("no step is called " + step);
        }
    }

    /** In batches, as a rewind does. */
    private void lookUp(String step, int count, int seed) {
        int[] numbers = new SplittableRandom(seed)
                .ints(count, 0, generated.count())
                .distinct()
                .toArray();
        List<Key> keys = IntStream.of(numbers).mapToObj(generated::key).sorted().toList();
        time(
                step,
                text(generated.expected(IntStream.of(numbers))),
                cluster -> sum(Parallel.map(
                        LOOKUPS_AT_ONCE,
                        Lists.partition(keys, LOOKUP_KEYS),
                        batch -> fingerprint(
                                cluster.group(GeneratedStore.GROUP.shard()).lookup(batch)))));
    }

    private void time(String step, byte[] expected, Function<ClusterAt, Fingerprint> reading) {
        ClusterAt cluster = ClusterAt.of(
                new Archive(store).view(),
                step.equals("filled") ? RestoredInPlace.endOf(generated) : generated.end(),
                step.equals("load") ? RunReader.forLoad(store) : new RunReader(store));
        cluster.collections();
        long requests = store.requests();
        long bytes = store.bytesRead();
        Duration processor = processorTime();
        long start = System.nanoTime();
        Fingerprint read = reading.apply(cluster);
        double seconds = (System.nanoTime() - start) / 1e9;
        double coreSeconds = processorTime().minus(processor).toMillis() / 1e3;
        double gigabytes = read.bytes() / 1e9;
        requests = store.requests() - requests;
        if (!Arrays.equals(text(read), expected)) {
            throw new IllegalStateException(step + " read the wrong documents: " + read);
        }
        System.out.printf(
                "%-9s %6.2f s %5.0f MB/s %8.0f documents/s %6.1f core-s (%.1f/GB) %6d requests (%.0f/GB) %5d MB fetched%n",
                step,
                seconds,
                1e3 * gigabytes / seconds,
                read.documents() / seconds,
                coreSeconds,
                coreSeconds / gigabytes,
                requests,
                requests / gigabytes,
                (store.bytesRead() - bytes) / 1_000_000);
    }

    private static Fingerprint foldSome(DocumentPieces pieces) {
        Fingerprint[] sum = {Fingerprint.NOTHING};
        for (DocumentPiece piece = pieces.take(); piece != null; piece = pieces.take()) {
            piece.fold((bytes, offset, _) -> sum[0] = sum[0].with(new RawDocument(bytes, offset), false));
        }
        return sum[0];
    }

    private static Fingerprint sum(List<Fingerprint> parts) {
        return parts.stream().reduce(Fingerprint.NOTHING, Fingerprint::plus);
    }

    private static byte[] text(Fingerprint fingerprint) {
        return fingerprint.toString().getBytes(StandardCharsets.UTF_8);
    }

    private static Duration processorTime() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
    }
}
