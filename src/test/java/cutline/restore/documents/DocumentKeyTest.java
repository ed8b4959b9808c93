package cutline.restore.documents;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import cutline.base.Lossless;
import cutline.bson.Fields;
import java.lang.management.ManagementFactory;
import java.util.Collections;
import java.util.List;
import org.bson.BsonDocument;
import org.bson.RawBsonDocument;
import org.junit.jupiter.api.Test;

class DocumentKeyTest {
    @Test
    void theKeyOfAWideDocumentIsReadWithoutDecodingTheRest() {
        byte[] track = Lossless.encode(Fields.of(
                "_id",
                1,
                "points",
                Collections.nCopies(300_000, Fields.of("x", 1)),
                "owner",
                Fields.of("name", "\udcff")));
        ThreadMXBean thread = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long before = thread.getCurrentThreadAllocatedBytes();

        DocumentKey key = DocumentKey.of(new RawBsonDocument(track), List.of("owner.name", "absent"));

        assertThat(thread.getCurrentThreadAllocatedBytes() - before).isLessThan(track.length);
        assertThat(key.fields()).isEqualTo(BsonDocument.parse("{_id: 1, 'owner.name': '\\udcff', absent: null}"));
        assertThat(key.matches(new RawBsonDocument(track))).isTrue();
    }
}
