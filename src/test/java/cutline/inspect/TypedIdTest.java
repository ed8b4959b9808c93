package cutline.inspect;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import org.bson.BsonArray;
import org.bson.BsonInt32;
import org.bson.BsonString;
import org.bson.BsonValue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TypedIdTest {
    @Test
    void aUuidIsShownInItsUsualSpellingAndCanBeTypedBack() {
        String uuid = "0f8fad5b-d9cb-469f-a165-70867728950e";
        BsonValue id = TypedId.parse(uuid).readings().getFirst();

        assertThat(TypedId.show(id)).contains(uuid);
        assertThat(TypedId.parse(TypedId.show(id)).readings()).containsExactly(id);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '~', textBlock = """
            65A1F0C2E4B0A1B2C3D4E5F6                 | [{$oid: '65a1f0c2e4b0a1b2c3d4e5f6'}, '65A1F0C2E4B0A1B2C3D4E5F6']
            123456789012345678901234                 | [{$oid: '123456789012345678901234'}, '123456789012345678901234']
            ObjectId('65a1f0c2e4b0a1b2c3d4e5f6')     | [{$oid: '65a1f0c2e4b0a1b2c3d4e5f6'}]
            {"$oid": "65a1f0c2e4b0a1b2c3d4e5f6"}     | [{$oid: '65a1f0c2e4b0a1b2c3d4e5f6'}]
            00000000-0000-4000-8000-00000000000a     | [{$uuid: '00000000-0000-4000-8000-00000000000a'}, '00000000-0000-4000-8000-00000000000a']
            ~ 42 ~                                   | [42]
            -9007199254740993                        | [{$numberLong: '-9007199254740993'}]
            NumberLong("7")                          | [{$numberLong: '7'}]
            Long('9007199254740993')                 | [{$numberLong: '9007199254740993'}]
            Decimal128('9.99')                       | [{$numberDecimal: '9.99'}]
            new Date("1990-05-01T00:00:00Z")         | [{$date: '1990-05-01T00:00:00Z'}]
            Binary.createFromBase64('AQI=', 128)     | [{$binary: {base64: 'AQI=', subType: '80'}}]
            "Long('7')"                              | ["Long('7')"]
            report(1)                                | ['report(1)']
            1.5                                      | [1.5]
            "42"                                     | ['42']
            007                                      | ['007']
            TM-2027-0001                             | ['TM-2027-0001']
            north depot                              | ['north depot']
            null                                     | [null]
            {city: 'Leith', n: 2}                    | [{city: 'Leith', n: 2}]
            """)
    void readsWhatPeopleType(String typed, String readings) {
        assertThat(TypedId.parse(typed).readings())
                .isEqualTo(BsonArray.parse(readings).getValues());
    }

    @Test
    void jsonHasOneReadingButSuggestsOthers() {
        assertThat(TypedId.parse("42").nearMisses()).containsExactly(new BsonString("42"));
        assertThat(TypedId.parse("{_id: 42}").nearMisses()).containsExactly(new BsonInt32(42));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "{a: ",
                "{a: 1}}",
                "\"a\", b: 1",
                "ObjectId('12')",
                "{\"$oid\": \"zz\"}",
                "\"open",
                "Lnog('7')",
                "Long(1, 2)",
                "Date('2027-01-05')"
            })
    void brokenJsonIsRefusedRatherThanTakenForAString(String typed) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> TypedId.parse(typed))
                .withMessageContaining("write");
    }
}
