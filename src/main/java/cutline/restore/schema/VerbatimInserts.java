package cutline.restore.schema;

import com.google.common.collect.Lists;
import cutline.bson.Fields;
import cutline.bson.Ids;
import cutline.mongo.Endpoint;
import cutline.past.Name;
import cutline.restore.fence.CommandFence;
import cutline.restore.fence.FencedEdit;
import java.util.List;
import org.bson.RawBsonDocument;

/**
 * Stores documents whose {@code _id} is not their first field. An insert would move it there. Only {@code applyOps} does
 * not, which is how they came about.
 */
public record VerbatimInserts(CommandFence fence, Endpoint group) {
    private static final int BYTES_IN_COMMAND = 8 << 20;

    public static boolean isNeededFor(byte[] document) {
        return !Ids.isFirst(document);
    }

    /** In order. It can be repeated, and returns once a majority holds them. */
    public void insert(Name collection, List<byte[]> documents) {
        int largest =
                documents.stream().mapToInt(document -> document.length).max().orElse(1);
        for (List<byte[]> some : Lists.partition(documents, Math.max(1, BYTES_IN_COMMAND / largest))) {
            fence.write(
                    group,
                    Lists.transform(some, document -> FencedEdit.insert(collection, new RawBsonDocument(document))),
                    Fields.of("bypassDocumentValidation", true));
        }
    }
}
