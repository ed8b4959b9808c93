package cutline.index;

import cutline.bson.Field;
import java.util.Arrays;

/**
 * Finds, in one walk of a document, the top-level fields that any index needs. A field is known by the offset of its
 * type byte. Of two with one name, the server sees the first.
 */
final class FieldFinder {
    static final int MISSING = -1;

    private byte[][] names = {};
    private int[] found = {};

    /** A bit for the first byte of each wanted name, which rules out most fields at once. */
    private long initials;

    /** Returns the number by which {@link #found} knows that name. */
    int want(byte[] name) {
        for (int i = 0; i < names.length; i++) {
            if (Arrays.equals(names[i], name)) {
                return i;
            }
        }
        names = Arrays.copyOf(names, names.length + 1);
        names[names.length - 1] = name;
        found = new int[names.length];
        initials |= 1L << name[0];
        return names.length - 1;
    }

    void walk(byte[] bytes, int document) {
        Arrays.fill(found, MISSING);
        int left = names.length;
        for (int field = document + Integer.BYTES; left > 0 && bytes[field] != 0; ) {
            int value = Field.valueStartAt(bytes, field);
            if ((initials >>> bytes[field + 1] & 1) != 0) {
                for (int i = 0; i < names.length; i++) {
                    if (found[i] == MISSING && isNamed(bytes, field, value, names[i])) {
                        found[i] = field;
                        left--;
                        break;
                    }
                }
            }
            field = Field.endAt(bytes, field, value);
        }
    }

    int found(int name) {
        return found[name];
    }

    /** One field of any document or array. */
    static int find(byte[] bytes, int document, byte[] name) {
        for (int field = document + Integer.BYTES; bytes[field] != 0; ) {
            int value = Field.valueStartAt(bytes, field);
            if (isNamed(bytes, field, value, name)) {
                return field;
            }
            field = Field.endAt(bytes, field, value);
        }
        return MISSING;
    }

    static boolean isNamed(byte[] bytes, int field, int value, byte[] name) {
        return value - field - 2 == name.length && Arrays.equals(bytes, field + 1, value - 1, name, 0, name.length);
    }
}
