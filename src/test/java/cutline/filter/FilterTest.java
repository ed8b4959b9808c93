package cutline.filter;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import cutline.bson.RawDocument;
import org.bson.BsonDocument;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What is refused. {@code FilterIT} has real servers judge the rest. */
class FilterTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            {$expr: true}                      | $expr
            {$or: [{a: 1}, {$where: 'true'}]}  | $where
            {a: /x/}                           | a regular expression
            {a: {$not: /x/}}                   | a regular expression
            {a: {$in: [1, /x/]}}               | a regular expression
            {a: {$gt: 1, $mod: [2, 0]}}        | $mod
            {a: {$gt: 1, b: 2}}                | b
            {a: {$all: [{$elemMatch: {}}]}}    | $elemMatch in a list of values
            {a: {$in: 1}}                      | $in without an array
            {$and: []}                         | $and without a list of filters
            {a: {$size: 1.5}}                  | $size with that value
            {a: {$type: 'text'}}               | $type text
            {'a..b': 1}                        | a path with an empty step
            """)
    void whatItDoesNotKnowIsNamed(String filter, String what) {
        assertThatThrownBy(() -> Filter.of(BsonDocument.parse(filter), "8.0.23"))
                .isInstanceOf(UnknownFilter.class)
                .hasMessage("only a MongoDB server can judge " + what);
    }

    @Test
    void withNoVersionItAnswersOnlyWhereAllServersAgree() {
        Filter isNull = Filter.ofAnyServer(BsonDocument.parse("{a: null}"));

        assertThat(isNull.matches(RawDocument.of(new BsonDocument()))).isTrue();
        assertThatThrownBy(() -> isNull.matches(RawDocument.of(BsonDocument.parse("{a: {$undefined: true}}"))))
                .isInstanceOf(UnknownFilter.class);
    }
}
