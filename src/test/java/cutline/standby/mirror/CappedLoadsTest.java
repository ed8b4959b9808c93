package cutline.standby.mirror;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.fold.CatalogEntry;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.junit.jupiter.api.Test;

class CappedLoadsTest {
    private static final String LARGE = "{capped: true, size: 1000000000}";
    private static final String MODEST = "{capped: true, size: 15000000}";

    @Test
    void whatLoadsInSecondsLeavesItReady() {
        assertThat(weigh(1_000_000, LARGE)).isEmpty();
        assertThat(weigh(9_000_000_000L, MODEST, "{}")).isEmpty();
        assertThat(weigh(100_000_000, "{capped: true, size: 1000000000, max: 1000}"))
                .isEmpty();
    }

    @Test
    void moreIsDue() {
        assertThat(weigh(50_000_000, LARGE).orElseThrow()).contains("50", "MB of capped collections (shop.log)");
        assertThat(weigh(15_000_000, MODEST, MODEST)).isPresent();
    }

    private static Optional<String> weigh(long storedOfEach, String... options) {
        return CappedLoads.weigh(
                Stream.of(options)
                        .map(each ->
                                new CatalogEntry("shop", "log", UUID.randomUUID(), BsonDocument.parse(each), List.of()))
                        .toList(),
                _ -> storedOfEach);
    }
}
