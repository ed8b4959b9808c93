package cutline.base;

import com.google.common.base.CharMatcher;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.bson.BsonArray;
import org.bson.BsonBinaryReader;
import org.bson.BsonBinaryWriter;
import org.bson.BsonDocument;
import org.bson.BsonJavaScriptWithScope;
import org.bson.BsonReader;
import org.bson.BsonType;
import org.bson.BsonValue;
import org.bson.BsonWriter;
import org.bson.ByteBufNIO;
import org.bson.RawBsonDocument;
import org.bson.codecs.BsonDocumentCodec;
import org.bson.codecs.BsonValueCodec;
import org.bson.codecs.Codec;
import org.bson.codecs.DecoderContext;
import org.bson.codecs.EncoderContext;
import org.bson.codecs.RawBsonDocumentCodec;
import org.bson.io.BasicOutputBuffer;
import org.bson.io.BsonInput;
import org.bson.io.ByteBufferBsonInput;

/**
 * Decodes BSON so that encoding it again gives the same bytes. A server holds things that the driver's own decoding
 * would mend, and they are carried like this:
 *
 * <ul>
 *   <li>A byte that is not part of valid UTF-8 becomes the lone surrogate U+DC00 plus that byte.
 *   <li>A field whose name is taken gets zeros after its name, which no real name can hold.
 *   <li>A document with any other oddity, such as a regular expression's flags out of order, stays a
 *       {@link RawBsonDocument}.
 * </ul>
 *
 * The driver cannot encode the first two, so a document goes to it through {@link #forDriver}.
 */
public final class Lossless {
    /** For the driver's API and for records. */
    public static final Codec<BsonDocument> DOCUMENTS = new Documents();

    private static final char REPEATED = '\0';
    private static final char MENDED = '\uFFFD';
    private static final int FIRST_ESCAPE = 0xDC00;
    private static final int LAST_ESCAPE = 0xDCFF;
    private static final Codec<BsonDocument> DRIVER = new BsonDocumentCodec();
    private static final Codec<BsonValue> VALUES = new BsonValueCodec();
    private static final EncoderContext ENCODING = EncoderContext.builder().build();
    private static final DecoderContext DECODING = DecoderContext.builder().build();

    private Lossless() {}

    public static String text(byte[] bytes, int offset, int length) {
        String usual = new String(bytes, offset, length, StandardCharsets.UTF_8);
        if (usual.indexOf(MENDED) < 0) {
            return usual;
        }
        CharsetDecoder decoder = StandardCharsets.UTF_8.newDecoder();
        ByteBuffer in = ByteBuffer.wrap(bytes, offset, length);
        CharBuffer out = CharBuffer.allocate(length);
        while (decoder.decode(in, out, true).isError()) {
            out.put((char) (FIRST_ESCAPE + Byte.toUnsignedInt(in.get())));
        }
        return out.flip().toString();
    }

    public static byte[] bytes(String text) {
        if (isUtf8(text)) {
            return text.getBytes(StandardCharsets.UTF_8);
        }
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        text.codePoints()
                .forEach(point -> out.writeBytes(
                        isEscape(point)
                                ? new byte[] {(byte) point}
                                : Character.toString(point).getBytes(StandardCharsets.UTF_8)));
        return out.toByteArray();
    }

    /** Whether the bytes that {@code text} stands for are valid UTF-8. */
    public static boolean isUtf8(String text) {
        for (int i = 0; i < text.length(); i++) {
            if (isEscape(text.charAt(i)) && (i == 0 || !Character.isHighSurrogate(text.charAt(i - 1)))) {
                return false;
            }
        }
        return true;
    }

    /** The name that a key of a decoded document has in BSON. */
    public static String fieldName(String key) {
        return CharMatcher.is(REPEATED).trimTrailingFrom(key);
    }

    public static BsonDocument decode(byte[] bytes, int offset, int length) {
        return readDocument(reader(bytes, offset, length), bytes, offset);
    }

    public static byte[] encode(BsonDocument document) {
        return encode(document, DRIVER);
    }

    /** {@code document} itself if the driver would encode it rightly, and otherwise its bytes. */
    public static BsonDocument forDriver(BsonDocument document) {
        return isPlain(document) ? document : new RawBsonDocument(encode(document));
    }

    /** Whether the driver can be left to encode {@code value}, and would decode the same again. */
    public static boolean isPlain(BsonValue value) {
        return switch (value) {
            case RawBsonDocument _ -> true;
            case BsonDocument document ->
                document.entrySet().stream()
                        .allMatch(field -> field.getKey().indexOf(REPEATED) < 0
                                && isUtf8(field.getKey())
                                && isPlain(field.getValue()));
            case BsonArray array -> array.stream().allMatch(Lossless::isPlain);
            case BsonJavaScriptWithScope code -> isUtf8(code.getCode()) && isPlain(code.getScope());
            default -> isUtf8(textIn(value));
        };
    }

    static <T> byte[] encode(T value, Codec<T> codec) {
        Output out = new Output();
        codec.encode(new BsonBinaryWriter(out), value, ENCODING);
        return out.toByteArray();
    }

    static BsonBinaryReader reader(byte[] bytes, int offset, int length) {
        return new BsonBinaryReader(new Input(bytes, offset, length));
    }

    private static String textIn(BsonValue value) {
        return switch (value.getBsonType()) {
            case STRING -> value.asString().getValue();
            case SYMBOL -> value.asSymbol().getSymbol();
            case JAVASCRIPT -> value.asJavaScript().getCode();
            case REGULAR_EXPRESSION -> value.asRegularExpression().getPattern();
            case DB_POINTER -> value.asDBPointer().getNamespace();
            default -> "";
        };
    }

    private static boolean isEscape(int codePoint) {
        return codePoint >= FIRST_ESCAPE && codePoint <= LAST_ESCAPE;
    }

    private static BsonDocument readDocument(BsonBinaryReader reader, byte[] bytes, int offset) {
        BsonInput input = reader.getBsonInput();
        int start = offset + input.getPosition();
        BsonDocument document = new BsonDocument();
        boolean doubtful = false;
        reader.readStartDocument();
        while (reader.readBsonType() != BsonType.END_OF_DOCUMENT) {
            String key = reader.readName();
            while (document.containsKey(key)) {
                key += REPEATED;
            }
            BsonValue value = readValue(reader, bytes, offset);
            doubtful |= value.isArray() || value.isRegularExpression();
            document.put(key, value);
        }
        reader.readEndDocument();
        if (!doubtful) {
            return document;
        }
        byte[] original = Arrays.copyOfRange(bytes, start, offset + input.getPosition());
        return Arrays.equals(original, encode(document)) ? document : new RawBsonDocument(original);
    }

    private static BsonValue readValue(BsonBinaryReader reader, byte[] bytes, int offset) {
        if (reader.getCurrentBsonType() == BsonType.DOCUMENT) {
            return readDocument(reader, bytes, offset);
        }
        if (reader.getCurrentBsonType() == BsonType.JAVASCRIPT_WITH_SCOPE) {
            return new BsonJavaScriptWithScope(reader.readJavaScriptWithScope(), readDocument(reader, bytes, offset));
        }
        if (reader.getCurrentBsonType() != BsonType.ARRAY) {
            return VALUES.decode(reader, DECODING);
        }
        BsonArray array = new BsonArray();
        reader.readStartArray();
        while (reader.readBsonType() != BsonType.END_OF_DOCUMENT) {
            array.add(readValue(reader, bytes, offset));
        }
        reader.readEndArray();
        return array;
    }

    private static final class Input extends ByteBufferBsonInput {
        private final byte[] bytes;
        private final int offset;

        Input(byte[] bytes, int offset, int length) {
            super(new ByteBufNIO(ByteBuffer.wrap(bytes, offset, length).slice()));
            this.bytes = bytes;
            this.offset = offset;
        }

        @Override
        public String readString() {
            int start = getPosition() + Integer.BYTES;
            return exact(super.readString(), start);
        }

        @Override
        public String readCString() {
            int start = getPosition();
            return exact(super.readCString(), start);
        }

        private String exact(String read, int start) {
            return read.indexOf(MENDED) < 0 ? read : text(bytes, offset + start, getPosition() - 1 - start);
        }
    }

    private static final class Output extends BasicOutputBuffer {
        @Override
        public void writeString(String text) {
            byte[] bytes = bytes(text);
            writeInt32(bytes.length + 1);
            writeBytes(bytes);
            writeByte(0);
        }

        @Override
        public void writeCString(String key) {
            String name = fieldName(key);
            if (isUtf8(name)) {
                super.writeCString(name);
            } else {
                writeBytes(bytes(name));
                writeByte(0);
            }
        }
    }

    private static final class Documents implements Codec<BsonDocument> {
        private static final Codec<RawBsonDocument> RAW = new RawBsonDocumentCodec();

        @Override
        public void encode(BsonWriter writer, BsonDocument document, EncoderContext context) {
            DRIVER.encode(writer, document, context);
        }

        @Override
        public BsonDocument decode(BsonReader reader, DecoderContext context) {
            if (!(reader instanceof BsonBinaryReader)) {
                return DRIVER.decode(reader, context);
            }
            ByteBuffer raw = RAW.decode(reader, context).getByteBuffer().asNIO();
            return Lossless.decode(raw.array(), raw.arrayOffset() + raw.position(), raw.remaining());
        }

        @Override
        public Class<BsonDocument> getEncoderClass() {
            return BsonDocument.class;
        }
    }
}
