package cutline.lab.generated;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import cutline.archive.Archive;
import cutline.base.ClusterTime;
import cutline.base.Refused;
import cutline.bson.Fingerprint;
import cutline.generated.ReadBenchmark;
import cutline.lab.generated.ClusterShape.Contents;
import cutline.lab.generated.GeneratedCluster.Part;
import cutline.past.ClusterAt;
import cutline.past.CollectionAt;
import cutline.store.MemoryStore;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GeneratedClusterTest {
    private final MemoryStore store = new MemoryStore();
    private final GeneratedCluster generated = new GeneratedCluster(store);

    @ParameterizedTest
    @CsvSource({"USUAL, false, false", "COMPRESSIBLE, true, false", "SMALL, true, true"})
    void eachShardOwnsWhatItsPartExpects(Contents contents, boolean uneven, boolean hashed) {
        ClusterShape shape = new ClusterShape(3, 2_000, 68, contents, uneven, hashed);
        List<Part> parts = IntStream.range(0, 3)
                .mapToObj(shard -> generated.writePart(shape, shard))
                .toList();

        ClusterTime end = generated.join(parts);

        ClusterAt cluster = ClusterAt.of(new Archive(store).view(), end);
        CollectionAt shipments = cluster.collections().getFirst();
        List<Fingerprint> folded = shipments.parts().stream()
                .map(part -> ReadBenchmark.fingerprint(cluster.documents(shipments, part)))
                .toList();
        assertThat(folded)
                .containsExactlyElementsOf(
                        parts.stream().map(part -> part.expected().documents()).toList());
        assertThat((double) folded.getLast().documents() / folded.getFirst().documents())
                .isBetween(uneven ? 0.22 : 0.95, uneven ? 0.28 : 1.05);
        assertThat(generated.join(parts)).isEqualTo(end);
    }

    @Test
    void compressibleDocumentsTakeAboutAQuarter() {
        Part part = generated.writePart(new ClusterShape(1, 5_000, 1, Contents.COMPRESSIBLE, false, false), 0);

        assertThat((double) part.base().storedBytes() / part.base().rawBytes()).isBetween(0.17, 0.3);
    }

    @Test
    void aPartOfOtherOptionsIsRefused() {
        generated.writePart(new ClusterShape(2, 100, 1, Contents.SMALL, false, false), 1);

        assertThatThrownBy(() -> generated.writePart(new ClusterShape(2, 100, 1, Contents.SMALL, false, true), 1))
                .isInstanceOf(Refused.class);
    }
}
