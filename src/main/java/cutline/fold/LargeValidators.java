package cutline.fold;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import cutline.base.Lossless;
import org.bson.BsonDocument;
import org.bson.BsonValue;
import org.bson.RawBsonDocument;

/** Keeps a large validator as bytes, once for the process. Decoded it is many times larger, and each job folds a catalog. */
public final class LargeValidators {
    private static final String OPTION = "validator";
    private static final int LARGE_BYTES = 1024;
    private static final Cache<HashCode, RawBsonDocument> SHARED =
            CacheBuilder.newBuilder().weakValues().build();

    private LargeValidators() {}

    /** {@code options} itself, unless they have such a validator. */
    public static BsonDocument compactIn(BsonDocument options) {
        BsonValue validator = options.get(OPTION);
        if (validator == null || !(compact(validator) instanceof RawBsonDocument raw)) {
            return options;
        }
        BsonDocument compacted = new BsonDocument();
        compacted.putAll(options);
        return compacted.append(OPTION, raw);
    }

    private static BsonValue compact(BsonValue value) {
        if (!(value instanceof BsonDocument validator) || !Lossless.isPlain(validator)) {
            return value;
        }
        byte[] bytes = Lossless.encode(validator);
        return bytes.length < LARGE_BYTES
                ? value
                : SHARED.asMap().computeIfAbsent(Hashing.sha256().hashBytes(bytes), _ -> new RawBsonDocument(bytes));
    }
}
