package cutline.filebuild;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.archive.Archive;
import cutline.base.Budget;
import cutline.generated.DistantStore;
import cutline.lab.generated.GeneratedRequest;
import cutline.lab.generated.GeneratedStore;
import cutline.lab.generated.StoreShape;
import cutline.past.ClusterAt;
import cutline.store.MemoryStore;
import cutline.store.StoreAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DiskNeedTest {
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
}
