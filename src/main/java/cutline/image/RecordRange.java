package cutline.image;

import cutline.bson.RawDocument;
import java.util.List;
import java.util.Optional;
import org.bson.BsonBoolean;
import org.bson.BsonDocument;
import org.bson.BsonInt32;

/** The record ids from {@code first} through {@code last}. They hold on one member only, and only until it restarts. */
record RecordRange(long first, long last) {
    static final String RECORD_ID = "$recordId";

    /** All that the collection holds now. Whatever comes later is in the log. */
    static Optional<RecordRange> of(Scanner scanner, CollectionToCopy source) {
        return end(scanner, source, 1)
                .flatMap(first -> end(scanner, source, -1).map(last -> new RecordRange(Math.min(first, last), last)));
    }

    /** Makes a {@code find} return only each document's {@code _id} and record id. */
    static BsonDocument idsOnly(BsonDocument query) {
        return query.append("projection", new BsonDocument("_id", new BsonInt32(1)))
                .append("showRecordId", BsonBoolean.TRUE);
    }

    /** Reads one result of {@link #idsOnly}. */
    static long recordIdOf(byte[] result) {
        return RawDocument.of(result).require(RECORD_ID).longValue();
    }

    long width() {
        return last - first + 1;
    }

    private static Optional<Long> end(Scanner scanner, CollectionToCopy source, int direction) {
        List<byte[]> found = scanner.peek(source, idsOnly(RecordWalk.inStorageOrder(direction)), 1);
        return found.stream().findFirst().map(RecordRange::recordIdOf);
    }
}
