package cutline.mongo;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.mongodb.MongoCommandException;
import com.mongodb.MongoCredential;
import com.mongodb.MongoSecurityException;
import com.mongodb.ServerAddress;
import cutline.bson.Fields;
import cutline.job.Faults;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.bson.BsonDocument;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ServerErrorsTest {
    @ParameterizedTest
    @ValueSource(strings = {"email_1", "_id_"})
    void aReasonNamesTheUniqueIndexAndNotTheValue(String index) {
        BsonDocument reply = BsonDocument.parse("""
                {writeErrors: [{code: 11000,
                  errmsg: 'E11000 duplicate key error collection: shop.people index: %s dup key: { key: "ann" }'}]}""".formatted(index));

        assertThatThrownBy(() -> ServerErrors.requireWritten(reply, "shop", Fields.of("insert", "people"), Set.of()))
                .hasMessageContaining(index)
                .hasMessageNotContaining("ann");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            Index build failed :: caused by :: Can't extract geo keys: { _id: 1, name: "ann" }     | geo keys
            Ambiguous field name found in array, field: '0' for array: { 0: { 0: "ann" } }         | in array
            language override unsupported: ann | unsupported
            words that no server has used yet: ann | error 2
            """)
    void norDoesItQuoteAnIdOrADocument(String message, String end) {
        BsonDocument reply = Fields.of("writeErrors", List.of(Fields.of("code", 2, "errmsg", message)));

        assertThatThrownBy(() -> ServerErrors.requireWritten(reply, "shop", Fields.of("insert", "people"), Set.of()))
                .hasMessageEndingWith(end + " (2)");
    }

    @Test
    void aCommandsErrorLosesItsValuesAndKeepsItsMeaning() {
        BsonDocument reply = BsonDocument.parse("""
                {ok: 0, code: 121, codeName: 'DocumentValidationFailure', errorLabels: ['TransientTransactionError'],
                 errmsg: 'no good: { email: "s3cret" }', keyValue: {email: 's3cret'}, errInfo: {value: 's3cret'}}""");

        MongoCommandException error = ServerErrors.withoutValues(
                new MongoCommandException(reply, new ServerAddress()), Fields.of("collMod", "people"));

        assertThat(error).hasMessageContaining("no good").hasMessageNotContaining("s3cret");
        assertThat(error.getErrorCodeName()).isEqualTo("DocumentValidationFailure");
        assertThat(error.getErrorLabels()).containsExactly("TransientTransactionError");
    }

    @Test
    void aFiltersErrorIsQuotedOnlyIfItWasTriedOnNoDocument() {
        MongoCommandException thrown = new MongoCommandException(
                Fields.of(
                        "ok",
                        0,
                        "code",
                        241,
                        "codeName",
                        "ConversionFailure",
                        "errmsg",
                        "Failed to parse number 's3cret'"),
                new ServerAddress());
        Function<List<BsonDocument>, BsonDocument> on = documents -> Fields.of(
                "aggregate", 1, "pipeline", List.of(Fields.of("$documents", Fields.of("$literal", documents))));

        assertThat(ServerErrors.withoutValues(thrown, on.apply(List.of(Fields.of("n", "s3cret")))))
                .hasMessageContaining("ConversionFailure")
                .hasMessageNotContaining("s3cret");
        assertThat(ServerErrors.withoutValues(thrown, on.apply(List.of()))).hasMessageContaining("Failed to parse");
    }

    /** The codes are those of a wrong password, a mechanism that is off, a shutdown and an election. */
    @ParameterizedTest
    @CsvSource({"18, true", "334, true", "91, false", "11600, false", "11602, false"})
    void aLoginIsRefusedOnlyIfTheServerWouldSayTheSameAgain(int code, boolean refused) {
        BsonDocument reply = Fields.of("ok", 0, "code", code, "errmsg", "no");
        MongoSecurityException thrown = new MongoSecurityException(
                MongoCredential.createCredential("ann", "admin", new char[0]),
                "Exception authenticating",
                new MongoCommandException(reply, new ServerAddress()));

        assertThat(ServerErrors.passes(thrown)).isEqualTo(!refused);
        assertThat(Faults.describe(thrown).contains("refused")).isEqualTo(refused);
    }

    @Test
    void aReadThatTheOplogsTruncationOvertookIsWorthAnotherTry() {
        BsonDocument reply = Fields.of("ok", 0, "code", ErrorCodes.CAPPED_POSITION_LOST, "errmsg", "position lost");
        MongoCommandException thrown = new MongoCommandException(reply, new ServerAddress());

        assertThat(ServerErrors.passes(ServerErrors.judge(thrown, "local", Fields.of("find", "oplog.rs"))))
                .isTrue();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            index: _id_ dup key: { _id: 1 }     | true
            dup key: { _id: 1 } found value: {} | true
            index: email_1 dup key: { email: 1 } | false
            """)
    void aDuplicateIdIsKnownInAClusteredCollectionToo(String detail, boolean ofId) {
        String message = "E11000 duplicate key error collection: shop.people " + detail;
        BsonDocument reply = Fields.of("writeErrors", List.of(Fields.of("code", 11000, "errmsg", message)));

        assertThatThrownBy(() -> ServerErrors.requireWritten(reply, "shop", Fields.of("insert", "people"), Set.of()))
                .isInstanceOfSatisfying(
                        Rejected.class,
                        rejected -> assertThat(ServerErrors.isOfId(rejected)).isEqualTo(ofId));
    }
}
