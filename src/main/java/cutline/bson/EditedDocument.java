package cutline.bson;

import static cutline.bson.DiffFormat.ARRAY;
import static cutline.bson.DiffFormat.ARRAY_TYPE;
import static cutline.bson.DiffFormat.BINARY;
import static cutline.bson.DiffFormat.DELETE;
import static cutline.bson.DiffFormat.LENGTH;
import static cutline.bson.DiffFormat.NESTED;
import static cutline.bson.DiffFormat.UPDATE;
import static cutline.bson.OpenDocument.ABSENT;

import cutline.bson.DiffFormat.BinaryChange;
import cutline.bson.FieldChanges.Change;
import cutline.bson.PlannedEdits.Action;
import java.util.ArrayList;
import java.util.List;
import org.bson.BsonType;
import org.jspecify.annotations.Nullable;

/**
 * A copy of a document that takes one diff after another, each at a cost that depends on the diff alone. A value is opened
 * into a table when a diff first goes inside it. See journal/long-series-of-diffs.md.
 *
 * <p>It takes only what has one plain meaning, and gives the same bytes for that as {@link Diff}. It declines a diff that is
 * malformed, does not fit, changes the first field, or goes through a repeated name or a misnumbered array.
 */
public final class EditedDocument {
    private static final int LEAST_SPARE_BYTES = 8 << 10;
    /** About what the objects of a small open value take. */
    private static final int OPEN_VALUE_BYTES = 200;
    /** No document has room for an array of this length. */
    private static final int IMPOSSIBLE_LENGTH = 1 << 24;

    private final BsonOutput heap;
    private final int mostBytes;
    private final @Nullable OpenDocument root;
    private final List<FieldChanges> levels = new ArrayList<>();
    private final PlannedEdits edits = new PlannedEdits();

    private int openValues;

    public EditedDocument(byte[] document, int offset, int length) {
        mostBytes = length + length / 2 + LEAST_SPARE_BYTES;
        heap = new BsonOutput(length + length / 2);
        heap.put(document, offset, offset + length);
        root = openRoot(heap);
    }

    private static @Nullable OpenDocument openRoot(BsonOutput heap) {
        try {
            return OpenDocument.of(heap, 0);
        } catch (IllegalArgumentException | IndexOutOfBoundsException malformed) {
            return null;
        }
    }

    /** Returns false, with the document as it was, if only {@link Diff} can say what this diff does. */
    public boolean apply(byte[] diff, int offset) {
        edits.clear();
        try {
            if (root == null || !planDocument(root, diff, offset, 0)) {
                return false;
            }
        } catch (IllegalArgumentException | IndexOutOfBoundsException malformed) {
            return false;
        }
        edits.apply(diff);
        return true;
    }

    /** Whether it has grown by half. Starting again from {@link #writeTo} frees what is unused, and the diffs so far pay for that. */
    public boolean isFull() {
        return heap.size() + (long) openValues * OPEN_VALUE_BYTES > mostBytes;
    }

    public void writeTo(BsonOutput out) {
        if (root == null) {
            out.put(heap.array(), 0, heap.size());
        } else {
            root.writeTo(out);
        }
    }

    private boolean planDocument(OpenDocument document, byte[] diff, int changes, int depth) {
        if (depth == levels.size()) {
            levels.add(new FieldChanges());
        }
        FieldChanges byName = levels.get(depth);
        byName.read(diff, changes);
        boolean isPlain = !byName.repeatsName();
        for (int each = 0; isPlain && each < byName.count(); each++) {
            Change change = byName.get(each);
            int place = document.find(diff, change.name, change.valueStart);
            isPlain = (depth > 0 || place != 0) && planField(document, place, diff, change, depth);
        }
        return isPlain;
    }

    private boolean planField(OpenDocument document, int place, byte[] diff, Change change, int depth) {
        if (change.kind == NESTED) {
            return place != ABSENT && planNested(document, place, diff, change.start, depth);
        }
        if (change.kind == BINARY) {
            return place != ABSENT && planBinary(document, place, change.in(diff));
        }
        if (change.kind == UPDATE && place != ABSENT) {
            edits.add(Action.SET, document, place, change.start);
            return true;
        }
        if (place != ABSENT) {
            edits.add(Action.REMOVE, document, place, change.start);
        }
        if (change.kind != DELETE) {
            edits.add(Action.APPEND, document, place, change.start);
        }
        return true;
    }

    private boolean planNested(OpenContainer parent, int place, byte[] diff, int change, int depth) {
        int changes = Field.valueStartAt(diff, change);
        byte wanted = DiffFormat.typeWanted(diff, change, changes);
        return switch (open(parent, place, wanted)) {
            case OpenDocument document -> planDocument(document, diff, changes, depth + 1);
            case OpenArray array -> planArray(array, diff, changes, depth);
            case null, default -> false;
        };
    }

    private boolean planBinary(OpenDocument parent, int place, Field change) {
        if (open(parent, place, (byte) BsonType.BINARY.getValue()) instanceof OpenBinary binary
                && BinaryChange.of(change).kept() <= binary.length()) {
            edits.add(Action.SET, binary, place, change.start());
            return true;
        }
        return false;
    }

    private boolean planArray(OpenArray array, byte[] diff, int changes, int depth) {
        int last = DiffFormat.lastByte(diff, changes);
        long length = -1;
        int afterChanged = 0;
        for (int at = changes + Integer.BYTES, end; at < last; at = end) {
            int value = Field.valueStartAt(diff, at);
            end = DiffFormat.endOf(diff, at, value, last);
            char kind = DiffFormat.kindAt(diff, at);
            if (kind == LENGTH) {
                length = new Field(diff, at, value, end).longValue();
            } else if (kind != ARRAY) {
                int index = DiffFormat.indexAt(diff, at + 2, value - 1);
                if (index < afterChanged || !planElement(array, index, diff, at, depth)) {
                    return false;
                }
                afterChanged = index + 1;
            }
        }
        if (length >= 0) {
            edits.add(Action.RESIZE, array, Math.max(afterChanged, (int) length), changes);
        }
        return length < IMPOSSIBLE_LENGTH;
    }

    private boolean planElement(OpenArray array, int index, byte[] diff, int change, int depth) {
        char kind = DiffFormat.kindAt(diff, change);
        if (kind == UPDATE) {
            edits.add(Action.SET, array, index, change);
            return index < IMPOSSIBLE_LENGTH;
        }
        return kind == NESTED && index < array.count() && planNested(array, index, diff, change, depth);
    }

    /** Null if the value is of another type, repeats a name or is misnumbered. */
    private @Nullable OpenValue open(OpenContainer parent, int place, byte type) {
        if (heap.array()[parent.start(place)] != type) {
            return null;
        }
        OpenValue value = parent.opened(place);
        if (value == null) {
            Field field = Field.at(heap.array(), parent.start(place));
            value = !field.type().isContainer()
                    ? new OpenBinary(field)
                    : type == ARRAY_TYPE
                            ? OpenArray.of(heap, field.valueStart())
                            : OpenDocument.of(heap, field.valueStart());
            parent.setOpened(place, value);
            openValues++;
        }
        return value;
    }
}
