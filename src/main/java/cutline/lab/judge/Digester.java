package cutline.lab.judge;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import cutline.lab.judge.Contents.Witness;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.bson.BsonDocument;
import org.bson.BsonNull;
import org.bson.ByteBuf;
import org.bson.RawBsonDocument;
import org.bson.codecs.BsonDocumentCodec;

/** Sums up a collection in bounded memory. */
final class Digester {
    private static final int MOST_WITNESSES = 200_000;
    private static final int WHOLE_EVIDENCE_BYTES = 4_000_000;

    private final Hasher order = Hashing.murmur3_128().newHasher();
    private final List<Witness> witnesses = new ArrayList<>();
    private long count;
    private long bytes;
    // Sums, unlike exclusive or, notice a document that is there three times.
    private long highSum;
    private long lowSum;

    void add(RawBsonDocument document) {
        byte[] raw = bytesOf(document);
        HashCode hash = Hashing.murmur3_128().hashBytes(raw);
        ByteBuffer halves = ByteBuffer.wrap(hash.asBytes());
        highSum += halves.getLong();
        lowSum += halves.getLong();
        order.putLong(hash.asLong());
        count++;
        bytes += raw.length;
        if (count > MOST_WITNESSES) {
            witnesses.clear();
        } else {
            witnesses.add(new Witness(hash.asLong(), bytes <= WHOLE_EVIDENCE_BYTES ? raw : idOf(document)));
        }
    }

    Contents finish(SnapshotCatalog.Entry entry) {
        String digest = "%016x%016x".formatted(highSum, lowSum);
        return new Contents(
                entry.facts(),
                count,
                bytes,
                digest,
                entry.capped() ? order.hash().toString() : "",
                List.copyOf(witnesses));
    }

    private static byte[] idOf(RawBsonDocument document) {
        BsonDocument id = new BsonDocument("_id", document.get("_id", BsonNull.VALUE));
        return bytesOf(new RawBsonDocument(id, new BsonDocumentCodec()));
    }

    static byte[] bytesOf(RawBsonDocument document) {
        ByteBuf buffer = document.getByteBuffer();
        byte[] bytes = new byte[buffer.remaining()];
        buffer.get(bytes);
        return bytes;
    }
}
