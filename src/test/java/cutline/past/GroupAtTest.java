package cutline.past;

import static cutline.run.Runs.collection;
import static cutline.run.Runs.document;
import static cutline.run.Runs.documentKey;
import static cutline.run.Runs.put;
import static cutline.run.Runs.version;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import cutline.archive.RunSet;
import cutline.archive.Sources;
import cutline.base.ClusterTime;
import cutline.fold.CatalogEntry;
import cutline.fold.Folded;
import cutline.fold.Unfoldable;
import cutline.run.Key;
import cutline.run.KeyRange;
import cutline.run.RunRef;
import cutline.run.Version.Kind;
import cutline.store.MemoryStore;
import java.util.List;
import org.bson.BsonDocument;
import org.junit.jupiter.api.Test;

class GroupAtTest {
    private static final byte[] EMPTY_DOCUMENT = {5, 0, 0, 0, 0};
    private static final CatalogEntry ENTRY = new CatalogEntry(
            "db",
            "c",
            collection(0),
            new BsonDocument(),
            List.of(BsonDocument.parse("{v: 2, key: {_id: 1}, name: '_id_'}")));

    private final MemoryStore store = new MemoryStore();
    private final RunRef base = put(
            store,
            "base",
            List.of(
                    version(ENTRY.key(), 1, Kind.IMAGE, ENTRY.toBytes()),
                    version(documentKey(0, 1), 1, Kind.IMAGE, document(1))));
    // Document 2 was never copied, because its collection was dropped first.
    private RunRef log = put(
            store,
            "log",
            List.of(
                    version(documentKey(0, 2), 2, Kind.DIFF, EMPTY_DOCUMENT),
                    version(ENTRY.key(), 3, Kind.DELETE, new byte[0]),
                    version(ENTRY.key(), 4, Kind.INSERT, ENTRY.toBytes()),
                    version(documentKey(0, 3), 4, Kind.INSERT, document(3))));

    @Test
    void aDroppedCollectionHasNoDocuments() {
        assertThat(at(1).documents(KeyRange.ALL).toList())
                .extracting(Folded::key)
                .containsExactly(ENTRY.key(), documentKey(0, 1));
        assertThat(at(3).catalog()).isEmpty();
        assertThat(at(3).documents(KeyRange.ALL).toList()).isEmpty();
    }

    @Test
    void aCollectionThatComesBackUnderItsUuidStartsEmpty() {
        List<Key> all = List.of(documentKey(0, 1), documentKey(0, 2), documentKey(0, 3));
        assertThat(at(4).catalog()).containsExactly(ENTRY);
        assertThat(at(4).lookup(all).toList()).extracting(Folded::key).containsExactly(documentKey(0, 3));
    }

    @Test
    void aDocumentWhoseIdDoesNotGiveItsKeyFailsByName() {
        for (byte[] wrong : List.of(EMPTY_DOCUMENT, document(8))) {
            log = put(store, "log" + wrong.length, List.of(version(documentKey(0, 7), 2, Kind.INSERT, wrong)));
            assertThatThrownBy(() -> at(2).documents(KeyRange.ALL).toList())
                    .isInstanceOf(Unfoldable.class)
                    .hasMessageContainingAll("db.c", "_id");
            assertThatThrownBy(() -> at(2).lookup(List.of(documentKey(0, 7))).toList())
                    .isInstanceOf(Unfoldable.class);
        }
    }

    private GroupAt at(long time) {
        return new GroupAt(
                store,
                new Sources(
                        RunSet.of(List.of(base)), new ClusterTime(1), RunSet.of(List.of(log)), new ClusterTime(time)));
    }
}
