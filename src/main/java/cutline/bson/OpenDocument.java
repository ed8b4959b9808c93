package cutline.bson;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A document that repeats no name, with a hash table from each name to its place. */
final class OpenDocument extends OpenContainer {
    static final int ABSENT = -1;

    private static final int EMPTY = 0;

    /** Places counted from 1. Open addressing, at most half full. A removed field keeps its slot until another takes it. */
    private int[] slots = {};

    private OpenDocument(BsonOutput heap, int value) {
        super(heap, value);
    }

    /** Null if it repeats a name. */
    static @Nullable OpenDocument of(BsonOutput heap, int value) {
        OpenDocument document = new OpenDocument(heap, value);
        return document.hashNames() ? document : null;
    }

    /** The place of the name that lies in {@code bytes} from {@code name} up to its value, or {@link #ABSENT}. */
    int find(byte[] bytes, int name, int valueStart) {
        int slot = firstSlot(bytes, name, valueStart);
        while (slots[slot] != EMPTY && !isNamed(slots[slot] - 1, bytes, name, valueStart)) {
            slot = next(slot);
        }
        return slots[slot] - 1;
    }

    /** The document must not have that name. */
    void append(byte[] source, int field) {
        int value = Field.valueStartAt(source, field);
        add(heap.size());
        heap.put(source, field, Field.endAt(source, field, value));
        if (2 * count() > slots.length) {
            hashNames();
            return;
        }
        int slot = firstSlot(source, field + 1, value);
        while (slots[slot] != EMPTY && !isRemoved(slots[slot] - 1)) {
            slot = next(slot);
        }
        slots[slot] = count();
    }

    /** Returns false at a repeated name. */
    private boolean hashNames() {
        slots = new int[4 * Integer.highestOneBit(Math.max(1, count()))];
        byte[] bytes = heap.array();
        for (int place = 0; place < count(); place++) {
            if (!isRemoved(place)) {
                int name = start(place) + 1;
                int value = Field.valueStartAt(bytes, start(place));
                int slot = firstSlot(bytes, name, value);
                for (; slots[slot] != EMPTY; slot = next(slot)) {
                    if (isNamed(slots[slot] - 1, bytes, name, value)) {
                        return false;
                    }
                }
                slots[slot] = place + 1;
            }
        }
        return true;
    }

    private boolean isNamed(int place, byte[] bytes, int name, int valueStart) {
        byte[] own = heap.array();
        return !isRemoved(place)
                && Arrays.equals(own, start(place) + 1, Field.valueStartAt(own, start(place)), bytes, name, valueStart);
    }

    private int firstSlot(byte[] bytes, int name, int valueStart) {
        return FieldChanges.hash(bytes, name, valueStart) & (slots.length - 1);
    }

    private int next(int slot) {
        return (slot + 1) & (slots.length - 1);
    }
}
