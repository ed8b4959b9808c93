package cutline.image;

import cutline.bson.RawDocument;
import java.util.List;
import org.bson.BsonDocument;

/** A way through part of a collection, which a new cursor can pick up after any batch. */
interface Walk {
    /** The fields of a {@code find} that starts where the last batch ended. Each call stands for a new cursor. */
    BsonDocument query();

    /** The most documents that it is worth asking for next. */
    default long worthReading() {
        return Long.MAX_VALUE;
    }

    /** Moves past a batch, and returns those of its documents that are new. */
    List<RawDocument> advance(List<RawDocument> batch, BsonDocument reply, boolean cursorHasMore);

    boolean isDone();

    /** False if it asks only for ids, which no update changes. */
    default boolean readsValues() {
        return true;
    }
}
