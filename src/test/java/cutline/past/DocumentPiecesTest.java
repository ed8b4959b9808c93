package cutline.past;

import static cutline.run.Runs.documentKey;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import cutline.archive.Archive;
import cutline.base.Budget;
import cutline.base.ClusterTime;
import cutline.bson.Fields;
import cutline.bson.RawDocument;
import cutline.fold.Corrections;
import cutline.fold.Fold;
import cutline.fold.FoldedDocuments;
import cutline.generated.DistantStore;
import cutline.generated.ReadBenchmark;
import cutline.lab.generated.GeneratedStore;
import cutline.lab.generated.StoreShape;
import cutline.past.DocumentPieces.Options;
import cutline.run.Key;
import cutline.run.KeyRange;
import cutline.run.RunPieces;
import cutline.run.RunReader;
import cutline.run.RunRef;
import cutline.run.RunWriter;
import cutline.run.Version;
import cutline.run.Version.Kind;
import cutline.store.MemoryStore;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What reading a deep log costs, in requests and memory. */
class DocumentPiecesTest {
    private static final int REQUEST_BYTES = 2 << 20;
    private static final String SHARD = GeneratedStore.GROUP.shard();
    private static final GeneratedStore DEEP = new GeneratedStore(StoreShape.parse("150000-68"));
    private static final MemoryStore OBJECTS = new MemoryStore();

    private final DistantStore store = new DistantStore(OBJECTS, Duration.ZERO);
    private final ClusterAt cluster = ClusterAt.of(new Archive(store).view(), DEEP.end());
    private final List<RunRef> runs = cluster.group(SHARD).runsFor(KeyRange.of(GeneratedStore.COLLECTION.uuid()));
    private final List<CollectionAt> collections = cluster.collections();

    @BeforeAll
    static void generate() {
        DEEP.writeTo(OBJECTS);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 6})
    void eachRunIsReadOnceInLargeRequestsHoweverSmallThePieces(int threads) {
        long requests = store.requests();
        long bytes = store.bytesRead();
        Options options = new Options(KeyRange.ALL.from(), 2 << 20, new Budget(400 << 20, threads));

        assertThat(ReadBenchmark.foldInPieces(cluster, options)).isEqualTo(DEEP.expected());

        assertThat(store.bytesRead() - bytes).isEqualTo(RunRef.storedBytes(runs));
        assertThat(store.requests() - requests)
                .isLessThanOrEqualTo(runs.stream()
                        .mapToLong(run -> 1 + Math.ceilDiv(run.indexOffset(), REQUEST_BYTES * 99L / 100))
                        .sum());
    }

    @Test
    void withEnoughMemoryARunAndItsIndexTakeOneRequest() {
        assertThat(cluster.erasedIds()).isZero(); // Listing the erasures is a request too.
        long requests = store.requests();

        assertThat(ReadBenchmark.foldInPieces(cluster, Options.of(new Budget(1200 << 20, 4))))
                .isEqualTo(DEEP.expected());

        assertThat(store.requests() - requests).isLessThanOrEqualTo(runs.size());
    }

    @Test
    void itReadsNoFurtherAheadThanItsBudget() {
        int budget = 12 << 20;
        long start = store.bytesRead();
        long folded = 0;
        try (DocumentPieces pieces = new DocumentPieces(
                cluster, SHARD, collections, new Options(KeyRange.ALL.from(), 2 << 20, new Budget(budget, 1)))) {
            for (DocumentPiece piece = pieces.take(); piece != null; piece = pieces.take()) {
                piece.fold((_, _, _) -> {});
                folded += piece.estimatedBytes();
                // No block is stored in more than half its size.
                assertThat(store.bytesRead() - start).isLessThan(folded / 2 + budget);
            }
        }
        assertThat(store.bytesRead() - start).isGreaterThan(5L * budget);
    }

    @Test
    void foldingAllocatesFarLessThanTheDocuments() {
        long[] bytes = {0};
        long before = allocatedBytes();
        try (DocumentPieces pieces =
                new DocumentPieces(cluster, SHARD, collections, Options.of(new Budget(400 << 20, 1)))) {
            for (DocumentPiece piece = pieces.take(); piece != null; piece = pieces.take()) {
                piece.fold((_, _, length) -> bytes[0] += length);
            }
        }
        assertThat(allocatedBytes() - before).isLessThan(bytes[0] / 4);
    }

    @Test
    void scatteredKeysShareTheirRequests() {
        int[] numbers = IntStream.range(0, DEEP.count() / 333).map(i -> i * 333).toArray();
        List<Key> keys = IntStream.of(numbers).mapToObj(DEEP::key).sorted().toList();
        long requests = store.requests();

        assertThat(ReadBenchmark.fingerprint(cluster.group(SHARD).lookup(keys)))
                .isEqualTo(DEEP.expected(IntStream.of(numbers)));

        assertThat(store.requests() - requests).isLessThan(runs.size() + keys.size() / 2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"20000-5-random-copied-tiny", "40000-24-small-whole-tiny", "20000-24-random-whole"})
    void otherShapesGiveTheRightDocuments(String shape) {
        GeneratedStore generated = new GeneratedStore(StoreShape.parse(shape));
        MemoryStore objects = new MemoryStore();
        generated.writeTo(objects);
        ClusterAt other = ClusterAt.of(new Archive(objects).view(), generated.end());

        assertThat(ReadBenchmark.foldInPieces(other, new Options(KeyRange.ALL.from(), 1 << 20, new Budget(1 << 24, 4))))
                .isEqualTo(generated.expected());
    }

    /** A copy for each diff would come to 400 GB. */
    @Test
    void aHotDocumentsDiffsStreamAndDoNotCopyIt() {
        int diffs = 2_000_000;
        MemoryStore objects = new MemoryStore();
        List<RunRef> hot = new ArrayList<>();
        RunWriter.cut(
                        IntStream.rangeClosed(0, diffs)
                                .mapToObj(i -> new Version(
                                        documentKey(0, 1),
                                        new ClusterTime(i + 1),
                                        0,
                                        i == 0 ? Kind.IMAGE : Kind.DIFF,
                                        i == 0
                                                ? hotDocument(0)
                                                : RawDocument.of(Fields.of("u", Fields.of("count", i)))
                                                        .copy()))
                                .iterator(),
                        4 << 20)
                .forEachRemaining(run -> {
                    hot.add(run.storedAs().apply("run" + hot.size()));
                    objects.putIfAbsent(hot.getLast().object(), run.bytes());
                });
        long before = allocatedBytes();
        try (RunPieces pieces =
                        new RunReader(objects).pieces(hot, List.of(KeyRange.ALL), 1L << 40, new Budget(1 << 20, 1));
                FoldedDocuments documents = new Fold(ClusterTime.MIN, ClusterTime.MAX)
                        .read(pieces.take().versions().get(), Corrections.NONE)) {
            assertThat(objects.bytesRead()).isLessThan(RunRef.storedBytes(hot) / 2);
            assertThat(documents.next()).isTrue();
            assertThat(allocatedBytes() - before).isLessThan(16 << 20);
            assertThat(documents.copy().bytes()).isEqualTo(hotDocument(diffs));
        }
    }

    private static byte[] hotDocument(int count) {
        return RawDocument.of(Fields.of("_id", 1, "text", "x".repeat(200_000), "count", count))
                .copy();
    }

    private static long allocatedBytes() {
        return ((ThreadMXBean) ManagementFactory.getThreadMXBean()).getCurrentThreadAllocatedBytes();
    }
}
