package cutline.filebuild;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.archive.Archive;
import cutline.base.Budget;
import cutline.bson.RawDocument;
import cutline.generated.DistantStore;
import cutline.lab.generated.GeneratedRequest;
import cutline.lab.generated.GeneratedStore;
import cutline.lab.generated.StoreShape;
import cutline.past.ClusterAt;
import cutline.past.GroupAt;
import cutline.run.KeyRange;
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
    void aQuickSampleHasWholeDocumentsAndTakesFewRequestsUnderManyLayers() {
        MemoryStore store = new MemoryStore();
        GeneratedStore generated = new GeneratedStore(StoreShape.parse("20000-68"));
        generated.writeTo(store);
        DistantStore counting = new DistantStore(store, Duration.ZERO);
        GroupAt group =
                ClusterAt.of(new Archive(counting).view(), generated.end()).group(GeneratedStore.GROUP.shard());
        assertThat(group.runsFor(KeyRange.ALL)).hasSizeGreaterThan(68);
        long before = counting.requests();

        List<byte[]> sample = group.sampleUnfolded(GeneratedStore.COLLECTION.uuid(), 4, 100_000);

        assertThat(sample)
                .hasSizeGreaterThan(100)
                .allMatch(document -> RawDocument.of(document).find("_id") != null);
        assertThat(counting.requests() - before).isLessThan(68);
    }
}
