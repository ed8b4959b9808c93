package cutline.job;

import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.MongoCursorNotFoundException;
import com.mongodb.ServerAddress;
import org.bson.BsonDocument;
import org.junit.jupiter.api.Test;

class FaultsTest {
    @Test
    void aServersErrorIsDescribedWithoutItsWholeReply() {
        BsonDocument reply = BsonDocument.parse(
                "{ok: 0, errmsg: 'cursor id 7 not found', code: 43, codeName: 'CursorNotFound', $clusterTime: {a: {}}}");

        String described = Faults.describe(new MongoCursorNotFoundException(7, reply, new ServerAddress("east1", 1)));

        assertThat(described)
                .contains("CursorNotFound", "cursor id 7 not found")
                .endsWith("east1:1");
    }
}
