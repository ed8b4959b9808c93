package cutline.bson;

import org.bson.BsonType;

/** Reads the parts of a {@link Diff}, which are places in an array. Each method throws on what is malformed. */
final class DiffFormat {
    static final char DELETE = 'd';
    static final char UPDATE = 'u';
    static final char INSERT = 'i';
    static final char BINARY = 'b';
    static final char NESTED = 's';
    static final char ARRAY = 'a';
    static final char LENGTH = 'l';

    static final byte DOCUMENT_TYPE = (byte) BsonType.DOCUMENT.getValue();
    static final byte ARRAY_TYPE = (byte) BsonType.ARRAY.getValue();
    static final byte NULL_TYPE = (byte) BsonType.NULL.getValue();

    private DiffFormat() {}

    /** Keeps a binary value's bytes before offset {@code o}, then writes {@code d}. The old tail is dropped. */
    record BinaryChange(int kept, Field tail) {
        static BinaryChange of(Field change) {
            int kept = (int) change.document().require("o").longValue();
            Field tail = change.document().require("d");
            if (kept < 0 || tail.type() != BsonType.BINARY) {
                throw new IllegalArgumentException("a diff of a binary value is malformed");
            }
            return new BinaryChange(kept, tail);
        }
    }

    static char kindAt(byte[] diff, int section) {
        return (char) diff[section + 1];
    }

    /** Whether a nested diff is for a document or an array. */
    static byte typeWanted(byte[] diff, int nested, int nestedValue) {
        requireContainer(diff, nested);
        int first = nestedValue + Integer.BYTES;
        return diff[first] != 0 && kindAt(diff, first) == ARRAY ? ARRAY_TYPE : DOCUMENT_TYPE;
    }

    static int indexAt(byte[] diff, int digits, int end) {
        long index = digits < end ? 0 : -1;
        for (int at = digits; at < end && index >= 0; at++) {
            int digit = diff[at] - '0';
            index = digit < 0 || digit > 9 || index * 10 + digit > Integer.MAX_VALUE ? -1 : index * 10 + digit;
        }
        if (index < 0) {
            throw new IllegalArgumentException("an array's diff names no index");
        }
        return (int) index;
    }

    static void requireContainer(byte[] diff, int section) {
        if (diff[section] != DOCUMENT_TYPE && diff[section] != ARRAY_TYPE) {
            throw new IllegalArgumentException("a diff's section '" + kindAt(diff, section) + "' is not a document");
        }
    }

    static int lastByte(byte[] bytes, int document) {
        int length = RawDocument.int32(bytes, document);
        if (length <= Integer.BYTES) {
            throw new IllegalArgumentException("a document has an impossible length");
        }
        return document + length - 1;
    }

    /** Other documents share the array, so a wrong length would read them and not fail. */
    static int endOf(byte[] bytes, int field, int value, int last) {
        int end = Field.endAt(bytes, field, value);
        if (end < value || end > last) {
            throw new IllegalArgumentException("a field runs past the end of its document");
        }
        return end;
    }

    static IllegalArgumentException unknown(char kind) {
        return new IllegalArgumentException("a diff has a section of the unknown kind '" + kind + "'");
    }
}
