package cutline.archive;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.io.Resources;
import cutline.base.ClusterTime;
import cutline.bson.RawDocument;
import cutline.copy.StoreCopy;
import cutline.copy.Unwarned;
import cutline.fold.Folded;
import cutline.inspect.ObjectCheck;
import cutline.lab.judge.Stored;
import cutline.owner.CopyFence;
import cutline.past.ClusterAt;
import cutline.past.CollectionAt;
import cutline.store.Fixture;
import cutline.store.MemoryStore;
import cutline.store.ObjectStore;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.bson.BsonDocument;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Every release must read the stores that earlier ones wrote. Each fixture is the store of a two-shard sandbox, with what
 * snapshot reads through mongos returned at several times. Add one for each format version, and never change it.
 */
class StoredFormatTest {
    @ParameterizedTest
    @ValueSource(strings = {"format-1", "filled", "0.2.0-store", "0.3.1-store"})
    void anOldStoreOpensWhole(String fixture) throws IOException {
        assertWhole(unzip(fixture + ".zip"), fixture, 2, 4);
    }

    /** It has no fence and no spare links. Its release made it from "0.2.0-store", before that one's second backup. */
    @Test
    void anOldCopyOpensWholeAndIsCarriedOn() throws IOException {
        MemoryStore copy = unzip("0.2.0-copy.zip");
        assertWhole(copy, "0.2.0-store", 1, 2);

        new StoreCopy(new Archive(unzip("0.2.0-store.zip")), new Archive(copy), new Unwarned()).run();

        assertWhole(copy, "0.2.0-store", 2, 4);
        assertThat(new Archive(copy).exclusions().read().names()).containsExactly("shop.outbox");
        assertThat(new Archive(copy).erasures().from(ClusterTime.MIN)).hasSize(1);
        new CopyFence(copy).takeOver();
        assertWhole(copy, "0.2.0-store", 2, 4);
    }

    /** It is encrypted and lists no key ids. Its last time lies after a restore by files. */
    @Test
    void aStoreFromBeforeKeyIdsWereListedOpensWhole() throws IOException {
        assertWhole(Fixture.named("0.2.1-filled").open(), "0.2.1-filled/orders", 2, 4);
    }

    /** Both have outlived their log. The second lies inside a drop of the database "crm", whose start that release did not keep. */
    @Test
    void oldKeptBackupsOpenWhole() throws IOException {
        ArchiveView view = new Archive(unzip("0.3.0-kept.zip")).view();
        List<String> snapshots =
                Resources.readLines(Resources.getResource("stores/0.3.0-kept.jsonl"), StandardCharsets.UTF_8);
        List<ClusterAt> kept = Lists.transform(view.keptBelowFloor(), backup -> ClusterAt.of(view, backup.time()));

        assertThat(new ObjectCheck((_, _) -> {}).check(view, view.restorable())).isEmpty();
        assertThat(kept)
                .hasSize(2)
                .zipSatisfy(
                        snapshots,
                        (cluster, expected) -> assertThat(orders(cluster))
                                .containsExactlyInAnyOrderElementsOf(Lists.transform(
                                        BsonDocument.parse(expected).getArray("orders"),
                                        order -> order.asDocument().toJson())));
        assertThat(kept.getFirst().collections())
                .map(CollectionAt::namespace)
                .containsExactly("crm.a", "crm.b", "crm.c", "shop.orders");
        assertThat(kept.getLast().halfDropped()).containsExactly("crm");
    }

    private static void assertWhole(ObjectStore store, String fixture, int backups, int times) throws IOException {
        ArchiveView view = new Archive(store).view();
        List<String> snapshots =
                Resources.readLines(Resources.getResource("stores/" + fixture + ".jsonl"), StandardCharsets.UTF_8);

        assertThat(view.ledger().backups()).hasSize(backups).allMatch(Outcome::isDone);
        assertThat(new ObjectCheck((_, _) -> {}).check(view, view.window().spans()))
                .isEmpty();
        assertThat(snapshots.subList(0, times)).map(BsonDocument::parse).allSatisfy(expected -> {
            ClusterAt cluster = ClusterAt.of(view, ClusterTime.of(expected.getTimestamp("time")));
            assertThat(orders(cluster))
                    .containsExactlyInAnyOrderElementsOf(expected.getArray("orders").stream()
                            .map(order -> order.asDocument().toJson())
                            .toList());
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"0.1.0-every-kind", "0.3.0-every-kind"})
    void anEncryptedStoreWithEveryKindOfCollectionOpensWhole(String name) throws IOException {
        Fixture fixture = Fixture.named(name);
        ArchiveView view = new Archive(fixture.open()).view();

        assertThat(view.ledger().dirty()).hasSize(1);
        assertThat(view.window().spans()).hasSize(2);
        assertThat(view.groups()).anyMatch(group -> !group.layers().bases().isEmpty());
        assertThat(view.groups())
                .flatMap(GroupView::bases)
                .anyMatch(base ->
                        new Manifest(view.store(), base.manifest()).pages().size() > 1);
        assertThat(new ObjectCheck((_, _) -> {}).check(view, view.window().spans()))
                .isEmpty();
        assertThat(fixture.snapshots()).hasSize(5).allSatisfy(expected -> {
            assertThat(contents(ClusterAt.of(view, ClusterTime.of(expected.time()))))
                    .hasSizeGreaterThan(30)
                    .isEqualTo(Maps.transformValues(expected.namespaces(), Stored::summary));
        });
    }

    /** Every document, byte for byte. {@code OldStoreIT} compares the definitions too, on a real cluster. */
    private static Map<String, String> contents(ClusterAt cluster) {
        Map<String, String> contents = new TreeMap<>();
        String none = Stored.summary(Collections.emptyIterator(), false);
        cluster.views().forEach(view -> contents.put(view.namespace(), none));
        for (CollectionAt collection : cluster.collections()) {
            contents.put(collection.db() + "." + collection.visibleName(), none);
            contents.put(collection.namespace(), summary(cluster, collection));
        }
        return contents;
    }

    private static String summary(ClusterAt cluster, CollectionAt collection) {
        List<Folded> documents = new ArrayList<>();
        collection
                .parts()
                .forEach(part ->
                        documents.addAll(cluster.documents(collection, part).toList()));
        if (collection.keepsInsertionOrder()) {
            documents.sort(Comparator.comparing(Folded::position));
        }
        return Stored.summary(documents.stream().map(Folded::bytes).iterator(), collection.keepsInsertionOrder());
    }

    private static List<String> orders(ClusterAt cluster) {
        CollectionAt orders = cluster.collection("shop", "orders").orElseThrow();
        return orders.parts().stream()
                .flatMap(part -> cluster.documents(orders, part).toList().stream())
                .map(order -> RawDocument.of(order.bytes()).decode().toJson())
                .toList();
    }

    private static MemoryStore unzip(String name) {
        MemoryStore store = new MemoryStore();
        Fixture.unzip(Fixture.named(name).folder()).forEach(store::putIfAbsent);
        return store;
    }
}
