package cutline.filebuild;

import static cutline.filebuild.Parcels.ADDRESS;
import static cutline.filebuild.Parcels.INDEXES;
import static cutline.filebuild.Parcels.LEFT;
import static cutline.filebuild.Parcels.fingerprint;
import static cutline.filebuild.Parcels.parcels;
import static cutline.filebuild.Parcels.plan;
import static cutline.filebuild.Parcels.with;
import static cutline.filebuild.StoredImages.SHARDS;
import static cutline.filebuild.StoredImages.request;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import cutline.base.Budget;
import cutline.base.Records;
import cutline.filebuild.FileBuild.Means;
import cutline.filebuild.peers.Peers;
import cutline.lab.generated.GeneratedRequest;
import cutline.lab.generated.GeneratedStore;
import cutline.lab.generated.StoreShape;
import cutline.store.MemoryStore;
import cutline.wiredtiger.Compressor;
import cutline.wiredtiger.TableDisk;
import cutline.wiredtiger.TableFile;
import cutline.wiredtiger.TableFormat;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.bson.BsonDocument;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Several builders split a plan's stretches, and each member makes its files of whatever reaches it first. */
class SplitBuildTest {
    private static final int MEMBERS = 3;
    private static final long PIECE_BYTES = 64 << 10;

    @TempDir
    Path root;

    @AutoClose
    private final TableDisk buffers = new TableDisk(1, 64 << 10);

    private final MemoryStore store = new MemoryStore();
    private int folders;

    private static final class Stop extends RuntimeException {}

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void everyKindOfCollectionIsRightOnEveryMemberWhoeverBuiltWhichStretch(long seed) {
        Parcels.EveryKind kinds = Parcels.everyKind(store, new Random(seed));

        splitAmongMembers(kinds.request(), PIECE_BYTES, new Random(seed), kinds::check);
    }

    @ParameterizedTest
    @ValueSource(strings = {"20000-24-tiny", "20000-3-random-copied-small-tiny"})
    void soIsABaseWithItsLayers(String shape) {
        GeneratedStore generated = new GeneratedStore(StoreShape.parse(shape));
        generated.writeTo(store);
        BuildRequest request = new BuildRequest(ADDRESS, generated.end(), null, List.of(GeneratedRequest.shipments(3)));

        splitAmongMembers(
                request,
                PIECE_BYTES,
                new Random(1),
                (folder, files) -> assertThat(
                                FileContents.checked(folder, files.collections().getFirst())
                                        .documents())
                        .isEqualTo(generated.expected()));
    }

    @Test
    void twoBuildersEqualKeysMeetInAUniqueIndex() {
        List<BsonDocument> all = new ArrayList<>(parcels(12_000));
        all.getLast().put("code", all.getFirst().get("code"));
        new StoredImages().unsharded("parcels", all).writeTo(store);
        BuildRequest request =
                new BuildRequest(ADDRESS, StoredImages.TIME, null, List.of(request("parcels", LEFT, INDEXES)));
        List<RecordedStretch> results = new CopyOnWriteArrayList<>();
        record(request, means(2, PIECE_BYTES), missing -> missing.subList(0, 1), results);

        assertThatThrownBy(() -> build(request, newFolder(), means(2, PIECE_BYTES), (_, builder, receiver) -> {
                    assertThat(deliverWhole(results.getFirst(), receiver)).isTrue();
                    assertThat(missing(receiver)).isNotEmpty();
                    builder.build(missing(receiver), receiver);
                }))
                .hasMessageContaining("E11000 duplicate key error collection: shop.parcels index: code");
    }

    @Test
    void aResultOfAnotherPlanOrOfAnotherBaseOfACappedCollectionDoesNotCount() {
        List<BsonDocument> all = parcels(12_000);
        new StoredImages().capped("parcels", all).writeTo(store);
        BuildRequest unplanned = new BuildRequest(
                ADDRESS, StoredImages.TIME, null, List.of(with(request("parcels", LEFT, INDEXES), "{capped: true}")));
        BuildRequest request = unplanned.following(plan(store, unplanned, PIECE_BYTES));
        List<RecordedStretch> results = new CopyOnWriteArrayList<>();
        record(request, means(2, PIECE_BYTES), missing -> missing.subList(0, 1), results);
        store.list("").forEach(object -> store.delete(object.key()));
        new StoredImages().begunEarlier().capped("parcels", all).writeTo(store);
        record(unplanned, means(2, 4 * PIECE_BYTES), missing -> missing.subList(0, 1), results);

        Path folder = newFolder();
        BuiltFiles files = build(request, folder, means(2, PIECE_BYTES), (_, builder, receiver) -> {
            assertThat(results).hasSize(2).noneMatch(result -> deliverWhole(result, receiver));
            builder.build(missing(receiver), receiver);
        });

        assertThat(FileContents.checked(folder, files.collections().getFirst()).inOrder())
                .isEqualTo(fingerprint(all, true));
    }

    @Test
    void aPlanThatLeavesOutOrRepeatsAStretchIsNotFollowed() {
        List<BsonDocument> all = parcels(12_000);
        new StoredImages().sharded("parcels", all, all).writeTo(store);
        BuildRequest request =
                new BuildRequest(ADDRESS, StoredImages.TIME, null, List.of(request("parcels", SHARDS, INDEXES)));
        BuildPlan plan = plan(store, request, PIECE_BYTES);

        for (int place = 0; place < plan.stretches().size(); place++) {
            List<PlannedStretch> fewer = new ArrayList<>(plan.stretches());
            List<PlannedStretch> more = new ArrayList<>(plan.stretches());
            more.add(place, fewer.remove(place));
            for (List<PlannedStretch> wrong : List.of(fewer, more)) {
                BuildRequest misled = request.following(new BuildPlan(plan.bundles(), wrong));
                record(
                        misled,
                        means(1, PIECE_BYTES),
                        missing -> {
                            assertThat(missing)
                                    .map(PlannedStretch::number)
                                    .isEqualTo(Lists.transform(plan.stretches(), PlannedStretch::number));
                            return List.of();
                        },
                        List.of());
            }
        }
    }

    @Test
    void aBuilderStopsAtAStretchThatArrivesBeforeItsTurn() {
        List<BsonDocument> all = parcels(20_000);
        new StoredImages().unsharded("parcels", all).writeTo(store);
        BuildRequest request =
                new BuildRequest(ADDRESS, StoredImages.TIME, null, List.of(request("parcels", LEFT, INDEXES)));
        List<RecordedStretch> results = new CopyOnWriteArrayList<>();
        record(request, means(2, PIECE_BYTES), missing -> missing.subList(2, 3), results);
        List<Integer> built = new CopyOnWriteArrayList<>();
        AtomicInteger stretches = new AtomicInteger();

        Path folder = newFolder();
        BuiltFiles files = build(request, folder, means(2, PIECE_BYTES), (_, builder, receiver) -> {
            stretches.set(receiver.stretches().size());
            Destination noting = new Destination() {
                @Override
                public boolean wants(PlannedStretch stretch) {
                    return receiver.wants(stretch);
                }

                @Override
                public Delivery begin(PlannedStretch stretch) {
                    built.add(stretch.number());
                    deliverWhole(results.getFirst(), receiver);
                    return receiver.begin(stretch);
                }
            };
            builder.build(missing(receiver), noting);
            assertThat(built).containsExactly(0, 1);
            builder.build(missing(receiver), noting);
        });

        assertThat(built)
                .containsExactlyElementsOf(IntStream.range(0, stretches.get())
                        .filter(number -> number != 2)
                        .boxed()
                        .toList())
                .contains(3);
        assertThat(FileContents.checked(folder, files.collections().getFirst()).documents())
                .isEqualTo(fingerprint(all, false));
    }

    @ParameterizedTest
    @ValueSource(strings = {"60000-24-tiny", "60000-3-random-copied-small-tiny"})
    void stretchesAreOfAboutOneSizeAndTakeNoMoreRequestsThanOneWould(String shape) {
        GeneratedStore generated = new GeneratedStore(StoreShape.parse(shape));
        generated.writeTo(store);
        BuildRequest request = new BuildRequest(ADDRESS, generated.end(), null, List.of(GeneratedRequest.shipments(3)));
        BuildRequest inMany = request.following(plan(store, request, 2 * PIECE_BYTES));
        BuildRequest inOne = request.following(plan(store, request, 1L << 40));
        List<RecordedStretch> results = new CopyOnWriteArrayList<>();

        long before = store.requests();
        record(inOne, means(2, 2 * PIECE_BYTES), all -> all, new ArrayList<>());
        long forOne = store.requests() - before;
        record(inMany, means(2, 2 * PIECE_BYTES), all -> all, results);

        assertThat(store.requests() - before - forOne).isLessThanOrEqualTo(forOne * 21 / 20);
        LongSummaryStatistics documents = results.stream()
                .map(result -> Records.fromBytes(result.result(), StretchResult.class)
                        .shares()
                        .getFirst())
                .mapToLong(share -> share.tables().getFirst().parts().batches().entries())
                .summaryStatistics();
        assertThat(documents.getCount()).isGreaterThan(5);
        assertThat((double) documents.getMax()).isLessThan(2.5 * documents.getAverage());
    }

    /** Each member's files go to {@code check}. They have the digest of a build that had one stretch for each shard. */
    private void splitAmongMembers(
            BuildRequest unplanned, long pieceBytes, Random random, BiConsumer<Path, BuiltFiles> check) {
        String digest = build(
                        unplanned,
                        newFolder(),
                        Means.of("snappy", new Budget(256 << 20, 2)),
                        (_, builder, receiver) -> builder.build(missing(receiver), receiver))
                .digest();
        BuildPlan plan = plan(store, unplanned, pieceBytes);
        assertThat(plan.stretches()).hasSizeGreaterThan(2 * MEMBERS);
        BuildRequest request = Records.fromBytes(Records.toBytes(unplanned.following(plan)), BuildRequest.class);
        List<RecordedStretch> results = new CopyOnWriteArrayList<>();
        for (int builder = 0; builder < MEMBERS; builder++) {
            // Other threads and pieces give a document another id, so the results of one stretch must not be mixed.
            record(request, means(1 + builder, pieceBytes >> builder), all -> someSeries(all, random), results);
        }
        results.sort(Comparator.comparingInt(result -> result.stretch().number()));
        for (int member = 0; member < MEMBERS; member++) {
            Path folder = newFolder();
            Set<Integer> counted = new HashSet<>();
            assertThatThrownBy(() -> build(request, folder, means(2, pieceBytes), (_, _, receiver) -> {
                        deliver(
                                results,
                                receiver,
                                random,
                                counted,
                                1 + random.nextInt(plan.stretches().size() / 2));
                        throw new Stop();
                    }))
                    .isInstanceOf(Stop.class);
            BuiltFiles files = build(request, folder, means(2, pieceBytes), (_, builder, receiver) -> {
                assertThat(missing(receiver)).hasSize(plan.stretches().size() - counted.size());
                deliver(results, receiver, random, counted, Integer.MAX_VALUE);
                builder.build(missing(receiver).reversed(), receiver);
            });
            assertThat(files.digest()).isEqualTo(digest);
            check.accept(folder, files);
        }
    }

    /** About two thirds of them, in short series that come in any order. */
    private static List<PlannedStretch> someSeries(List<PlannedStretch> all, Random random) {
        List<List<PlannedStretch>> series = new ArrayList<>(Lists.partition(all, 1 + random.nextInt(3)));
        Collections.shuffle(series, random);
        return series.subList(0, series.size() * 2 / 3).stream()
                .flatMap(List::stream)
                .toList();
    }

    /** Interleaves the parts of all results, until so many more have counted. Some results break off, and some lose a part. */
    private void deliver(
            List<RecordedStretch> results, Receiver receiver, Random random, Set<Integer> counted, int most) {
        List<Deque<Runnable>> underWay = new ArrayList<>();
        int before = counted.size();
        for (RecordedStretch result : results) {
            Destination.Delivery delivery = receiver.begin(result.stretch());
            List<RecordedStretch.Part> parts = new ArrayList<>(result.parts());
            Collections.shuffle(parts, random);
            // Only the first table's parts are sure to be missed, as it is never given up here.
            boolean losesPart = random.nextInt(8) == 0
                    && !parts.isEmpty()
                    && parts.getFirst().table() == 0;
            Deque<Runnable> steps = new ArrayDeque<>();
            parts.stream().skip(losesPart ? 1 : 0).forEach(part -> steps.add(() -> part.addTo(delivery, buffers)));
            boolean breaksOff = random.nextInt(8) == 0;
            int number = result.stretch().number();
            steps.add(() -> {
                if (!breaksOff) {
                    assertThat(result.end(delivery)).isEqualTo(!losesPart && counted.add(number));
                }
            });
            underWay.add(steps);
        }
        while (!underWay.isEmpty() && counted.size() - before < most) {
            underWay.get(random.nextInt(underWay.size())).remove().run();
            underWay.removeIf(Deque::isEmpty);
        }
    }

    private boolean deliverWhole(RecordedStretch result, Receiver receiver) {
        Destination.Delivery delivery = receiver.begin(result.stretch());
        result.parts().forEach(part -> part.addTo(delivery, buffers));
        return result.end(delivery);
    }

    private void record(
            BuildRequest request,
            Means means,
            UnaryOperator<List<PlannedStretch>> choice,
            List<RecordedStretch> results) {
        Path folder = newFolder();
        assertThatThrownBy(() -> build(request, folder, means, (_, builder, receiver) -> {
                    try (TableFile scratch = TableFile.create(
                            root.resolve("scratch.wt"), TableFormat.records(Compressor.SNAPPY), buffers)) {
                        builder.build(choice.apply(missing(receiver)), RecordedStretch.recordingInto(results, scratch));
                    }
                    throw new Stop();
                }))
                .isInstanceOf(Stop.class);
        assertThat(folder.toFile().list()).containsExactly("build.lock");
    }

    private BuiltFiles build(BuildRequest request, Path folder, Means means, BuildSchedule schedule) {
        return new FileBuild(request, store, folder, means, new BuildMeter(), Peers.NONE, _ -> schedule).run();
    }

    private static List<PlannedStretch> missing(Receiver receiver) {
        return receiver.stretches().stream().filter(receiver::wants).toList();
    }

    /** Progress is saved after every stretch. */
    private static Means means(int threads, long pieceBytes) {
        return new Means("snappy", new Budget(256 << 20, threads), pieceBytes, Duration.ZERO, 0);
    }

    private Path newFolder() {
        return root.resolve("build" + folders++);
    }
}
