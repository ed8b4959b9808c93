package cutline.lab.judge;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Deque;
import org.bson.BsonBinaryReader;
import org.bson.BsonBinaryWriter;
import org.bson.BsonDocument;
import org.bson.BsonDocumentWriter;
import org.bson.ByteBufNIO;
import org.bson.RawBsonDocument;
import org.bson.codecs.BsonDocumentCodec;
import org.bson.codecs.EncoderContext;
import org.bson.io.BasicOutputBuffer;
import org.bson.io.ByteBufferBsonInput;

/**
 * Reads definitions without the driver's mending, which would hide the very losses that are looked for. In text that is
 * not valid UTF-8, each high byte becomes a character of private use. Every field gets a name of its own.
 */
final class Verbatim {
    private static final int PRIVATE_USE = 0xF700;

    private Verbatim() {}

    static BsonDocument read(RawBsonDocument raw) {
        byte[] bytes = Digester.bytesOf(raw);
        ByteBufferBsonInput input = new ByteBufferBsonInput(new ByteBufNIO(ByteBuffer.wrap(bytes))) {
            @Override
            public String readString() {
                int start = getPosition() + Integer.BYTES;
                return shown(super.readString(), bytes, start, getPosition() - 1);
            }

            @Override
            public String readCString() {
                int start = getPosition();
                return shown(super.readCString(), bytes, start, getPosition() - 1);
            }
        };
        BsonDocument document = new BsonDocument();
        new Repeats(document).pipe(new BsonBinaryReader(input));
        return document;
    }

    /** A command whose strings may have come from {@link #read}. */
    static RawBsonDocument write(BsonDocument command) {
        BasicOutputBuffer out = new BasicOutputBuffer() {
            @Override
            public void writeString(String text) {
                if (text.chars().noneMatch(each -> each >> Byte.SIZE == PRIVATE_USE >> Byte.SIZE)) {
                    super.writeString(text);
                    return;
                }
                writeInt32(text.length() + 1);
                text.chars().forEach(this::writeByte);
                writeByte(0);
            }
        };
        new BsonDocumentCodec()
                .encode(
                        new BsonBinaryWriter(out),
                        command,
                        EncoderContext.builder().build());
        return new RawBsonDocument(out.toByteArray());
    }

    private static String shown(String decoded, byte[] bytes, int start, int end) {
        if (ByteBuffer.wrap(bytes, start, end - start).equals(StandardCharsets.UTF_8.encode(decoded))) {
            return decoded;
        }
        StringBuilder text = new StringBuilder();
        for (int i = start; i < end; i++) {
            text.append((char) (bytes[i] < 0 ? PRIVATE_USE + Byte.toUnsignedInt(bytes[i]) : bytes[i]));
        }
        return text.toString();
    }

    private static final class Repeats extends BsonDocumentWriter {
        private final Deque<Multiset<String>> names = new ArrayDeque<>();

        Repeats(BsonDocument document) {
            super(document);
        }

        @Override
        public void writeStartDocument() {
            names.push(HashMultiset.create());
            super.writeStartDocument();
        }

        @Override
        public void writeEndDocument() {
            super.writeEndDocument();
            names.pop();
        }

        @Override
        public void writeName(String name) {
            super.writeName(name + " again".repeat(names.getFirst().add(name, 1)));
        }
    }
}
