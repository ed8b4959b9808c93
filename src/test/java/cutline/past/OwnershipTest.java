package cutline.past;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.archive.Archive;
import cutline.base.ClusterTime;
import cutline.bson.RawDocument;
import cutline.fold.Folded;
import cutline.past.CollectionAt.Part;
import cutline.run.Cursor;
import cutline.run.KeyRange;
import cutline.store.Fixture;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class OwnershipTest {
    /** The range from {@code k: 10} had just moved, and the first shard had yet to delete its copy. */
    @Test
    void anOrphanDoesNotCountAndALowerBoundBelongsToItsOwnRange() throws IOException {
        Fixture fixture = Fixture.named("0.1.0-every-kind");
        ClusterAt cluster = ClusterAt.of(
                new Archive(fixture.open()).view(),
                ClusterTime.of(fixture.snapshot("copied").time()));
        CollectionAt french = cluster.collection("zoo", "french").orElseThrow();
        Part donor = new Part("shard0", french.uuid());

        assertThat(keys(cluster.group("shard0").documents(KeyRange.of(french.uuid()))))
                .isEqualTo(range(0, 20));
        assertThat(keys(cluster.documents(french, donor))).isEqualTo(range(0, 10));
        assertThat(keys(cluster.documents(french, new Part("shard1", french.uuid()))))
                .isEqualTo(range(10, 20));
    }

    private static List<Integer> keys(Cursor<Folded> documents) {
        return documents.toList().stream()
                .map(document ->
                        (int) RawDocument.of(document.bytes()).require("k").longValue())
                .sorted()
                .toList();
    }

    private static List<Integer> range(int from, int to) {
        return IntStream.range(from, to).boxed().toList();
    }
}
