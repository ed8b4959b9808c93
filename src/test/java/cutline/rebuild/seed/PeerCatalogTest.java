package cutline.rebuild.seed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import cutline.base.Refused;
import cutline.bson.Fields;
import cutline.fold.CatalogEntry;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.junit.jupiter.api.Test;

class PeerCatalogTest {
    private static final UUID ID = new UUID(1, 1);

    @Test
    void anIndexThatNoLogHasIsTakenFromThePrimary() {
        PeerCatalog primary = new PeerCatalog(List.of(orders("rolled")));

        assertThat(primary.inPlaceOf(List.of(orders("dropped")))).containsExactly(orders("rolled"));
    }

    @Test
    void aCollectionThatOnlyOneSideHasIsLeftToAnInitialSync() {
        assertThatThrownBy(() -> new PeerCatalog(List.of(orders())).inPlaceOf(List.of()))
                .isInstanceOf(Refused.class)
                .hasMessageContaining("shop.orders");
        assertThatThrownBy(() -> new PeerCatalog(List.of()).inPlaceOf(List.of(orders())))
                .isInstanceOf(Refused.class)
                .hasMessageContaining("shop.orders");
    }

    private static CatalogEntry orders(String... indexes) {
        return new CatalogEntry(
                "shop",
                "orders",
                ID,
                new BsonDocument(),
                Stream.of(indexes)
                        .map(index -> Fields.of("v", 2, "key", Fields.of(index, 1), "name", index))
                        .toList());
    }
}
