package cutline.bson;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HexFormat;
import java.util.List;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.junit.jupiter.api.Test;

/** Sort keys are stored, so these bytes can never change. The rows are in the server's order. */
class SortKeyTest {
    private static final String TABLE = """
            {$minKey: 1}                         | 01
            {$undefined: true}                   | 02
            null                                 | 07
            NaN                                  | 0c 00
            -Infinity                            | 0c 75
            NumberLong('-9223372036854775808')   | 0c 77 7fffffffffffffff ff
            -256                                 | 0c 7d feff ff
            -1.5                                 | 0c 7e fe fe 7fff cc ff
            -1                                   | 0c 7e fe ff
            -1.0                                 | 0c 7e fe ff
            NumberDecimal('-1.00')               | 0c 7e fe ff
            0                                    | 0c 80 00
            -0.0                                 | 0c 80 00
            NumberDecimal('0.001')               | 0c 80 01 7ffe 0b 00
            1                                    | 0c 81 01 00
            NumberLong(1)                        | 0c 81 01 00
            1.25                                 | 0c 81 01 01 8000 1a 00
            256                                  | 0c 82 0100 00
            1e20                                 | 0c 89 8015 0b 00
            Infinity                             | 0c 8a
            ''                                   | 11 0000
            'a'                                  | 11 61 0000
            {$symbol: 'a'}                       | 11 61 0000
            'a\\u0000'                           | 11 61 0001 0000
            {}                                   | 16 00
            {a: 1}                               | 16 0c 6100 810100 00
            [null, true]                         | 1b 07 2a01 00
            BinData(4, 'AQI=')                   | 20 00000002 04 0102
            BinData(0, 'AAAA')                   | 20 00000003 00 000000
            ObjectId('0102030405060708090a0b0c') | 25 0102030405060708090a0b0c
            false                                | 2a 00
            {$date: {$numberLong: '-1'}}         | 2f 7fffffffffffffff
            {$date: {$numberLong: '1'}}          | 2f 8000000000000001
            Timestamp(1, 2)                      | 31 0000000100000002
            /a/i                                 | 34 6100 6900
            {$code: 'f'}                         | 3e 66 0000
            {$code: 'f', $scope: {}}             | 43 66 0000 00
            {$maxKey: 1}                         | 81
            """;

    private final List<Row> rows = TABLE.lines()
            .map(line -> line.split("\\|", 2))
            .map(cells -> new Row(BsonDocument.parse("{_id: " + cells[0] + "}"), cells[1].replace(" ", "")))
            .toList();

    private record Row(BsonDocument document, String key) {}

    @Test
    void eachValueHasItsBytes() {
        assertThat(rows)
                .allSatisfy(row -> assertThat(HexFormat.of().formatHex(SortKey.ofId(RawDocument.of(row.document()))))
                        .isEqualTo(row.key()))
                .map(Row::key)
                .isSorted();
    }

    @Test
    void wholeNumbersStringsAndDocumentsComeBackAsAnEqualId() {
        assertThat(rows.stream()
                        .flatMap(row -> SortKey.anyIdWith(HexFormat.of().parseHex(row.key())).stream())
                        .map(id -> RawDocument.of(id).decode().get("_id"))
                        .filter(id -> id.isNumber() || id.isString() || id.isDocument())
                        .distinct())
                .containsExactlyElementsOf(BsonArray.parse(
                        "[NumberLong(-9223372036854775808), NumberLong(-256), NumberLong(-1), NumberLong(0), NumberLong(1), NumberLong(256),"
                                + " '', 'a', 'a\\u0000', {}, {a: NumberLong(1)}]"));
    }

    @Test
    void onlyBinariesObjectIdsAndDatesComeBackFromTheirKeys() {
        assertThat(rows.stream()
                        .flatMap(row -> SortKey.onlyIdWith(HexFormat.of().parseHex(row.key())).stream()
                                .map(id -> RawDocument.of(id).decode().equals(row.document()))))
                .hasSize(5)
                .containsOnly(true);
    }
}
