package cutline.standby.mirror;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.archive.Archive;
import cutline.filebuild.StoredImages;
import cutline.fold.Folded;
import cutline.past.ClusterAt;
import cutline.past.CollectionAt.Part;
import cutline.past.GroupAt;
import cutline.run.Key;
import cutline.store.MemoryStore;
import java.util.List;
import org.junit.jupiter.api.Test;

class MirrorSamplesTest {
    private static final int DOCUMENTS = 30_000;

    private final MemoryStore store = new MemoryStore();

    @Test
    void aSampleOfAQueueCostsLittleAndSomeSampleFindsItsLiveEnd() {
        new StoredImages()
                .begunEarlier()
                .unshardedThenDeleted("jobs", StoredImages.noise(DOCUMENTS), 0, DOCUMENTS - 10)
                .writeTo(store);
        ClusterAt past = ClusterAt.of(new Archive(store).view(), StoredImages.TIME);
        Part jobs = past.collection("shop", "jobs").orElseThrow().parts().getFirst();
        GroupAt source = past.group(jobs.shard());

        List<Folded> found = List.of();
        for (int sample = 0; sample < 5_000 && found.isEmpty(); sample++) {
            store.resetCounts();
            found = MirrorSamples.stretches(source, Key.first(jobs.uuid())).stream()
                    .flatMap(range -> source.documents(range).toList().stream())
                    .toList();
            assertThat(store.bytesRead()).isLessThan(2 << 20);
        }

        assertThat(found).isNotEmpty();
    }
}
