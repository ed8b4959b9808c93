package cutline.filebuild;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import cutline.archive.Archive;
import cutline.base.Budget;
import cutline.base.ClusterTime;
import cutline.bson.Fields;
import cutline.fold.CatalogEntry;
import cutline.generated.DistantStore;
import cutline.lab.generated.ClusterShape;
import cutline.lab.generated.GeneratedCluster;
import cutline.lab.generated.GeneratedRequest;
import cutline.lab.generated.GeneratedStore;
import cutline.lab.generated.StoreShape;
import cutline.past.ClusterAt;
import cutline.past.CollectionAt;
import cutline.store.MemoryStore;
import cutline.store.StoreAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DiskNeedTest {
    /** Of the small documents' one sorted index, as its spill file shows. */
    private static final long SPILLED_BYTES_AN_ENTRY = 21;

    @ParameterizedTest
    @CsvSource({"30000-4-tiny, 3", "60000-4-small-tiny, 20"})
    void aSampleGivesMoreThanTheFilesAndTheirSpillButNotTwice(String shape, int indexes, @TempDir Path folder) {
        MemoryStore store = new MemoryStore();
        GeneratedStore generated = new GeneratedStore(StoreShape.parse(shape));
        generated.writeTo(store);
        BuildRequest request = new BuildRequest(
                new StoreAddress("bucket", "", "http://127.0.0.1"),
                generated.end(),
                null,
                List.of(GeneratedRequest.shipments(indexes)));
        FileBuild.Means means = FileBuild.Means.of("snappy", new Budget(256 << 20, 1));
        BuiltCollection built = new FileBuild(request, store, folder, means, new BuildMeter())
                .run()
                .collections()
                .getFirst();
        long indexBytes = built.indexes().stream()
                .mapToLong(index -> index.table().fileBytes())
                .sum();
        long used = built.records().fileBytes() + 2 * indexBytes;

        long estimate =
                DiskNeed.estimate(ClusterAt.of(new Archive(store).view(), generated.end()), request.collections(), 0);

        assertThat(estimate - DiskNeed.RESERVED_BYTES).isBetween(used, 2 * used);
    }

    @Test
    void smallDocumentsUnderManyUpdatesAreOverratedByLessThanHalf(@TempDir Path folder) {
        MemoryStore store = new MemoryStore();
        ClusterShape shape = new ClusterShape(1, 1_000_000, 68, ClusterShape.Contents.SMALL, false, false);
        GeneratedCluster generated = new GeneratedCluster(store);
        ClusterTime end = generated.join(List.of(generated.writePart(shape, 0)));
        ClusterAt cluster = ClusterAt.of(new Archive(store).view(), end);
        CatalogEntry entry = shape.collection();
        CollectionAt stored = cluster.collection(entry.db(), entry.name()).orElseThrow();
        CollectionRequest request = new CollectionRequest(
                entry.namespace(),
                new CollectionRequest.Source(entry.db(), entry.name(), List.of(ClusterShape.nameOf(0))),
                List.of(),
                entry.options(),
                entry.indexes(),
                null,
                "zstd");
        BuildMeter meter = new BuildMeter();
        BuiltCollection built = new FileBuild(
                        new BuildRequest(
                                new StoreAddress("bucket", "", "http://127.0.0.1"), end, null, List.of(request)),
                        store,
                        folder,
                        FileBuild.Means.of("snappy", new Budget(256 << 20, 2)),
                        meter)
                .run()
                .collections()
                .getFirst();
        long spilled = SPILLED_BYTES_AN_ENTRY * built.documents();
        long used = spilled
                + built.records().fileBytes()
                + built.indexes().stream()
                        .mapToLong(index -> index.table().fileBytes())
                        .sum();

        DiskNeed need = new DiskNeed(
                cluster,
                List.of(new DiskNeed.Table(stored, stored.parts(), entry.indexes(), "zstd", false, false)),
                new DiskNeed.Logging(0, 0));

        assertThat(need.likely()).isBetween(used, used * 3 / 2);
        assertThat(meter.progress().inDocumentBytes().bytesTotal()).isCloseTo(built.bytes(), withinPercentage(1));
    }

    @Test
    void withRoomToSpareItTakesFewRequestsUnderManyLayers() {
        MemoryStore store = new MemoryStore();
        GeneratedStore generated = new GeneratedStore(StoreShape.parse("20000-68"));
        generated.writeTo(store);
        DistantStore counting = new DistantStore(store, Duration.ZERO);
        ClusterAt cluster = ClusterAt.of(new Archive(counting).view(), generated.end());
        List<CollectionRequest> requests = List.of(GeneratedRequest.shipments(3));
        SourceCollection.allOf(requests, cluster);
        long before = counting.requests();

        long quick = DiskNeed.estimate(cluster, requests, 2 * DiskNeed.RESERVED_BYTES);

        assertThat(counting.requests() - before).isBetween(1L, 67L);
        long close = DiskNeed.estimate(cluster, requests, 0) - DiskNeed.RESERVED_BYTES;
        assertThat(quick - DiskNeed.RESERVED_BYTES).isBetween(close * 9 / 10, 2 * close);
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource({"the oldest, 0, 21000", "the newest, 9000, 30000", "the middle, 4000, 26000", "all, 0, 30000"})
    void deadDocumentsTakeNoRoomAndCostLittleToFind(String dead, int from, int to) {
        MemoryStore store = new MemoryStore();
        new StoredImages()
                .begunEarlier()
                .unshardedThenDeleted("jobs", StoredImages.noise(30_000), from, to)
                .writeTo(store);
        store.resetCounts();

        long estimate = needOf(store, false, 0).against(0) - DiskNeed.RESERVED_BYTES;

        long live = (30_000L - (to - from)) * 1020;
        assertThat(estimate).isBetween(live * 9 / 10, live * 3 / 2 + 100_000);
        assertThat(store.bytesRead()).isLessThan(6 << 20);
    }

    @Test
    void theIndexOnIdNeedsNoRoomToBeSorted() {
        MemoryStore store = new MemoryStore();
        new StoredImages()
                .unsharded(
                        "seen",
                        IntStream.range(0, 100_000)
                                .mapToObj(id -> Fields.of("_id", id))
                                .toList())
                .writeTo(store);
        DiskNeed need = needOf(store, false, 0);

        // A record and an entry take about 14 bytes together, and the entry would take 14 more in a spill file.
        assertThat(need.against(0) - DiskNeed.RESERVED_BYTES).isBetween(1_000_000L, 2_000_000L);
    }

    @Test
    void aQueuesLogDoesNotHideTheCollectionBesideIt() {
        MemoryStore store = new MemoryStore();
        new StoredImages()
                .begunEarlier()
                .unshardedThenDeleted("jobs", StoredImages.noise(60_000), 0, 60_000)
                .unsharded("customers", StoredImages.noise(1_000))
                .writeTo(store);

        assertThat(needOf(store, false, 0).likely()).isBetween(1_000_000L, 1_500_000L);
    }

    @Test
    void aCrowdOfSmallCollectionsIsSampledToo() {
        MemoryStore store = new MemoryStore();
        StoredImages images = new StoredImages();
        String note = "delivered to the front desk, and signed for. ".repeat(90);
        for (int tenant = 0; tenant < 600; tenant++) {
            images.unsharded(
                    "tenant" + tenant,
                    IntStream.range(0, 40)
                            .mapToObj(id -> Fields.of("_id", id, "note", note))
                            .toList());
        }
        images.writeTo(store);
        DiskNeed need = needOf(store, false, 0);

        assertThat(need.storedBytes()).isCloseTo(600L * 40 * note.length(), withinPercentage(10));
        assertThat(need.against(0) - DiskNeed.RESERVED_BYTES).isLessThan(need.storedBytes() / 2);
    }

    @Test
    void aLoadNeedsRoomForItsOplogAndItsReserve() {
        MemoryStore store = new MemoryStore();
        new StoredImages().unsharded("orders", StoredImages.noise(40_000)).writeTo(store);
        long bytes = 40_000L * 1020;

        long besideFullOplog = needOf(store, true, 0).against(0);
        long besideEmptyOplog = needOf(store, true, Long.MAX_VALUE).against(0);

        assertThat(besideFullOplog - DiskNeed.RESERVED_BY_A_LOAD).isBetween(bytes, 2 * bytes);
        assertThat(besideEmptyOplog - besideFullOplog).isCloseTo(bytes, withinPercentage(15));
    }

    private static DiskNeed needOf(MemoryStore store, boolean loaded, long oplogRoomBytes) {
        ClusterAt cluster = ClusterAt.of(new Archive(store).view(), StoredImages.TIME);
        List<DiskNeed.Table> tables = cluster.collections().stream()
                .map(stored -> new DiskNeed.Table(stored, stored.parts(), stored.indexes(), null, false, loaded))
                .toList();
        return new DiskNeed(cluster, tables, new DiskNeed.Logging(oplogRoomBytes, 0));
    }
}
