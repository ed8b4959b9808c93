package cutline.bson;

import org.jspecify.annotations.Nullable;

/** An array whose elements are numbered rightly, so that an element's place is its index. */
final class OpenArray extends OpenContainer {
    private OpenArray(BsonOutput heap, int value) {
        super(heap, value);
    }

    /** Null if it is misnumbered. */
    static @Nullable OpenArray of(BsonOutput heap, int value) {
        OpenArray array = new OpenArray(heap, value);
        byte[] bytes = heap.array();
        for (int index = 0; index < array.count(); index++) {
            int start = array.start(index);
            if (!Field.isIndex(bytes, start + 1, Field.valueStartAt(bytes, start) - 1, index)) {
                return null;
            }
        }
        return array;
    }

    /** Past the end, nulls fill the gap. */
    void set(int index, byte[] source, int field) {
        if (index < count()) {
            replace(index, source, field);
        } else {
            resize(index);
            startElement(source[field]);
            int value = Field.valueStartAt(source, field);
            heap.put(source, value, Field.endAt(source, field, value));
        }
    }

    void resize(int length) {
        while (count() < length) {
            startElement(DiffFormat.NULL_TYPE);
        }
        truncate(length);
    }

    private void startElement(byte type) {
        int start = heap.size();
        heap.put(type);
        heap.putDigits(count());
        heap.put(0);
        add(start);
    }
}
