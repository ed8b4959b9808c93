package cutline.bson;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.bson.BsonDocument;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DiffTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '~', textBlock = """
            {a: 1, b: 2, c: 3}  | {d: {b: false}, u: {a: 'x'}}           | {a: 'x', c: 3}
            {a: 1, b: 2}        | {u: {z: 0}, i: {a: 5, y: 6}}           | {b: 2, z: 0, a: 5, y: 6}
            {'': {s: 1}}        | {s: {u: {s: 2}}}                       | {'': {s: 2}}
            {l: [1]}            | {sl: {a: true, u3: 4}}                 | {l: [1, null, null, 4]}
            {l: [{a: 1}, 2, 3]} | {sl: {a: true, l: 2, s0: {i: {b: 2}}}} | {l: [{a: 1, b: 2}, 2]}
            {v: BinData(7, 'AQIDBA==')} | {b: {v: {o: 1, d: BinData(0, 'CQ==')}}} | {v: BinData(7, 'AQk=')}
            {a: 1}              | {sa: {u: {b: 1}}}                      | {a: null}
            {a: 1}              | {sb: {u: {b: 1}}}                      | {a: 1}
            {a: {}}             | {sa: {a: true, u0: 1}}                 | {a: null}
            {a: []}             | {sa: {a: true, s0: {i: {b: 1}}}}       | {a: [null]}
            {v: BinData(7, 'AQ==')} | {b: {v: {o: 2, d: BinData(0, 'CQ==')}}} | {v: BinData(7, 'AQ==')}
            """)
    void givesTheServersBytes(String document, String diff, String expected) {
        assertThat(Diff.apply(bytes(document), bytes(diff))).isEqualTo(bytes(expected));
    }

    @ParameterizedTest
    @ValueSource(strings = {"{x: {a: 1}}", "{sa: {a: true, x0: 1}}"})
    void anUnknownSectionFails(String diff) {
        assertThatThrownBy(() -> Diff.apply(bytes("{a: []}"), bytes(diff)))
                .isInstanceOf(IllegalArgumentException.class);
    }

    private static byte[] bytes(String json) {
        return RawDocument.of(BsonDocument.parse(json)).copy();
    }
}
