package cutline.archive;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Resources;
import cutline.base.ClusterTime;
import cutline.bson.RawDocument;
import cutline.inspect.ObjectCheck;
import cutline.past.ClusterAt;
import cutline.past.CollectionAt;
import cutline.store.MemoryStore;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.bson.BsonDocument;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Every release must read the stores that earlier ones wrote. Each fixture is the store of a two-shard sandbox, with what
 * snapshot reads through mongos returned at several times. Add one for each format version, and never change it.
 */
class StoredFormatTest {
    @ParameterizedTest
    @ValueSource(strings = "format-1")
    void anOldStoreOpensWhole(String fixture) throws IOException {
        ArchiveView view = new Archive(unzip("stores/" + fixture + ".zip")).view();
        List<String> snapshots =
                Resources.readLines(Resources.getResource("stores/" + fixture + ".jsonl"), StandardCharsets.UTF_8);

        assertThat(view.ledger().backups()).hasSize(2).allMatch(Outcome::isDone);
        assertThat(new ObjectCheck((_, _) -> {}).check(view, view.window().spans()))
                .isEmpty();
        assertThat(snapshots).hasSize(4).map(BsonDocument::parse).allSatisfy(expected -> {
            ClusterAt cluster = ClusterAt.of(view, ClusterTime.of(expected.getTimestamp("time")));
            assertThat(orders(cluster))
                    .containsExactlyInAnyOrderElementsOf(expected.getArray("orders").stream()
                            .map(order -> order.asDocument().toJson())
                            .toList());
        });
    }

    private static List<String> orders(ClusterAt cluster) {
        CollectionAt orders = cluster.collection("shop", "orders").orElseThrow();
        return orders.parts().stream()
                .flatMap(part -> cluster.documents(orders, part).toList().stream())
                .map(order -> RawDocument.of(order.bytes()).decode().toJson())
                .toList();
    }

    private static MemoryStore unzip(String resource) throws IOException {
        MemoryStore store = new MemoryStore();
        try (ZipInputStream zip =
                new ZipInputStream(Resources.getResource(resource).openStream())) {
            for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
                if (!entry.isDirectory()) {
                    store.putIfAbsent(entry.getName(), zip.readAllBytes());
                }
            }
        }
        return store;
    }
}
