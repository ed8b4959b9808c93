package cutline.chain;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import cutline.base.Damaged;
import cutline.base.Failure;
import cutline.base.Records;
import cutline.run.LongKeys;
import cutline.store.ObjectStore;
import java.lang.reflect.Type;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Optional;
import java.util.zip.CRC32C;
import org.bson.BSONException;
import org.bson.RawBsonDocument;
import org.bson.codecs.Codec;
import org.bson.codecs.RawBsonDocumentCodec;
import org.bson.codecs.configuration.CodecConfigurationException;

/** How a record is kept in the store: magic, format version, length, zstd-compressed BSON, checksum. */
public final class StoredForm<T> {
    private static final int MAGIC = 0x43544C44; // "CTLD"
    private static final int FORMAT_VERSION = 1;
    private static final int HEADER_BYTES = 3 * Integer.BYTES;
    private static final int CHECKSUM_BYTES = Integer.BYTES;
    public static final int MAX_BSON_BYTES = 64 << 20;
    private static final int ZSTD_LEVEL = 1;

    private final Codec<T> codec;

    private StoredForm(Codec<T> codec) {
        this.codec = codec;
    }

    public static <T extends Record> StoredForm<T> of(Class<T> type) {
        return new StoredForm<>(Records.codec(type));
    }

    /** For a reader that wants little of a large record. */
    public static StoredForm<RawBsonDocument> raw() {
        return new StoredForm<>(new RawBsonDocumentCodec());
    }

    static <T> StoredForm<T> ofGeneric(Class<?> type, Type... arguments) {
        return new StoredForm<>(Records.codec(type, arguments));
    }

    public byte[] encode(T value) {
        byte[] bson = Records.toBytes(value, codec);
        if (bson.length > MAX_BSON_BYTES) {
            throw new Failure("cannot store a document of " + bson.length + " bytes, as no reader would take it");
        }
        return pack(bson);
    }

    /** Empty if it would take more than {@code limit} bytes. */
    public Optional<byte[]> encodeWithin(int limit, T value) {
        return Optional.of(Records.toBytes(value, codec))
                .filter(bson -> bson.length <= MAX_BSON_BYTES)
                .map(StoredForm::pack)
                .filter(object -> object.length <= limit);
    }

    private static byte[] pack(byte[] bson) {
        byte[] compressed = Zstd.compress(bson, ZSTD_LEVEL);
        ByteBuffer object = ByteBuffer.allocate(HEADER_BYTES + compressed.length + CHECKSUM_BYTES)
                .putInt(MAGIC)
                .putInt(FORMAT_VERSION)
                .putInt(bson.length)
                .put(compressed);
        return object.putInt(checksum(object.array())).array();
    }

    public T decode(String key, byte[] object) {
        ByteBuffer fields = ByteBuffer.wrap(object);
        if (object.length < HEADER_BYTES + CHECKSUM_BYTES || fields.getInt() != MAGIC) {
            throw new Damaged(key, "it is not a Cutline document");
        }
        int version = fields.getInt();
        int length = fields.getInt();
        int end = object.length - CHECKSUM_BYTES;
        boolean intact = fields.getInt(end) == checksum(object);
        if (version != FORMAT_VERSION) {
            String problem = "its format version " + version + " is unknown to this release";
            throw intact ? Damaged.notUnderstood(key, problem, null) : new Damaged(key, problem);
        }
        if (!intact || length < 0 || length > MAX_BSON_BYTES) {
            throw new Damaged(key, "its checksum or length is wrong");
        }
        try {
            return LongKeys.oneAtATime(
                    length,
                    () -> Records.fromBytes(
                            Zstd.decompress(Arrays.copyOfRange(object, HEADER_BYTES, end), length), codec));
        } catch (ZstdException | BSONException | CodecConfigurationException | IllegalArgumentException e) {
            throw Damaged.notUnderstood(key, "its content cannot be parsed", e);
        }
    }

    public Optional<T> get(ObjectStore store, String key) {
        return store.reread(() -> store.get(key).map(object -> decode(key, object)));
    }

    public T require(ObjectStore store, String key) {
        return store.reread(() -> decode(key, store.require(key)));
    }

    private static int checksum(byte[] object) {
        CRC32C crc = new CRC32C();
        crc.update(object, 0, object.length - CHECKSUM_BYTES);
        return (int) crc.getValue();
    }
}
