package cutline.index;

import cutline.bson.BsonOutput;
import org.jspecify.annotations.Nullable;

/** Finishes each key with the current record's id and its type bits, and hands it to the sink. */
final class EntryWriter {
    private static final int END_OF_FIELDS = 4;

    /** A numeric id's first and last bytes each hold this many of its bits, beside the count of bytes between them. */
    static final int EDGE_BITS = 5;

    private static final int LENGTH_BITS = 7;
    private static final int MORE_LENGTH = 1 << LENGTH_BITS;

    private static final long ARRAY_PATHS_ID = Long.MAX_VALUE - (1 << 20);
    private static final byte[] CLUSTERED_ARRAY_PATHS_ID = {(byte) 0xFF, 0, 2};

    private final KeyEncoder key = new KeyEncoder();
    private final IndexEntry entry = new IndexEntry(key.output());
    private final BsonOutput recordId = new BsonOutput(2 * Long.BYTES);
    private final DistinctKeys distinct = new DistinctKeys();
    private final EntrySink sink;
    private boolean isClustered;

    EntryWriter(EntrySink sink) {
        this.sink = sink;
    }

    void startRecord(long id) {
        isClustered = false;
        recordId.clear();
        putRecordId(id, recordId);
    }

    private static void putRecordId(long id, BsonOutput out) {
        int bits = Long.SIZE - Long.numberOfLeadingZeros(id);
        int between = Math.max(0, Math.ceilDiv(bits - 2 * EDGE_BITS, Byte.SIZE));
        out.put(between << EDGE_BITS | (int) (id >>> (EDGE_BITS + between * Byte.SIZE)));
        out.putBigEndian(id >>> EDGE_BITS, between);
        out.put((int) id << (Byte.SIZE - EDGE_BITS) | between);
    }

    /** A clustered collection's record key is followed by its length, which is read from the right. */
    void startRecord(byte[] id, int length) {
        isClustered = true;
        recordId.clear();
        recordId.put(id, 0, length);
        int left = length;
        for (; left >= MORE_LENGTH; left >>>= LENGTH_BITS) {
            recordId.put(left % MORE_LENGTH | (left == length ? 0 : MORE_LENGTH));
        }
        recordId.put(left | (left == length ? 0 : MORE_LENGTH));
    }

    /** The encoder, emptied for the next key's fields. */
    KeyEncoder startKey(@Nullable Collation collation) {
        key.start(collation);
        return key;
    }

    /** Forgets the keys that were {@linkplain #hold held}. */
    void startArray() {
        distinct.clear();
    }

    void emit(int index, boolean isId) {
        finish(isId);
        sink.add(index, entry);
    }

    /** The key is a wildcard index's array path, which has a record id that the server keeps for those. */
    void emitArrayPath(int index) {
        BsonOutput out = key.output();
        out.put(END_OF_FIELDS);
        int fieldsEnd = out.size();
        if (isClustered) {
            out.put(CLUSTERED_ARRAY_PATHS_ID, 0, CLUSTERED_ARRAY_PATHS_ID.length);
        } else {
            putRecordId(ARRAY_PATHS_ID, out);
        }
        entry.divide(fieldsEnd, out.size(), out.size());
        entry.markAsArrayPath();
        key.typeBits().writeTo(out);
        sink.add(index, entry);
    }

    /** The key waits for {@link #emitHeld}, as the document may make it again. */
    void hold() {
        finish(false);
        distinct.add(entry);
    }

    /** Emits each held key once. Returns whether that took the {@link ServerSort}. */
    boolean emitHeld(int index) {
        boolean isSorted = distinct.choose();
        for (int held = 0; held < distinct.count(); held++) {
            int fieldsEnd = distinct.copy(held, key.output());
            entry.divide(fieldsEnd, fieldsEnd + recordId.size(), fieldsEnd + recordId.size());
            sink.add(index, entry);
        }
        return isSorted;
    }

    private void finish(boolean isId) {
        BsonOutput out = key.output();
        out.put(END_OF_FIELDS);
        int fieldsEnd = out.size();
        out.put(recordId.array(), 0, recordId.size());
        entry.divide(fieldsEnd, out.size(), isId ? fieldsEnd : out.size());
        key.typeBits().writeTo(out);
    }
}
