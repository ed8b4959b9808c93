package cutline.index;

import cutline.bson.BsonOutput;

/** Finishes each key with the current record's id and its type bits, and hands it to the sink. */
final class EntryWriter {
    private static final int END_OF_FIELDS = 4;

    /** A numeric id's first and last bytes each hold this many of its bits, beside the count of bytes between them. */
    static final int EDGE_BITS = 5;

    private static final int LENGTH_BITS = 7;
    private static final int MORE_LENGTH = 1 << LENGTH_BITS;

    private final KeyEncoder key = new KeyEncoder();
    private final IndexEntry entry = new IndexEntry(key.output());
    private final BsonOutput recordId = new BsonOutput(2 * Long.BYTES);
    private final DistinctKeys distinct = new DistinctKeys();
    private final EntrySink sink;

    EntryWriter(EntrySink sink) {
        this.sink = sink;
    }

    void startRecord(long id) {
        int bits = Long.SIZE - Long.numberOfLeadingZeros(id);
        int between = Math.max(0, Math.ceilDiv(bits - 2 * EDGE_BITS, Byte.SIZE));
        recordId.clear();
        recordId.put(between << EDGE_BITS | (int) (id >>> (EDGE_BITS + between * Byte.SIZE)));
        recordId.putBigEndian(id >>> EDGE_BITS, between);
        recordId.put((int) id << (Byte.SIZE - EDGE_BITS) | between);
    }

    /** A clustered collection's record key is followed by its length, which is read from the right. */
    void startRecord(RecordKey id) {
        recordId.clear();
        recordId.put(id.bytes(), 0, id.length());
        int left = id.length();
        for (; left >= MORE_LENGTH; left >>>= LENGTH_BITS) {
            recordId.put(left % MORE_LENGTH | (left == id.length() ? 0 : MORE_LENGTH));
        }
        recordId.put(left | (left == id.length() ? 0 : MORE_LENGTH));
    }

    /** The encoder, emptied for the next key's fields. */
    KeyEncoder startKey(boolean underCollation) {
        key.start(underCollation);
        return key;
    }

    /** Forgets the keys that {@link #emitOnce} has seen. */
    void startArray() {
        distinct.clear();
    }

    void emit(int index, boolean isId) {
        finish(isId);
        sink.add(index, entry);
    }

    void emitOnce(int index) {
        finish(false);
        if (distinct.add(entry)) {
            sink.add(index, entry);
        }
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
