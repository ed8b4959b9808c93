package cutline.base;

import java.lang.reflect.Type;
import java.time.Duration;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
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

/**
 * Turns public Java records into BSON and back, for control rows and stored objects alike. A null component is left
 * out, and a field that the record lacks is ignored. So a component that a later release adds must be nullable, and then
 * old and new agents read each other.
 */
public final class Records {
    private static final CodecRegistry CODECS = CodecRegistries.fromRegistries(
            CodecRegistries.fromCodecs(
                    Lossless.DOCUMENTS,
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

    private static final EncoderContext ENCODING = EncoderContext.builder().build();
    private static final DecoderContext DECODING = DecoderContext.builder().build();

    private Records() {}

    public static BsonDocument toDocument(Record value) {
        BsonDocument document = new BsonDocument();
        Records.<Record>codec(value.getClass()).encode(new BsonDocumentWriter(document), value, ENCODING);
        return document;
    }

    public static <T extends Record> T fromDocument(BsonDocument document, Class<T> type) {
        return CODECS.get(type).decode(new BsonDocumentReader(document), DECODING);
    }

    public static byte[] toBytes(Record value) {
        return toBytes(value, codec(value.getClass()));
    }

    public static <T> byte[] toBytes(T value, Codec<T> codec) {
        return Lossless.encode(value, codec);
    }

    public static <T extends Record> T fromBytes(byte[] bytes, Class<T> type) {
        return fromBytes(bytes, CODECS.get(type));
    }

    public static <T> T fromBytes(byte[] bytes, Codec<T> codec) {
        return codec.decode(Lossless.reader(bytes, 0, bytes.length), DECODING);
    }

    /** The codec of a record, given its type arguments if it is generic. */
    @SuppressWarnings("unchecked") // A Class cannot carry type arguments.
    public static <T> Codec<T> codec(Class<?> type, Type... arguments) {
        return (Codec<T>) (arguments.length == 0 ? CODECS.get(type) : CODECS.get(type, List.of(arguments)));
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
