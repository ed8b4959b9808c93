package cutline.index;

import cutline.bson.RawDocument;
import java.util.List;
import org.bson.BsonDocument;

/** Emits one index's entries, and works out its multikey flags as the server would. */
interface IndexKeys {
    /** Asks a server what it needs to know about the documents that are added next, in this order. */
    default void prepare(List<RawDocument> documents) {}

    /** Returns whether the document is a witness. */
    boolean add(byte[] bytes, int document);

    boolean isMultikey();

    BsonDocument multikeyPaths();
}
