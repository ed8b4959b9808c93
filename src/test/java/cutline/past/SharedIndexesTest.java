package cutline.past;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableMap;
import cutline.fold.CatalogEntry;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SharedIndexesTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            key: {a: 1}, sparse: 1              | key: {a: 1.0}, sparse: true         | key: {a: 1}, sparse: 1              | false
            key: {a: 1}, unique: true           | key: {a: 1}                         | key: {a: 1}                         | true
            key: {a: 1}, unique: true           | key: {a: 1}, prepareUnique: true    | key: {a: 1}, prepareUnique: true    | true
            key: {a: 1}, expireAfterSeconds: 5  | key: {a: 1}, expireAfterSeconds: 9  | key: {a: 1}, expireAfterSeconds: 9  | true
            key: {a: 1}, expireAfterSeconds: 5  | key: {a: 1}                         | key: {a: 1}                         | true
            key: {a: 1}                         | key: {b: 1}                         |                                     | true
            key: {a: 1}                         |                                     |                                     | true
                                                | key: {a: 1}                         |                                     | true
            key: {a: 0, b: true}, unique: 'yes' | key: {a: 1, b: 1}, unique: true     | key: {a: 1, b: 1}, unique: true     | false
            """)
    void anIndexCountsAsFarAsItHoldsOnEveryShard(String first, String second, String shared, boolean uneven) {
        SharedIndexes indexes = of(first, second);

        assertThat(indexes.specs()).isEqualTo(specs(shared));
        assertThat(indexes.uneven()).extracting(UnevenIndex::name).isEqualTo(uneven ? List.of("i") : List.of());
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            key: {a: 1}, unique: true          | key: {a: 1}                        | key: {a: 1}, unique: true          | true
            key: {a: 1}                        | key: {b: 1}                        | key: {a: 1}                        | true
            key: {a: 1}, expireAfterSeconds: 5 |                                    | key: {a: 1}, expireAfterSeconds: 5 | true
                                               | key: {a: 1}                        |                                    | true
            key: {a: 1}, expireAfterSeconds: 5 | key: {a: 1}, expireAfterSeconds: 9 | key: {a: 1}, expireAfterSeconds: 9 | false
            key: {a: 1}, expireAfterSeconds: 5 | key: {b: 1}                        | key: {a: 1}                        | false
            """)
    void aShardKeepsItsOwnIndexWithTheLongestExpiry(String first, String second, String kept, boolean asItWas) {
        UnevenIndex index = of(first, second).uneven().getFirst();

        assertThat(index.heldBy(Set.of("first")).stream().toList()).isEqualTo(specs(kept));
        assertThat(index.asItWas()).isEqualTo(asItWas);
    }

    private static SharedIndexes of(String first, String second) {
        return SharedIndexes.of(ImmutableMap.of("first", shard(first), "second", shard(second)));
    }

    private static CatalogEntry shard(String settings) {
        return new CatalogEntry("db", "c", new UUID(1, 1), new BsonDocument(), specs(settings));
    }

    private static List<BsonDocument> specs(String settings) {
        return Stream.ofNullable(settings)
                .map(text -> BsonDocument.parse("{name: 'i', " + text + "}"))
                .toList();
    }
}
