package cutline.cli.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.bson.BsonDocument;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FiltersTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '~', textBlock = """
            {$in: [Long('12'), Long(13), Int32(14)]} | {$in: [{$numberLong: '12'}, {$numberLong: '13'}, 14]}
            Double(2)                                | 2.0
            new Decimal128("0.10")                   | {$numberDecimal: '0.10'}
            new Date('2027-01-05')                   | {$date: '2027-01-05T00:00:00Z'}
            new Date("2027-01-05T02:00:00.5+01:00")  | {$date: '2027-01-05T01:00:00.500Z'}
            new Date(1000)                           | {$date: '1970-01-01T00:00:01Z'}
            Timestamp({ t: 5, i: 2 })                | {$timestamp: {t: 5, i: 2}}
            Timestamp(5, 2)                          | {$timestamp: {t: 5, i: 2}}
            Binary.createFromHexString('0102', 3)    | {$binary: {base64: 'AQI=', subType: '03'}}
            BSONRegExp('a(b), c', 'i')               | {$regularExpression: {pattern: 'a(b), c', options: 'i'}}
            MinKey()                                 | {$minKey: 1}
            "it's Long(1)"                           | "it's Long(1)"
            [/Long(1)'/, Long(1)]                    | [{$regularExpression: {pattern: "Long(1)'", options: ''}}, {$numberLong: '1'}]
            """)
    void readsValuesAsMongoshMeansThem(String typed, String meant) {
        assertThat(Filters.parse("--where", "{a: " + typed + "}")).isEqualTo(BsonDocument.parse("{a: " + meant + "}"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "Date('2027-01-05')",
                "new Date('2027-01-05T01:00:00')",
                "new Date(2027, 0, 5)",
                "Long(1, 2)",
                "Money(3)"
            })
    void refusesWhatItCouldOnlyGuess(String typed) {
        assertThatThrownBy(() -> Filters.parse("--where", "{a: " + typed + "}")).isInstanceOf(WrongUsage.class);
    }
}
