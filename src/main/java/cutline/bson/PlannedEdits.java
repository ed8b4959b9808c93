package cutline.bson;

import cutline.bson.DiffFormat.BinaryChange;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What one diff does to open values. It waits until the whole diff is known to be plain. An instance is used again and again. */
final class PlannedEdits {
    private final List<Edit> edits = new ArrayList<>();
    private int count;

    enum Action {
        /** Gives the place the value of the diff's field, and for an array makes that place if need be. */
        SET,
        REMOVE,
        /** Adds the diff's field to the end of a document. */
        APPEND,
        /** Makes the place the end of an array. */
        RESIZE
    }

    private static final class Edit {
        private Action action = Action.SET;
        private @Nullable OpenValue target;
        private int place;
        private int field;
    }

    void clear() {
        count = 0;
    }

    /** @param field where it starts in the diff */
    void add(Action action, OpenValue target, int place, int field) {
        if (count == edits.size()) {
            edits.add(new Edit());
        }
        Edit edit = edits.get(count++);
        edit.action = action;
        edit.target = target;
        edit.place = place;
        edit.field = field;
    }

    void apply(byte[] diff) {
        for (int each = 0; each < count; each++) {
            Edit edit = edits.get(each);
            if (edit.target instanceof OpenDocument document) {
                switch (edit.action) {
                    case REMOVE -> document.remove(edit.place);
                    case APPEND -> document.append(diff, edit.field);
                    default -> document.replace(edit.place, diff, edit.field);
                }
            } else if (edit.target instanceof OpenArray array) {
                if (edit.action == Action.RESIZE) {
                    array.resize(edit.place);
                } else {
                    array.set(edit.place, diff, edit.field);
                }
            } else if (edit.target instanceof OpenBinary binary) {
                binary.apply(BinaryChange.of(Field.at(diff, edit.field)));
            }
        }
    }
}
