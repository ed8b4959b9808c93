package cutline.fold;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import org.bson.BsonDocument;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DefinitionsTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            {}                                         | {validationLevel: 'strict', ofANewerServer: 1} |
            {size: 4096, max: -1}                      | {size: {$numberLong: '4096'}}                  |
            {collation: {locale: 'fr', version: '1'}}  | {collation: {locale: 'fr', version: '2'}}      |
            {timeseries: {bucketMaxSpanSeconds: 60}}   | {timeseries: {bucketMaxSpanSeconds: 60}, validator: {a: 1}} |
            {timeseries: {bucketMaxSpanSeconds: 60}}   | {timeseries: {bucketMaxSpanSeconds: 600}}      | timeseries
            {}                                         | {validator: {a: 1}}                            | validator
            {collation: {locale: 'fr'}}                | {}                                             | collation
            {}                                         | {storageEngine: {wiredTiger: {configString: 'block_compressor=zstd'}}} | storageEngine
            {}                                         | {storageEngine: {wiredTiger: {configString: 'encryption=(name=),app_metadata=(a=1)'}}} |
            {}                                         | {indexOptionDefaults: {storageEngine: {wiredTiger: {configString: 'a=1'}}}} | indexOptionDefaults
            {size: 4096}                               | {size: 4096, max: 5}                           | max
            {}                                         | {expireAfterSeconds: 5}                        | expireAfterSeconds
            """)
    void optionsDifferOnlyInMeaning(String wanted, String listed, String difference) {
        assertThat(Definitions.differentOption(BsonDocument.parse(wanted), BsonDocument.parse(listed)))
                .isEqualTo(Optional.ofNullable(difference));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            {name: 'i', key: {a: 1.0, b: 1}, sparse: 0, v: 2, collation: {locale: 'simple'}} |
            {name: 'i', key: {b: 1, a: 1}}                                                   | i
            {name: 'i', key: {a: 1, b: 1}, hidden: true}                                     | i
            {name: 'i', key: {a: 1, b: 1}, partialFilterExpression: {a: 1}}                  | i
            {name: 'i', key: {a: 1, b: 1}, safe: null, bits: 26, min: -180, background: 1}   |
            {name: 'i', key: {a: 1, b: 1}, storageEngine: {wiredTiger: {configString: 'a=1'}}} | i
            {name: 'h', key: {a: 1, b: 1}}                                                   | h
            """)
    void indexesDifferOnlyInMeaning(String listed, String difference) {
        BsonDocument wanted = BsonDocument.parse("{name: 'i', key: {a: 1, b: 1}}");

        assertThat(Definitions.differentIndex(List.of(wanted), List.of(BsonDocument.parse(listed))))
                .isEqualTo(Optional.ofNullable(difference));
    }
}
