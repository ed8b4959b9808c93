package cutline.mongo;

import org.bson.BsonBinaryReader;
import org.bson.BsonReader;
import org.bson.RawBsonDocument;
import org.bson.codecs.DecoderContext;
import org.bson.codecs.RawBsonDocumentCodec;
import org.bson.codecs.configuration.CodecRegistries;
import org.bson.codecs.configuration.CodecRegistry;
import org.bson.io.BsonInput;
import org.bson.io.BsonInputMark;

/** Receives one reply after another in the same array, so that a long scan makes no garbage. Each overwrites the last. */
public final class ReplyBuffer {
    private static final int MOST_KEPT_BYTES = 2 << 20;

    private final CodecRegistry codecs = CodecRegistries.fromCodecs(new Receiver());
    private byte[] kept = {};

    CodecRegistry codecs() {
        return codecs;
    }

    private byte[] roomFor(int length) {
        if (length > MOST_KEPT_BYTES) {
            return new byte[length];
        }
        if (length > kept.length) {
            kept = new byte[length + length / 4];
        }
        return kept;
    }

    private final class Receiver extends RawBsonDocumentCodec {
        @Override
        public RawBsonDocument decode(BsonReader reader, DecoderContext context) {
            BsonInput input = ((BsonBinaryReader) reader).getBsonInput();
            BsonInputMark start = input.getMark(Integer.BYTES);
            int length = input.readInt32();
            start.reset();
            byte[] bytes = roomFor(length);
            input.readBytes(bytes, 0, length);
            return new RawBsonDocument(bytes, 0, length);
        }
    }
}
