package cutline.mongo;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import com.mongodb.client.MongoClient;
import cutline.kit.ExpectedFailure;
import cutline.kit.OddBson;
import org.bson.BsonDocument;
import org.junit.jupiter.api.Test;

class FilterJudgeTest {
    private static final String ASKED = "the server was asked";

    @Test
    void aDocumentWithAMetadataNameOrARepeatedNameGoesToTheServer() {
        assertGoesToTheServer("{_id: 1, '$pt': 1, e: 'a'}");
        assertGoesToTheServer("{_id: 1, e: 'a', '^': 'b'}");
    }

    @Test
    @ExpectedFailure("A filter that needs a server is refused at a document with both $pt and a repeated name")
    void soDoesOneWithBoth() {
        assertGoesToTheServer("{_id: 1, '$pt': 1, e: 'a', '^': 'b'}");
    }

    private static void assertGoesToTheServer(String document) {
        MongoClient client = Reflection.newProxy(MongoClient.class, (_, _, _) -> {
            throw new UnsupportedOperationException(ASKED);
        });
        FilterJudge judge = FilterJudge.unchecked(
                BsonDocument.parse("{e: 'A'}"),
                BsonDocument.parse("{collation: {locale: 'en', strength: 1}}"),
                new Server(new RenewedClient(() -> null, (_, _) -> client), new Gossip()));

        assertThatThrownBy(() -> judge.matches(OddBson.bytes(document))).hasMessage(ASKED);
    }
}
