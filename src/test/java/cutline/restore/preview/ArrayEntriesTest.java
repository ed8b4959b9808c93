package cutline.restore.preview;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import cutline.archive.Archive;
import cutline.bson.Fields;
import cutline.bson.RawDocument;
import cutline.filebuild.StoredImages;
import cutline.past.ClusterAt;
import cutline.past.CollectionAt;
import cutline.store.MemoryStore;
import java.util.List;
import java.util.stream.IntStream;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ArrayEntriesTest {
    private static final BsonArray PRICES =
            new BsonArray(IntStream.range(0, 30).mapToObj(BsonInt32::new).toList());

    @ParameterizedTest
    @CsvSource({"prices, 29", "customer, 0"})
    void aSampleFindsTheEntriesBeyondOne(String indexed, int beyondOne) {
        List<BsonDocument> documents = IntStream.range(0, 5_000)
                .mapToObj(id -> Fields.of("_id", id, "customer", id, "prices", PRICES))
                .toList();
        MemoryStore store = new MemoryStore();
        new StoredImages().unsharded("orders", documents).writeTo(store);
        ClusterAt past = ClusterAt.of(new Archive(store).view(), StoredImages.TIME);
        CollectionAt orders = past.collection("shop", "orders").orElseThrow();
        List<BsonDocument> indexes =
                List.of(orders.indexes().getFirst(), Fields.of("v", 2, "key", Fields.of(indexed, 1), "name", indexed));

        double forEachByte =
                ArrayEntries.forEachByte(past, orders, orders.parts().getFirst(), indexes);

        assertThat(forEachByte * RawDocument.of(documents.getFirst()).length())
                .isCloseTo(beyondOne, withinPercentage(1));
    }
}
