package cutline.restore.files;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.archive.Archive;
import cutline.bson.RawDocument;
import cutline.filebuild.StoredImages;
import cutline.past.ClusterAt;
import cutline.past.CollectionAt;
import cutline.past.DocumentSample;
import cutline.store.MemoryStore;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SampledKeysTest {
    private static final int DOCUMENTS = 30_000;

    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "nothing, 0, 0",
        "the oldest, 0, 21000",
        "the newest, 9000, 30000",
        "the middle, 4000, 26000",
        "all but a few, 0, 29990"
    })
    void aSampleCostsLittleWhicheverPartIsDead(String dead, int from, int to) {
        MemoryStore store = new MemoryStore();
        new StoredImages()
                .begunEarlier()
                .unshardedThenDeleted("jobs", StoredImages.noise(DOCUMENTS), from, to)
                .writeTo(store);
        ClusterAt past = ClusterAt.of(new Archive(store).view(), StoredImages.TIME);
        CollectionAt jobs = past.collection("shop", "jobs").orElseThrow();
        store.resetCounts();

        SampledKeys.Documents sample = SampledKeys.sample(past, jobs, jobs.parts(), 2000);

        assertThat(sample.quick()).hasSizeGreaterThan(100);
        List<byte[]> live = sample.live().get();
        assertThat(live)
                .map(document ->
                        RawDocument.of(document).decode().getInt32("_id").getValue())
                .noneMatch(id -> id >= from && id < to);
        assertThat(live.isEmpty()).isEqualTo(to - from > DOCUMENTS * 0.99);
        assertThat(store.bytesRead()).isLessThan(4 << 20);

        store.resetCounts();
        assertThat(DocumentSample.firstOrAny(past, jobs, jobs.parts().getFirst()))
                .isPresent();
        assertThat(store.bytesRead()).isLessThan(2 << 20);
    }
}
