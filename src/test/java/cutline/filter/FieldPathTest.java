package cutline.filter;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.bson.RawDocument;
import org.bson.BsonDocument;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FieldPathTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            a         | {a: 1, b: 1}                   | {b: 2, a: 1}                   | false
            a         | {a: 1}                         | {a: 1.0}                       | true
            a         | {}                             | {a: null}                      | true
            a.b       | {a: {b: 1, c: 1}}              | {a: {b: 1, c: 2}}              | false
            a.b       | {a: {b: 1}}                    | {a: 5}                         | true
            items.n   | {items: [{n: 1}, {n: 2, m: 1}]} | {items: [{n: 1}, {n: 2}]}     | false
            items.n   | {items: [{n: 1}, {n: 2}]}      | {items: [{n: 1}, {n: 0}]}      | true
            items.n   | {items: [{n: 1}, {m: 1}]}      | {items: [{}, {m: 1, n: 1}]}    | true
            sums.2026 | {sums: [{'2026': 100}]}        | {sums: [{'2026': 0}]}          | true
            items.0.n | {items: [{n: 1}, {n: 2}]}      | {items: [{n: 1}, {n: 0}]}      | false
            """)
    void comparesTheBytesThatItLeadsTo(String path, String one, String other, boolean differs) {
        assertThat(FieldPath.parse(path).differs(bytes(one), bytes(other))).isEqualTo(differs);
    }

    @ParameterizedTest
    @CsvSource({
        "fee.cents, fee, true",
        "fee, fee.cents, true",
        "fee.cents, fee.tax, false",
        "items.n, items.3.n, true",
        "items.0.n, items.3.n, false",
        "items.0, items.3, false",
        "sums.2026, sums.0.2026, true",
        "price, prices, false"
    })
    void overlapsWhatHoldsItAndWhatItHolds(String path, String changed, boolean overlaps) {
        assertThat(FieldPath.parse(path).overlaps(changed)).isEqualTo(overlaps);
    }

    private static byte[] bytes(String json) {
        return RawDocument.of(BsonDocument.parse(json)).copy();
    }
}
