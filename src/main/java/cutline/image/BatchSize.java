package cutline.image;

import org.bson.BsonDocument;
import org.bson.BsonInt32;

/**
 * How many documents make a batch of about the wanted bytes, going by the last batch. Where that misleads, the server
 * still ends a reply at 16 MB.
 */
final class BatchSize {
    private static final int FIRST_DOCUMENTS = 1024;
    private static final int MOST_DOCUMENTS = 16_384;

    private final long wantedBytes;
    private int documents;

    BatchSize(long wantedBytes, long likelyDocumentBytes) {
        this.wantedBytes = wantedBytes;
        this.documents = Math.clamp(wantedBytes / likelyDocumentBytes, 1, FIRST_DOCUMENTS);
    }

    /** For a {@code find} or a {@code getMore}. */
    BsonDocument option(Walk walk) {
        return new BsonDocument("batchSize", new BsonInt32(Math.clamp(walk.worthReading(), 1, documents)));
    }

    void learn(int documentsRead, long bytesRead) {
        if (documentsRead > 0) {
            documents = Math.clamp(wantedBytes * documentsRead / bytesRead, 1, MOST_DOCUMENTS);
        }
    }
}
