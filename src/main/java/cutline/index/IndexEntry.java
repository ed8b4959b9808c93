package cutline.index;

import cutline.bson.BsonOutput;

/**
 * One index entry, in a reused buffer: the encoded fields, the record's id, then any type bits. The index's table has
 * the bytes before {@link #keyEnd} as its key, and the rest as its value.
 */
public final class IndexEntry {
    private final BsonOutput out;
    private int fieldsEnd;
    private int recordIdEnd;
    private int keyEnd;
    private boolean isArrayPath;

    IndexEntry(BsonOutput out) {
        this.out = out;
    }

    /** Decodes the number that starts at {@code at}, as after the fields of an entry whose collection is not clustered. */
    public static long recordId(byte[] bytes, int at) {
        int between = Byte.toUnsignedInt(bytes[at]) >>> EntryWriter.EDGE_BITS;
        long id = bytes[at] & ((1 << EntryWriter.EDGE_BITS) - 1);
        for (int i = 1; i <= between; i++) {
            id = id << Byte.SIZE | Byte.toUnsignedInt(bytes[at + i]);
        }
        return id << EntryWriter.EDGE_BITS
                | Byte.toUnsignedInt(bytes[at + between + 1]) >>> (Byte.SIZE - EntryWriter.EDGE_BITS);
    }

    public byte[] bytes() {
        return out.array();
    }

    /** A unique index has no two entries that are equal up to here. */
    public int fieldsEnd() {
        return fieldsEnd;
    }

    public int recordIdEnd() {
        return recordIdEnd;
    }

    /** {@link #fieldsEnd} in the index on {@code _id}, and {@link #recordIdEnd} in any other. */
    public int keyEnd() {
        return keyEnd;
    }

    public int end() {
        return out.size();
    }

    /** Whether it is of a wildcard index's array path, and so may come more than once. */
    public boolean isArrayPath() {
        return isArrayPath;
    }

    void markAsArrayPath() {
        isArrayPath = true;
    }

    void divide(int fieldsEnd, int recordIdEnd, int keyEnd) {
        this.fieldsEnd = fieldsEnd;
        this.recordIdEnd = recordIdEnd;
        this.keyEnd = keyEnd;
        isArrayPath = false;
    }
}
