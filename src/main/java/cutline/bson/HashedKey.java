package cutline.bson;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.security.DigestException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import org.bson.types.Decimal128;

/** The 64-bit value that a hashed index or shard key stores for a field. One thread may reuse an instance. */
public final class HashedKey {
    private static final int SEED = 0;
    private static final int END_RANK = 0;
    private static final int USUAL_INPUT_BYTES = 32;
    private static final BigDecimal LOWEST = BigDecimal.valueOf(Long.MIN_VALUE);
    private static final BigDecimal HIGHEST = BigDecimal.valueOf(Long.MAX_VALUE);

    private final BsonOutput input = new BsonOutput(USUAL_INPUT_BYTES);
    private final MessageDigest md5;
    private final byte[] digest;

    public HashedKey() {
        try {
            md5 = MessageDigest.getInstance("MD5");
        } catch (NoSuchAlgorithmException impossible) {
            throw new IllegalStateException(impossible);
        }
        digest = new byte[md5.getDigestLength()];
    }

    static long of(Field field) {
        return new HashedKey().hash(field);
    }

    public long hash(Field field) {
        input.clear();
        input.putLittleEndian(SEED, Integer.BYTES);
        input.putLittleEndian(field.rank(), Integer.BYTES);
        writeValue(field, input);
        md5.update(input.array(), 0, input.size());
        try {
            md5.digest(digest, 0, digest.length);
        } catch (DigestException impossible) {
            throw new IllegalStateException(impossible);
        }
        return RawDocument.int64(digest, 0);
    }

    private static void writeValue(Field field, BsonOutput input) {
        switch (field.type()) {
            case INT32, INT64 -> input.putLittleEndian(field.longValue(), Long.BYTES);
            case DOUBLE -> input.putLittleEndian(asLong(field.doubleValue()), Long.BYTES);
            case DECIMAL128 -> input.putLittleEndian(asLong(field.decimal()), Long.BYTES);
            case DOCUMENT, ARRAY -> writeFields(field.document(), input);
            case JAVASCRIPT_WITH_SCOPE -> {
                input.put(field.bytes(), field.valueStart() + 2 * Integer.BYTES, field.scopeStart());
                writeFields(new RawDocument(field.bytes(), field.scopeStart()), input);
            }
            default -> input.put(field.bytes(), field.valueStart(), field.end());
        }
    }

    private static void writeFields(RawDocument document, BsonOutput input) {
        for (Field field : document) {
            input.putLittleEndian(field.rank(), Integer.BYTES);
            input.put(field.bytes(), field.start() + 1, field.valueStart());
            writeValue(field, input);
        }
        input.putLittleEndian(END_RANK, Integer.BYTES);
    }

    /** Exactly 2^63 overflowed in early servers, and later ones keep that result. */
    private static long asLong(double value) {
        return value == 0x1p63 ? Long.MIN_VALUE : (long) value;
    }

    private static long asLong(Decimal128 value) {
        if (!value.isFinite()) {
            return (long) value.doubleValue();
        }
        return NumberKey.exact(value)
                .max(LOWEST)
                .min(HIGHEST)
                .setScale(0, RoundingMode.HALF_EVEN)
                .longValueExact();
    }
}
