package cutline.base;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.bson.BsonBinaryReader;
import org.bson.BsonBinaryWriter;
import org.bson.BsonDocument;
import org.bson.BsonDocumentReader;
import org.bson.BsonDocumentWriter;
import org.bson.BsonReader;
import org.bson.BsonWriter;
import org.bson.UuidRepresentation;
import org.bson.codecs.BsonValueCodecProvider;
import org.bson.codecs.Codec;
import org.bson.codecs.CollectionCodecProvider;
import org.bson.codecs.DecoderContext;
import org.bson.codecs.EncoderContext;
import org.bson.codecs.EnumCodecProvider;
import org.bson.codecs.MapCodecProvider;
import org.bson.codecs.UuidCodec;
import org.bson.codecs.ValueCodecProvider;
import org.bson.codecs.configuration.CodecRegistries;
import org.bson.codecs.configuration.CodecRegistry;
import org.bson.codecs.jsr310.Jsr310CodecProvider;
import org.bson.codecs.record.RecordCodecProvider;
import org.bson.io.BasicOutputBuffer;

/**
 * Turns public Java records into BSON and back, for control rows and stored objects alike. A null component is left
 * out, and a field that the record lacks is ignored.
 */
public final class Records {
    private static final CodecRegistry CODECS = CodecRegistries.fromRegistries(
            CodecRegistries.fromCodecs(
                    new UuidCodec(UuidRepresentation.STANDARD),
                    new ScalarCodec<>(
                            ClusterTime.class,
                            (writer, time) -> writer.writeTimestamp(time.bson()),
                            reader -> ClusterTime.of(reader.readTimestamp())),
                    new ScalarCodec<>(
                            Duration.class,
                            (writer, duration) -> writer.writeInt64(duration.toMillis()),
                            reader -> Duration.ofMillis(reader.readInt64()))),
            CodecRegistries.fromProviders(
                    new ValueCodecProvider(),
                    new BsonValueCodecProvider(),
                    new Jsr310CodecProvider(),
                    new EnumCodecProvider(),
                    new MapCodecProvider(),
                    new CollectionCodecProvider(),
                    new RecordCodecProvider()));

    private Records() {}

    public static BsonDocument toDocument(Record value) {
        BsonDocument document = new BsonDocument();
        write(new BsonDocumentWriter(document), value);
        return document;
    }

    public static <T extends Record> T fromDocument(BsonDocument document, Class<T> type) {
        return read(new BsonDocumentReader(document), type);
    }

    public static byte[] toBytes(Record value) {
        BasicOutputBuffer buffer = new BasicOutputBuffer();
        write(new BsonBinaryWriter(buffer), value);
        return buffer.toByteArray();
    }

    public static <T extends Record> T fromBytes(byte[] bytes, Class<T> type) {
        return read(new BsonBinaryReader(ByteBuffer.wrap(bytes)), type);
    }

    @SuppressWarnings("unchecked") // The codec is looked up by the value's own class.
    private static <T> void write(BsonWriter writer, T value) {
        CODECS.get((Class<T>) value.getClass())
                .encode(writer, value, EncoderContext.builder().build());
    }

    private static <T> T read(BsonReader reader, Class<T> type) {
        return CODECS.get(type).decode(reader, DecoderContext.builder().build());
    }

    private record ScalarCodec<T>(Class<T> type, BiConsumer<BsonWriter, T> write, Function<BsonReader, T> read)
            implements Codec<T> {
        @Override
        public void encode(BsonWriter writer, T value, EncoderContext context) {
            write.accept(writer, value);
        }

        @Override
        public T decode(BsonReader reader, DecoderContext context) {
            return read.apply(reader);
        }

        @Override
        public Class<T> getEncoderClass() {
            return type;
        }
    }
}
