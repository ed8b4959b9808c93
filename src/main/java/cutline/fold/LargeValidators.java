package cutline.fold;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import cutline.base.Budget;
import cutline.base.Failure;
import cutline.base.Lossless;
import cutline.base.Units;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.bson.BsonDocument;
import org.bson.BsonValue;
import org.bson.RawBsonDocument;

/** Keeps a large validator as bytes, once for the process. Decoded it is many times larger, and each job folds a catalog. */
public final class LargeValidators {
    private static final String OPTION = "validator";
    private static final int LARGE_BYTES = 1024;
    private static final Cache<HashCode, RawBsonDocument> SHARED =
            CacheBuilder.newBuilder().weakValues().build();

    private static final int PARTS_OF_MEMORY = 6;

    /** No less than what {@link #SHARED} holds. */
    private static final AtomicLong HELD_BYTES = new AtomicLong();

    private LargeValidators() {}

    /** Adds up the large validators of one catalog, without keeping them. */
    public static final class Tally {
        private final Set<HashCode> seen = new HashSet<>();
        private long bytes;

        public void add(CatalogEntry entry) {
            if (entry.options().get(OPTION) instanceof RawBsonDocument raw
                    && seen.add(Hashing.sha256().hashBytes(raw.getByteBuffer().asNIO()))) {
                bytes += raw.getByteBuffer().remaining();
            }
        }

        /** Throws {@link Failure} if this process could not hold them all. */
        public void requireRoom() {
            if (bytes > mostBytes()) {
                throw tooLarge(Units.bytes(bytes) + ", which needs CUTLINE_MEMORY="
                        + Math.ceilDiv(bytes * (PARTS_OF_MEMORY + 1), 1 << 20) + "MB");
            }
        }
    }

    /** For whoever collects entries, after each. Throws {@link Failure} before their validators fill the heap. */
    public static void requireRoom() {
        if (HELD_BYTES.get() > mostBytes() && recount() > mostBytes()) {
            System.gc(); // Only that tells which are still in use.
            if (recount() > mostBytes()) {
                throw tooLarge("more than " + Units.bytes(mostBytes()));
            }
        }
    }

    private static long recount() {
        long bytes = SHARED.asMap().values().stream()
                .mapToLong(raw -> raw.getByteBuffer().remaining())
                .sum();
        HELD_BYTES.set(bytes);
        return bytes;
    }

    private static long mostBytes() {
        return Budget.shareOfProcess(PARTS_OF_MEMORY);
    }

    private static Failure tooLarge(String size) {
        return new Failure("the collections' different validators come to " + size
                + "; they may take a sixth of CUTLINE_MEMORY, so raise that, or make them fewer or smaller");
    }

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
                : SHARED.asMap().computeIfAbsent(Hashing.sha256().hashBytes(bytes), _ -> {
                    HELD_BYTES.addAndGet(bytes.length);
                    return new RawBsonDocument(bytes);
                });
    }
}
