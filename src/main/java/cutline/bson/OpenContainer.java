package cutline.bson;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A document or an array, as a table of where its fields lie in a heap of bytes. A field is known by its place in the table,
 * which never changes. A larger value goes to the end of the heap, and the old one stays there unused.
 */
abstract sealed class OpenContainer implements OpenValue permits OpenArray, OpenDocument {
    private static final int REMOVED = -1;
    private static final int USUAL_FIELDS = 8;

    final BsonOutput heap;

    private int[] starts = new int[USUAL_FIELDS];
    /** For a field that has one here, only the type and the name in the heap still count. */
    private @Nullable OpenValue[] opened = new OpenValue[USUAL_FIELDS];

    private int count;

    OpenContainer(BsonOutput heap, int value) {
        this.heap = heap;
        byte[] bytes = heap.array();
        int last = DiffFormat.lastByte(bytes, value);
        for (int at = value + Integer.BYTES; at < last; ) {
            add(at);
            at = DiffFormat.endOf(bytes, at, Field.valueStartAt(bytes, at), last);
        }
    }

    /** Of places, with those of removed fields. */
    final int count() {
        return count;
    }

    final int start(int place) {
        return starts[place];
    }

    final boolean isRemoved(int place) {
        return starts[place] == REMOVED;
    }

    final @Nullable OpenValue opened(int place) {
        return opened[place];
    }

    final void setOpened(int place, @Nullable OpenValue value) {
        opened[place] = value;
    }

    /** Gives the next place to a field that is in the heap already. */
    final void add(int start) {
        if (count == starts.length) {
            starts = Arrays.copyOf(starts, count + count / 2);
            opened = Arrays.copyOf(opened, starts.length);
        }
        opened[count] = null;
        starts[count++] = start;
    }

    /** Gives a field the type and the value of the one that starts at {@code field}. */
    final void replace(int place, byte[] source, int field) {
        byte[] bytes = heap.array();
        int start = starts[place];
        int value = Field.valueStartAt(bytes, start);
        int from = Field.valueStartAt(source, field);
        int length = Field.endAt(source, field, from) - from;
        if (length <= Field.endAt(bytes, start, value) - value) {
            bytes[start] = source[field];
            System.arraycopy(source, from, bytes, value, length);
        } else {
            starts[place] = heap.size();
            heap.put(source[field]);
            heap.put(bytes, start + 1, value);
            heap.put(source, from, from + length);
        }
        opened[place] = null;
    }

    final void remove(int place) {
        starts[place] = REMOVED;
        opened[place] = null;
    }

    final void truncate(int places) {
        count = places;
    }

    @Override
    public final void writeTo(BsonOutput out) {
        byte[] bytes = heap.array();
        int length = out.startDocument();
        for (int place = 0; place < count; place++) {
            if (!isRemoved(place)) {
                int start = starts[place];
                int value = Field.valueStartAt(bytes, start);
                OpenValue open = opened[place];
                out.put(bytes, start, open == null ? Field.endAt(bytes, start, value) : value);
                if (open != null) {
                    open.writeTo(out);
                }
            }
        }
        out.endDocument(length);
    }
}
