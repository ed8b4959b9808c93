package cutline.index;

import cutline.bson.RawDocument;
import java.util.List;
import org.bson.BsonDocument;
import org.jspecify.annotations.Nullable;

/** Emits one index's entries, and works out its multikey flags as the server would. */
interface IndexKeys {
    /**
     * @param answer the document's keys, if its {@link KeyQuestion} was asked
     * @return whether it is a witness
     */
    boolean add(byte[] bytes, int document, @Nullable List<RawDocument> answer);

    boolean isMultikey();

    BsonDocument multikeyPaths();
}
