package cutline.run;

import static cutline.run.Runs.collection;
import static cutline.run.Runs.describe;
import static cutline.run.Runs.key;
import static cutline.run.Runs.put;
import static cutline.run.Runs.version;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import cutline.base.Budget;
import cutline.base.ClusterTime;
import cutline.base.Damaged;
import cutline.base.Parallel;
import cutline.run.Version.Kind;
import cutline.store.MemoryStore;
import cutline.store.MissingObject;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class RunReaderTest {
    /** What a stream gets of the smallest agent's heap. */
    private static final long SMALLEST_STREAM_BYTES = 12 << 20;

    private final MemoryStore memory = new MemoryStore();
    private final RunReader reader = new RunReader(memory, RunReader.PIECE_BYTES, 1L << 30, SMALLEST_STREAM_BYTES);

    @Property(tries = 60, seed = "1")
    void scansAndLookupsAgreeWithASortedSet(@ForAll long seed) {
        Random random = new Random(seed);
        MemoryStore store = new MemoryStore();
        int ids = 1 + random.nextInt(random.nextBoolean() ? 5 : 2000);
        List<Version> versions = randomVersions(random, 1 + random.nextInt(4000), ids);
        if (random.nextBoolean()) {
            Collections.sort(versions);
        }
        List<RunRef> runs = new ArrayList<>();
        for (List<Version> part : Lists.partition(versions, 1 + random.nextInt(random.nextBoolean() ? 10 : 2000))) {
            for (int copies = random.nextInt(10) == 0 ? 2 : 1; copies > 0; copies--) {
                runs.add(put(store, "run" + runs.size(), part));
            }
        }
        RunReader subject = new RunReader(
                store, 1L << random.nextInt(10, 24), 1L << random.nextInt(14, 24), 1L << random.nextInt(16, 27));
        runs.forEach(subject::check);
        TreeSet<Version> model = new TreeSet<>(versions);
        Key from = key(random.nextInt(2), random.nextInt(ids));
        for (KeyRange range : List.of(
                KeyRange.ALL,
                KeyRange.of(collection(1)),
                KeyRange.of(collection(9)),
                new KeyRange(from, from.next()),
                new KeyRange(from, key(2, random.nextInt(ids))))) {
            assertThat(describe(subject.scan(runs, range).toList()))
                    .isEqualTo(describe(model.stream()
                            .filter(each -> range.contains(each.key()))
                            .toList()));
        }
        List<Key> keys = IntStream.range(0, 20)
                .mapToObj(i -> key(random.nextInt(4), random.nextInt(ids)))
                .sorted()
                .toList();
        assertThat(describe(subject.lookup(runs, keys).toList()))
                .isEqualTo(describe(
                        model.stream().filter(each -> keys.contains(each.key())).toList()));
    }

    @Property(tries = 60, seed = "4")
    void piecesOfSomeCollectionsAgreeWithASortedSetAndAreCutAlikeAfterARestart(@ForAll long seed) {
        Random random = new Random(seed);
        MemoryStore store = new MemoryStore();
        List<Version> versions = randomVersions(random, 1 + random.nextInt(4000), 1 + random.nextInt(2000));
        if (random.nextBoolean()) {
            Collections.sort(versions);
        }
        List<RunRef> runs = new ArrayList<>();
        Lists.partition(versions, 50 + random.nextInt(1000))
                .forEach(part -> runs.add(put(store, "run" + runs.size(), part)));
        List<KeyRange> ranges = IntStream.rangeClosed(0, 3)
                .filter(number -> number == 3 || random.nextInt(4) > 0)
                .mapToObj(number -> KeyRange.of(collection(number)))
                .toList();
        long pieceBytes = 1L << random.nextInt(10, 21);
        Budget budget = new Budget(1L << random.nextInt(26, 30), 4);

        List<KeyRange> cuts = new ArrayList<>();
        try (RunPieces pieces = new RunReader(store).pieces(runs, ranges, pieceBytes, budget)) {
            List<RunPiece> all = Cursor.until(pieces::take, () -> {}).toList();
            all.forEach(piece -> cuts.add(piece.range()));
            List<List<Version>> read = Parallel.map(
                    4,
                    all.reversed(),
                    piece -> piece.versions().get().toCursor().toList());
            assertThat(describe(read.reversed().stream().flatMap(List::stream).toList()))
                    .isEqualTo(describe(new TreeSet<>(versions)
                            .stream()
                                    .filter(each -> ranges.stream().anyMatch(range -> range.contains(each.key())))
                                    .toList()));
        }
        assertThat(cuts).allMatch(cut -> cut.onlyCollection().isPresent());

        int restart = random.nextInt(cuts.size());
        Key from = cuts.get(restart).from();
        List<KeyRange> left = ranges.stream()
                .filter(range -> range.to().compareTo(from) > 0)
                .map(range -> range.contains(from) ? new KeyRange(from, range.to()) : range)
                .toList();
        try (RunPieces pieces = new RunReader(store).pieces(runs, left, pieceBytes, budget)) {
            assertThat(Cursor.until(pieces::take, () -> {}).map(RunPiece::range).toList())
                    .isEqualTo(cuts.subList(restart, cuts.size()));
        }
    }

    @Test
    void tinyCollectionsThatAreReadInTurnFetchTheirSharedBlocksOnce() {
        int collections = 500;
        Random random = new Random(1);
        List<Version> versions = new ArrayList<>();
        for (int number = 0; number < collections; number++) {
            for (int id = random.nextInt(number % 10 == 0 ? 150 : 20); id >= 0; id--) {
                byte[] body = new byte[1000];
                random.nextBytes(body);
                versions.add(version(key(number, id), 1, Kind.IMAGE, body));
            }
        }
        List<RunRef> runs = List.of(put(memory, "run", versions));

        List<Version> read = IntStream.range(0, collections)
                .mapToObj(number ->
                        reader.scan(runs, KeyRange.of(collection(number))).toList())
                .flatMap(List::stream)
                .toList();

        assertThat(describe(read)).isEqualTo(describe(versions.stream().sorted().toList()));
        assertThat(memory.bytesRead()).isEqualTo(RunRef.storedBytes(runs));
    }

    @Test
    void aRunThatCannotBeOpenedFailsEveryPieceThatItReachesAndNoOther() {
        List<RunRef> runs = disjointRuns(8_000, 1 << 20);
        RunRef lost = put(memory, "lost", List.of(image(key(0, 2_500), 10), image(key(0, 5_500), 10)));
        memory.delete("lost");
        runs.add(lost);
        try (RunPieces pieces = reader.pieces(runs, List.of(KeyRange.ALL), 500_000, new Budget(1 << 26, 1))) {
            for (RunPiece piece : Cursor.until(pieces::take, () -> {}).toList()) {
                Throwable thrown =
                        catchThrowable(() -> piece.versions().get().toCursor().toList());
                assertThat(thrown instanceof MissingObject)
                        .isEqualTo(piece.range().overlaps(lost.firstKey(), lost.lastKey()));
            }
        }
    }

    /** Many keys start alike for longer than an index keeps, some with the bytes that make a ceiling shorter. */
    @Property(tries = 100, seed = "3")
    void longKeysAreFoundThoughOnlyTheirStartIsKept(@ForAll long seed) {
        Random random = new Random(seed);
        MemoryStore store = new MemoryStore();
        TreeSet<Version> model = new TreeSet<>();
        List<RunRef> runs = new ArrayList<>();
        for (int run = 0; run < 3; run++) {
            List<Version> versions = Stream.generate(() -> image(longKey(random), 12_000))
                    .limit(1 + random.nextInt(40))
                    .toList();
            model.addAll(versions);
            runs.add(put(store, "run" + run, versions));
        }
        RunReader subject = new RunReader(store, 1L << random.nextInt(10, 24), 1L << 30, SMALLEST_STREAM_BYTES);
        runs.forEach(subject::check);
        List<Key> keys = model.stream().map(Version::key).toList();
        List<Key> points = subject.splitPoints(runs, KeyRange.ALL, 50_000);

        assertThat(runs)
                .noneMatch(run -> run.firstKey().isLong() || run.lastKey().isLong());
        assertThat(points).noneMatch(Key::isLong);
        for (List<Key> cuts : List.of(points, List.of(longKey(random)))) {
            assertThat(KeyRange.ALL.cutAt(cuts).stream()
                            .flatMap(piece -> subject.scan(runs, piece).map(Version::key).toList().stream())
                            .toList()
                            .equals(keys))
                    .isTrue();
        }
        assertThat(keys)
                .allMatch(key -> subject.lookup(runs, List.of(key)).toList().size() == 1);
    }

    private static Key longKey(Random random) {
        int kept = Key.MOST_KEPT_BYTES - Key.UUID_BYTES;
        byte[] id = new byte[kept + List.of(-2, -1, 0, 1, 2, 3000).get(random.nextInt(6))];
        for (int at = kept - 3; at < id.length; at++) {
            id[at] = (byte) random.nextInt(-1, at < kept ? 1 : 2);
        }
        return Key.of(collection(0), id);
    }

    @Property(tries = 30, seed = "2")
    void theSorterSortsWhateverItsBudget(@ForAll long seed) {
        Random random = new Random(seed);
        List<Version> versions = randomVersions(random, random.nextInt(3000), 500);
        try (Sorter sorter = new Sorter(1L << random.nextInt(8, 24))) {
            versions.forEach(sorter::add);
            assertThat(describe(sorter.sorted().toList()))
                    .isEqualTo(describe(versions.stream().sorted().toList()));
        }
    }

    @Test
    void twentyThousandOverlappingRunsMergeInPasses() {
        int count = 20_000;
        List<RunRef> runs = IntStream.range(0, count)
                .mapToObj(i -> put(memory, "run" + i, List.of(image(key(0, i), 8), image(key(0, count + i), 8))))
                .toList();
        memory.resetCounts();
        assertThat(reader.scan(runs, KeyRange.ALL).map(Version::key).toList())
                .isEqualTo(
                        IntStream.range(0, 2 * count).mapToObj(i -> key(0, i)).toList());
        assertThat(memory.requests()).isEqualTo(count);
    }

    @Test
    void aWeekOfLayersGoesThroughLocalFilesOnePieceAtATime() {
        List<RunRef> runs = new ArrayList<>();
        for (int layer = 0; layer < 168; layer++) {
            for (int first = layer; first < 8000; first += 1000) {
                runs.add(put(
                        memory,
                        "run" + first,
                        List.of(image(key(0, first), 40_000), image(key(0, first + 500), 40_000))));
            }
        }
        RunReader subject = new RunReader(memory, RunReader.PIECE_BYTES, 8 << 20, SMALLEST_STREAM_BYTES);
        assertThat(subject.scan(runs, KeyRange.ALL).map(Version::key).toList())
                .hasSize(2 * runs.size())
                .isSorted();
        memory.resetCounts();
        try (Cursor<Version> cursor = subject.scan(runs, KeyRange.ALL)) {
            cursor.next();
            assertThat(memory.bytesRead()).isLessThan(RunRef.storedBytes(runs) / 5);
        }
    }

    @Test
    void hundredsOfOverlappingRunsAreReadInLargeRequestsAndStillChecked() {
        int count = 500;
        int each = 200;
        List<RunRef> runs = IntStream.range(0, count)
                .mapToObj(run -> put(
                        memory,
                        "run" + run,
                        IntStream.range(0, each)
                                .mapToObj(i -> image(key(0, i * count + run), 1000))
                                .toList()))
                .toList();
        memory.resetCounts();
        assertThat(reader.scan(runs, KeyRange.ALL).map(Version::key).toList())
                .isEqualTo(IntStream.range(0, count * each)
                        .mapToObj(i -> key(0, i))
                        .toList());
        assertThat(memory.requests()).isEqualTo(2L * count);

        byte[] damaged = memory.require("run250").clone();
        damaged[100_000]++;
        memory.delete("run250");
        memory.putIfAbsent("run250", damaged);
        assertThatThrownBy(() -> reader.scan(runs, KeyRange.ALL).toList())
                .isInstanceOf(Damaged.class)
                .hasMessageContaining("run250");
    }

    @Test
    void aScanReadsInLargeRequestsAndOpensRunsAsItReachesThem() {
        List<RunRef> runs = disjointRuns(40_000, 2 << 20);
        memory.resetCounts();
        assertThat(Iterators.size(reader.scan(runs, KeyRange.ALL))).isEqualTo(40_000);
        assertThat(memory.requests()).isLessThanOrEqualTo(4L * runs.size());
        memory.delete(runs.getLast().object());
        try (Cursor<Version> cursor = new RunReader(memory).scan(runs, KeyRange.ALL)) {
            assertThat(Iterators.advance(cursor, 30_000)).isEqualTo(30_000);
            assertThatThrownBy(() -> Iterators.size(cursor)).isInstanceOf(MissingObject.class);
        }
    }

    @Test
    void aLookupReadsOneIndexAndOneBlock() {
        List<RunRef> runs = disjointRuns(20_000, 4 << 20);
        memory.resetCounts();
        assertThat(reader.lookup(runs, List.of(key(0, 12_345))).toList()).hasSize(1);
        assertThat(memory.requests()).isEqualTo(2);
        assertThat(memory.bytesRead()).isLessThan(100_000);
    }

    @Test
    void tinyCollectionsShareTheirRequests() {
        List<RunRef> runs = List.of(put(
                memory,
                "run",
                IntStream.range(0, 10_000).mapToObj(i -> image(key(i, 1), 200)).toList()));
        memory.resetCounts();
        for (int i = 0; i < 10_000; i++) {
            assertThat(reader.scan(runs, KeyRange.of(collection(i))).toList()).hasSize(1);
        }
        assertThat(memory.requests()).isLessThan(200);
    }

    @Test
    void splitPointsCutOverlappingRunsEvenly() {
        List<Version> versions = new ArrayList<>(
                IntStream.range(0, 40_000).mapToObj(i -> image(key(0, i), 1000)).toList());
        Collections.shuffle(versions, new Random(3));
        List<RunRef> runs = new ArrayList<>();
        Lists.partition(versions, 2000).forEach(part -> runs.add(put(memory, "run" + runs.size(), part)));
        KeyRange range = KeyRange.of(collection(0));
        List<KeyRange> pieces = range.cutAt(reader.splitPoints(runs, range, 8_000_000));
        assertThat(pieces).hasSize(5).allSatisfy(piece -> {
            assertThat(Iterators.size(reader.scan(runs, piece))).isBetween(6500, 9500);
            assertThat(reader.estimateBytes(runs, piece)).isBetween(6_500_000L, 10_500_000L);
        });
    }

    @Test
    void hundredsOfRunsAreCutIntoLargePiecesWithNoRequest() {
        List<RunRef> runs = new ArrayList<>();
        for (int lane = 0; lane < 3; lane++) {
            List<Version> versions = IntStream.iterate(lane, i -> i < 30_000, i -> i + 3)
                    .mapToObj(i -> image(key(0, i), 500))
                    .toList();
            Lists.partition(versions, 50 + 40 * lane).forEach(part -> runs.add(put(memory, "run" + runs.size(), part)));
        }
        KeyRange range = KeyRange.of(collection(0));
        memory.resetCounts();

        List<KeyRange> pieces = range.cutAt(reader.splitPoints(runs, range, 2_000_000));

        assertThat(memory.requests()).isZero();
        assertThat(pieces)
                .hasSize(8)
                .allSatisfy(piece ->
                        assertThat(Iterators.size(reader.scan(runs, piece))).isBetween(3300, 4200));
    }

    @Test
    void theLargestDocumentsAndTheLastCollectionSurvive() {
        UUID last = new UUID(-1, -1);
        List<Version> versions = List.of(
                image(key(0, 1), 16 << 20),
                image(key(0, 2), 0),
                new Version(Key.of(last, new byte[] {-1}), ClusterTime.MAX, Long.MIN_VALUE, Kind.DDL, new byte[1]));
        List<RunRef> runs = List.of(put(memory, "run", versions));
        assertThat(describe(reader.scan(runs, KeyRange.ALL).toList())).isEqualTo(describe(versions));
        assertThat(reader.scan(runs, KeyRange.of(last)).toList()).hasSize(1);
        assertThat(StoredRun.of("run", memory.require("run")).ref()).isEqualTo(runs.getFirst());
    }

    private List<RunRef> disjointRuns(int documents, int runBytes) {
        List<RunRef> runs = new ArrayList<>();
        RunWriter.cut(
                        IntStream.range(0, documents)
                                .mapToObj(i -> image(key(0, i), 1000))
                                .iterator(),
                        runBytes)
                .forEachRemaining(run -> {
                    runs.add(run.storedAs().apply("run" + runs.size()));
                    memory.putIfAbsent(runs.getLast().object(), run.bytes());
                });
        return runs;
    }

    private static Version image(Key key, int length) {
        byte[] body = new byte[length];
        new Random(key.hashCode()).nextBytes(body);
        return version(key, 1, Kind.IMAGE, body);
    }

    private static List<Version> randomVersions(Random random, int count, int ids) {
        List<Version> versions = new ArrayList<>();
        for (int i = 0; i < count; i++) {
            byte[] body = new byte[random.nextInt(random.nextInt(100) == 0 ? 70_000 : 600)];
            random.nextBytes(body);
            Key key = key(random.nextInt(3), random.nextInt(ids));
            Kind kind = BlockReader.KINDS.get(random.nextInt(BlockReader.KINDS.size()));
            versions.add(new Version(key, new ClusterTime(random.nextLong()), i, kind, body));
        }
        return versions;
    }
}
