package cutline.bson;

import java.util.Arrays;
import org.bson.BsonType;

/**
 * Shows that a document has no {@link Irregularity}. It runs on all that is stored, so it compares names by their hashes, and
 * may fail a sound document. One thread may reuse an instance, which then allocates nothing.
 */
public final class NameCheck {
    private static final byte DOCUMENT = (byte) BsonType.DOCUMENT.getValue();
    private static final byte ARRAY = (byte) BsonType.ARRAY.getValue();
    private static final long MULTIPLIER = 0x9E37_79B9_7F4A_7C15L;

    /** Of the names so far in each document that is open, outermost first. */
    private long[] hashes = new long[32];

    /** False also if the bytes are not a document. */
    public boolean passes(byte[] bytes, int offset, int length) {
        try {
            return length > Integer.BYTES
                    && RawDocument.int32(bytes, offset) == length
                    && passes(bytes, offset, false, 0);
        } catch (IllegalArgumentException | IndexOutOfBoundsException malformed) {
            return false;
        }
    }

    private boolean passes(byte[] bytes, int container, boolean isArray, int firstHash) {
        int last = container + RawDocument.int32(bytes, container) - 1;
        int count = 0;
        for (int at = container + Integer.BYTES, end; at < last; at = end, count++) {
            long hash = 0;
            int value = at + 1;
            while (bytes[value] != 0) {
                hash = (hash + bytes[value++]) * MULTIPLIER;
            }
            end = Field.endAt(bytes, at, ++value);
            if (end < value || end > last || (isArray && !Field.isIndex(bytes, at + 1, value - 1, count))) {
                return false;
            }
            if (!isArray) {
                note(firstHash + count, hash);
            }
            boolean nests = bytes[at] == DOCUMENT || bytes[at] == ARRAY;
            if (nests && !passes(bytes, value, bytes[at] == ARRAY, isArray ? firstHash : firstHash + count + 1)) {
                return false;
            }
        }
        return isArray || areDistinct(firstHash, firstHash + count);
    }

    private void note(int place, long hash) {
        if (place == hashes.length) {
            hashes = Arrays.copyOf(hashes, 2 * place);
        }
        hashes[place] = hash;
    }

    private boolean areDistinct(int from, int to) {
        Arrays.sort(hashes, from, to);
        for (int i = from + 1; i < to; i++) {
            if (hashes[i] == hashes[i - 1]) {
                return false;
            }
        }
        return true;
    }
}
