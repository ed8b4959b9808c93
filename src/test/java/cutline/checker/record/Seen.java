package cutline.checker.record;

import com.google.common.hash.Hashing;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.RawBsonDocument;
import org.bson.codecs.BsonDocumentCodec;

/** A document, reduced to the write that last touched it, its balance and a hash of its bytes. */
public record Seen(int write, int balance, long hash) {
    public static final String NUMBER = "n";
    public static final String WRITE = "write";
    public static final String BALANCE = "balance";
    public static final Seen ABSENT = new Seen(-1, 0, 0);

    public static Seen of(BsonDocument document) {
        RawBsonDocument raw = document instanceof RawBsonDocument bytes
                ? bytes
                : new RawBsonDocument(document, new BsonDocumentCodec());
        return new Seen(
                raw.getInt32(WRITE, new BsonInt32(0)).getValue(),
                raw.getInt32(BALANCE, new BsonInt32(0)).getValue(),
                Hashing.murmur3_128().hashBytes(raw.getByteBuffer().asNIO()).asLong());
    }

    @Override
    public String toString() {
        return equals(ABSENT) ? "absent" : "write %d (bytes %016x)".formatted(write, hash);
    }
}
