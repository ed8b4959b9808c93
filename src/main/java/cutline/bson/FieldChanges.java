package cutline.bson;

import static cutline.bson.DiffFormat.BINARY;
import static cutline.bson.DiffFormat.DELETE;
import static cutline.bson.DiffFormat.INSERT;
import static cutline.bson.DiffFormat.NESTED;
import static cutline.bson.DiffFormat.UPDATE;
import static cutline.bson.DiffFormat.endOf;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** What one level of a diff does to each name: a hash table of places in the diff, which is used again and again. */
final class FieldChanges {
    private static final int USUAL_SLOTS = 32;

    private @Nullable Change[] slots = new Change[USUAL_SLOTS];
    private Change[] changes = new Change[USUAL_SLOTS / 4];
    private int count;
    private boolean repeatsName;

    /** The {@link #mark} of every name. It rules out most of a document's fields before they are hashed. */
    private long marks;

    /** One field of the diff, whose name starts at {@code name}. */
    static final class Change {
        char kind;
        int start;
        int name;
        int valueStart;
        int end;
        /** Whether the document's walk has met the name. */
        boolean met;

        private int slot;
        private int hash;

        Field in(byte[] diff) {
            return new Field(diff, start, valueStart, end);
        }
    }

    int count() {
        return count;
    }

    /** They are in the diff's order. */
    Change get(int number) {
        return changes[number];
    }

    /** Whether the diff has two changes to one name. No update makes such a diff. */
    boolean repeatsName() {
        return repeatsName;
    }

    /** Returns whether it deletes or inserts, which affects each field of a name and not only the first. */
    boolean read(byte[] diff, int level) {
        clear();
        boolean removes = false;
        int last = DiffFormat.lastByte(diff, level);
        for (int section = level + Integer.BYTES, end; section < last; section = end) {
            int value = Field.valueStartAt(diff, section);
            end = endOf(diff, section, value, last);
            char kind = DiffFormat.kindAt(diff, section);
            switch (kind) {
                case NESTED -> put(diff, kind, section, section + 2, value, end);
                case DELETE, UPDATE, INSERT, BINARY -> {
                    DiffFormat.requireContainer(diff, section);
                    removes |= kind == DELETE || kind == INSERT;
                    for (int at = value + Integer.BYTES, next; at < end - 1; at = next) {
                        int fieldValue = Field.valueStartAt(diff, at);
                        next = endOf(diff, at, fieldValue, end - 1);
                        put(diff, kind, at, at + 1, fieldValue, next);
                    }
                }
                default -> throw DiffFormat.unknown(kind);
            }
        }
        return removes;
    }

    private void clear() {
        for (int i = 0; i < count; i++) {
            slots[changes[i].slot] = null;
        }
        count = 0;
        marks = 0;
        repeatsName = false;
    }

    /** It takes the place of an earlier change to the same name. */
    private void put(byte[] diff, char kind, int start, int name, int valueStart, int end) {
        Change change = find(diff, diff, name, valueStart);
        repeatsName |= change != null;
        if (change == null) {
            change = add(hash(diff, name, valueStart));
            marks |= mark(diff, name, valueStart);
        }
        change.kind = kind;
        change.start = start;
        change.name = name;
        change.valueStart = valueStart;
        change.end = end;
        change.met = false;
    }

    /** The change to the name that lies in {@code bytes} from {@code name} up to its value. */
    @Nullable
    Change find(byte[] diff, byte[] bytes, int name, int valueStart) {
        return (marks & mark(bytes, name, valueStart)) == 0 ? null : lookUp(diff, bytes, name, valueStart);
    }

    /** One bit, by the name's first byte and its length. */
    private static long mark(byte[] bytes, int name, int valueStart) {
        return 1L << (bytes[name] + 11 * (valueStart - name));
    }

    private @Nullable Change lookUp(byte[] diff, byte[] bytes, int name, int valueStart) {
        int hash = hash(bytes, name, valueStart);
        for (int slot = hash & (slots.length - 1); ; slot = (slot + 1) & (slots.length - 1)) {
            Change change = slots[slot];
            if (change == null
                    || (change.hash == hash
                            && Arrays.equals(diff, change.name, change.valueStart, bytes, name, valueStart))) {
                return change;
            }
        }
    }

    private Change add(int hash) {
        if (count == changes.length) {
            changes = Arrays.copyOf(changes, 2 * count);
            slots = new Change[2 * slots.length];
            for (int i = 0; i < count; i++) {
                place(changes[i]);
            }
        }
        if (changes[count] == null) {
            changes[count] = new Change();
        }
        Change change = changes[count++];
        change.hash = hash;
        place(change);
        return change;
    }

    private void place(Change change) {
        change.slot = change.hash & (slots.length - 1);
        while (slots[change.slot] != null) {
            change.slot = (change.slot + 1) & (slots.length - 1);
        }
        slots[change.slot] = change;
    }

    static int hash(byte[] bytes, int from, int to) {
        int hash = 0;
        for (int i = from; i < to; i++) {
            hash = 31 * hash + bytes[i];
        }
        hash *= 0x9E37_79B9;
        return hash ^ (hash >>> 16);
    }
}
