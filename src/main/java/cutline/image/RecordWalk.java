package cutline.image;

import cutline.bson.RawDocument;
import java.util.List;
import org.bson.BsonBoolean;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonInt64;

/** Walks a range of record ids. The server takes no end for it, so where there are gaps it reads a little too far. */
final class RecordWalk implements Walk {
    private final long last;
    private long passed;

    RecordWalk(RecordRange range) {
        this.passed = range.first() - 1;
        this.last = range.last();
    }

    static BsonDocument inStorageOrder(int direction) {
        return new BsonDocument("hint", new BsonDocument("$natural", new BsonInt32(direction)));
    }

    @Override
    public BsonDocument query() {
        // With readOnce, the pages that this brings in do not push the application's out of the cache.
        BsonDocument query = inStorageOrder(1)
                .append("$_requestResumeToken", BsonBoolean.TRUE)
                .append("readOnce", BsonBoolean.TRUE);
        // This starts after the record, whether or not it still exists.
        return passed <= 0
                ? query
                : query.append("$_startAt", new BsonDocument(RecordRange.RECORD_ID, new BsonInt64(passed)));
    }

    @Override
    public long worthReading() {
        return last - passed;
    }

    @Override
    public List<RawDocument> advance(List<RawDocument> batch, BsonDocument reply, boolean cursorHasMore) {
        if (!cursorHasMore) {
            passed = last;
        } else if (!batch.isEmpty()) {
            passed = reply.getDocument("postBatchResumeToken")
                    .getInt64(RecordRange.RECORD_ID)
                    .getValue();
        }
        return batch;
    }

    @Override
    public boolean isDone() {
        return passed >= last;
    }
}
