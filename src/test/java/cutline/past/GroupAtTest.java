package cutline.past;

import static cutline.run.Runs.collection;
import static cutline.run.Runs.key;
import static cutline.run.Runs.put;
import static cutline.run.Runs.version;
import static org.assertj.core.api.Assertions.assertThat;

import cutline.archive.RunSet;
import cutline.archive.Sources;
import cutline.base.ClusterTime;
import cutline.fold.CatalogEntry;
import cutline.fold.Folded;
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
    private static final CatalogEntry ENTRY = new CatalogEntry("db", "c", collection(0), new BsonDocument(), List.of());

    private final MemoryStore store = new MemoryStore();
    private final RunRef base = put(
            store,
            "base",
            List.of(
                    version(ENTRY.key(), 1, Kind.IMAGE, ENTRY.toBytes()),
                    version(key(0, 1), 1, Kind.IMAGE, EMPTY_DOCUMENT)));
    // Document 2 was never copied, because its collection was dropped first.
    private final RunRef log = put(
            store,
            "log",
            List.of(
                    version(key(0, 2), 2, Kind.DIFF, EMPTY_DOCUMENT),
                    version(ENTRY.key(), 3, Kind.DELETE, new byte[0]),
                    version(ENTRY.key(), 4, Kind.INSERT, ENTRY.toBytes()),
                    version(key(0, 3), 4, Kind.INSERT, EMPTY_DOCUMENT)));

    @Test
    void aDroppedCollectionHasNoDocuments() {
        assertThat(at(1).documents(KeyRange.ALL).toList())
                .extracting(Folded::key)
                .containsExactly(ENTRY.key(), key(0, 1));
        assertThat(at(3).catalog()).isEmpty();
        assertThat(at(3).documents(KeyRange.ALL).toList()).isEmpty();
    }

    @Test
    void aCollectionThatComesBackUnderItsUuidStartsEmpty() {
        List<Key> all = List.of(key(0, 1), key(0, 2), key(0, 3));
        assertThat(at(4).catalog()).containsExactly(ENTRY);
        assertThat(at(4).lookup(all).toList()).extracting(Folded::key).containsExactly(key(0, 3));
    }

    private GroupAt at(long time) {
        return new GroupAt(
                store,
                new Sources(
                        RunSet.of(List.of(base)),
                        new ClusterTime(1),
                        RunSet.of(List.of(log)),
                        new ClusterTime(time),
                        RunSet.of(List.of())));
    }
}
