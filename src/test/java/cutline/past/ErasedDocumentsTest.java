package cutline.past;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.archive.Archive;
import cutline.archive.Erasure;
import cutline.archive.Erasures;
import cutline.base.ClusterTime;
import cutline.bson.Fields;
import cutline.store.MemoryStore;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import org.bson.BsonDouble;
import org.bson.BsonInt32;
import org.junit.jupiter.api.Test;

class ErasedDocumentsTest {
    private static final UUID CUSTOMERS = new UUID(1, 1);
    private static final UUID OTHER = new UUID(2, 2);

    private final Erasures erasures = new Archive(new MemoryStore()).erasures();

    @Test
    void anErasureCoversItsSpanAndNoLaterDocumentWithThatId() {
        erasures.add(erasure(7, 10, 20));

        assertThat(erased("shop.customers", CUSTOMERS, 10, 10).isEmpty()).isTrue();
        assertThat(erased("shop.customers", CUSTOMERS, 5, 11).ids()).containsExactly(Fields.of("_id", 7));
        assertThat(erased("shop.customers", CUSTOMERS, 20, 30).containsId(new BsonDouble(7)))
                .isTrue();
        assertThat(erased("shop.customers", CUSTOMERS, 20, 20).containsId(new BsonInt32(8)))
                .isFalse();
        assertThat(erased("shop.customers", CUSTOMERS, 21, 30).isEmpty()).isTrue();
    }

    @Test
    void itFollowsTheCollectionByNameOrUuid() {
        erasures.add(erasure(7, 0, 20));

        assertThat(erased("shop.customers", OTHER, 5, 5).isEmpty()).isFalse();
        assertThat(erased("shop.renamed", CUSTOMERS, 5, 5).isEmpty()).isFalse();
        assertThat(erased("shop.orders", OTHER, 5, 5).isEmpty()).isTrue();
    }

    @Test
    void copyingJoinsTwoListsAndRepeatsNothing() {
        Erasures other = new Archive(new MemoryStore()).erasures();
        erasures.add(erasure(7, 0, 20));
        other.add(erasure(8, 0, 30));

        erasures.copyTo(other);
        erasures.copyTo(other);

        assertThat(other.from(ClusterTime.MIN)).containsExactly(erasure(7, 0, 20), erasure(8, 0, 30));
    }

    private ErasedDocuments erased(String name, UUID uuid, long from, long to) {
        return ErasedDocuments.among(erasures.from(at(from)), name, uuid, at(from), at(to));
    }

    private static Erasure erasure(int id, long after, long through) {
        return new Erasure(
                List.of("shop.customers"),
                List.of(CUSTOMERS),
                List.of(Fields.of("_id", id)),
                at(after),
                at(through),
                Instant.EPOCH);
    }

    private static ClusterTime at(long second) {
        return ClusterTime.of(second, 0);
    }
}
