package cutline.mongo;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import cutline.bson.Fields;
import java.util.Set;
import org.bson.BsonDocument;
import org.junit.jupiter.api.Test;

class ServerErrorsTest {
    @Test
    void aReasonNamesTheUniqueIndexAndNotTheValue() {
        BsonDocument reply = BsonDocument.parse("""
                {writeErrors: [{code: 11000,
                  errmsg: 'E11000 duplicate key error collection: shop.people index: email_1 dup key: { email: "ann" }'}]}""");

        assertThatThrownBy(() -> ServerErrors.requireWritten(reply, "shop", Fields.of("insert", "people"), Set.of()))
                .hasMessageContaining("email_1")
                .hasMessageNotContaining("ann");
    }
}
