package cutline.bson;

import static cutline.bson.DiffFormat.ARRAY;
import static cutline.bson.DiffFormat.ARRAY_TYPE;
import static cutline.bson.DiffFormat.BINARY;
import static cutline.bson.DiffFormat.DELETE;
import static cutline.bson.DiffFormat.INSERT;
import static cutline.bson.DiffFormat.LENGTH;
import static cutline.bson.DiffFormat.NESTED;
import static cutline.bson.DiffFormat.NULL_TYPE;
import static cutline.bson.DiffFormat.UPDATE;
import static cutline.bson.DiffFormat.endOf;
import static cutline.bson.DiffFormat.indexAt;
import static cutline.bson.DiffFormat.kindAt;
import static cutline.bson.DiffFormat.lastByte;
import static cutline.bson.DiffFormat.typeWanted;
import static cutline.bson.DiffFormat.unknown;
import static java.util.Objects.requireNonNull;

import cutline.bson.DiffFormat.BinaryChange;
import cutline.bson.FieldChanges.Change;
import java.util.ArrayList;
import java.util.List;
import org.bson.BsonType;

/**
 * Applies the {@code diff} of a {@code $v:2} oplog update, giving the very bytes that the server stored.
 *
 * <p>A document's diff has sections: {@code d} deletes, {@code u} replaces in place, {@code i} appends, {@code b}
 * rewrites the end of a binary value, and {@code sNAME} is a nested diff. An array's diff starts with {@code a}, then
 * has {@code l} for its new length, {@code uN} for an element and {@code sN} for a nested diff.
 *
 * <p>A tool that replays an oplog sends diffs that do not fit, and the server logs them whole. It passes over a nested diff
 * of a missing field, and makes a value of the wrong type null.
 *
 * <p>On a document that repeats a name or misnumbers an array, one diff can stand for several results: see {@link #isAmbiguous}.
 *
 * <p>It walks the document for each diff. {@link EditedDocument} takes a long series of them.
 *
 * <p>One thread may reuse an instance, which then allocates nothing. Fields are places in the two arrays.
 */
public final class Diff {
    private static final byte[] NOTHING = {};
    /** In place of a field that the document lacks. */
    private static final int ABSENT = -1;

    private final Splice out = new Splice();
    private final List<FieldChanges> levels = new ArrayList<>();
    private byte[] old = NOTHING;
    private int oldOffset;
    private byte[] diff = NOTHING;
    private boolean renumbering;
    private boolean mayBeReplayed;
    private boolean metRepeatedName;
    private boolean hasWrongIndex;
    /** Whether every change so far has put a value in the place of one of the same size. */
    private boolean inPlace;

    /** This leaves {@code _id} where the diff puts it, which the server does not. */
    public static byte[] apply(byte[] document, byte[] diff) {
        Diff patch = new Diff();
        byte[] patched = new byte[patch.prepare(document, 0, diff, 0)];
        patch.writeTo(patched);
        return patched;
    }

    /** Works out the new document, and returns its length. {@link #writeTo} comes next. */
    public int prepare(byte[] document, int documentOffset, byte[] changes, int changesOffset) {
        return prepare(document, documentOffset, changes, changesOffset, false);
    }

    /** @param replayable whether {@code applyOps} may have sent the diff, and not an update operator made it */
    public int prepare(byte[] document, int documentOffset, byte[] changes, int changesOffset, boolean replayable) {
        mayBeReplayed = replayable;
        old = document;
        oldOffset = documentOffset;
        diff = changes;
        patch(changesOffset, false);
        // Unless it can change the document in place, the server writes anew each array that it passes through.
        if (hasWrongIndex && !inPlace) {
            patch(changesOffset, true);
        }
        diff = NOTHING;
        return out.size();
    }

    /**
     * Whether the server may have stored something else than was {@linkplain #prepare prepared}. To remove a repeated name,
     * {@code $unset} drops the first value, a pipeline the others and {@code applyOps} all. To change one, {@code $set} changes the
     * first and {@code applyOps} all. Only an update operator keeps an array's wrong indexes, and only when it works in place.
     */
    public boolean isAmbiguous() {
        return metRepeatedName || (hasWrongIndex && inPlace);
    }

    /** Whether the new document starts with the same field as the old, which must have one. */
    public boolean keepsFirstField() {
        int first = oldOffset + Integer.BYTES;
        return out.startsWith(first, Field.endAt(old, first, Field.valueStartAt(old, first)), Integer.BYTES);
    }

    /** Writes the new document to the start of {@code target}. That may be the old one's array, which is far cheaper. */
    public void writeTo(byte[] target) {
        out.writeTo(old, target);
        out.clear();
        old = NOTHING;
    }

    private void patch(int changes, boolean renumber) {
        renumbering = renumber;
        metRepeatedName = false;
        hasWrongIndex = false;
        inPlace = true;
        out.clear();
        patchDocument(oldOffset, changes, 0);
    }

    private void patchDocument(int document, int changes, int depth) {
        if (depth == levels.size()) {
            levels.add(new FieldChanges());
        }
        FieldChanges byName = levels.get(depth);
        boolean removes = byName.read(diff, changes);
        int last = lastByte(old, document);
        int start = out.size();
        int length = out.addInt32(0);
        int unchanged = document + Integer.BYTES;
        int unmet = byName.count();
        for (int at = unchanged, end; at < last && (unmet > 0 || removes || mayBeReplayed); at = end) {
            int value = Field.valueStartAt(old, at);
            end = endOf(old, at, value, last);
            Change change = byName.find(diff, old, at + 1, value);
            if (change == null) {
                continue;
            }
            if (!change.met) {
                out.keep(unchanged, at);
                unchanged = end;
                change.met = true;
                unmet--;
                patchField(at, value, end, change, depth);
            } else if (change.kind == DELETE || change.kind == INSERT) {
                out.keep(unchanged, at);
                unchanged = end;
                metRepeatedName = true;
            } else {
                metRepeatedName |= mayBeReplayed;
            }
        }
        out.keep(unchanged, last);
        if (unmet > 0 || removes) {
            appendNewFields(changes, byName);
        }
        out.add(0);
        out.setInt32(length, out.size() - start);
    }

    private void patchField(int at, int value, int end, Change change, int depth) {
        switch (change.kind) {
            case UPDATE -> {
                out.add(diff, change.start, change.end);
                inPlace &= change.end - change.valueStart == end - value;
            }
            case NESTED -> {
                byte type = typeAfter(at, change.start, change.valueStart);
                out.add(type);
                out.keep(at + 1, value);
                patchValue(type, value, change.valueStart, depth);
            }
            case BINARY -> patchBinary(new Field(old, at, value, end), BinaryChange.of(change.in(diff)));
            default -> inPlace = false; // Deleted, or moved to the end by an insert.
        }
    }

    /** Updates of fields that were missing come first, as their section does. */
    private void appendNewFields(int changes, FieldChanges byName) {
        int last = lastByte(diff, changes);
        for (int section = changes + Integer.BYTES, end; section < last; section = end) {
            int value = Field.valueStartAt(diff, section);
            end = Field.endAt(diff, section, value);
            char kind = kindAt(diff, section);
            for (int at = value + Integer.BYTES, next; (kind == INSERT || kind == UPDATE) && at < end - 1; at = next) {
                int fieldValue = Field.valueStartAt(diff, at);
                next = Field.endAt(diff, at, fieldValue);
                if (kind == INSERT || !requireNonNull(byName.find(diff, diff, at + 1, fieldValue)).met) {
                    out.add(diff, at, next);
                    inPlace = false;
                }
            }
        }
    }

    /** Null where the nested diff does not fit. */
    private byte typeAfter(int field, int nested, int nestedValue) {
        byte wanted = typeWanted(diff, nested, nestedValue);
        return field != ABSENT && old[field] == wanted ? wanted : NULL_TYPE;
    }

    private void patchValue(byte typeAfter, int value, int changes, int depth) {
        if (typeAfter == NULL_TYPE) {
            inPlace = false;
        } else if (typeAfter == ARRAY_TYPE) {
            patchArray(value, changes, depth);
        } else {
            patchDocument(value, changes, depth + 1);
        }
    }

    private void patchArray(int array, int changes, int depth) {
        int start = out.size();
        int lengthMark = out.addInt32(0);
        int last = lastByte(old, array);
        int lastOfDiff = lastByte(diff, changes);
        int element = array + Integer.BYTES;
        int index = 0;
        long length = -1;
        for (int change = changes + Integer.BYTES, end; change < lastOfDiff; change = end) {
            int value = Field.valueStartAt(diff, change);
            end = endOf(diff, change, value, lastOfDiff);
            switch (kindAt(diff, change)) {
                case ARRAY -> {}
                case LENGTH -> length = new Field(diff, change, value, end).longValue();
                case UPDATE, NESTED -> {
                    for (int target = indexAt(diff, change + 2, value - 1); index < target; index++) {
                        element = keepOrPad(element, last, index);
                    }
                    element = patchElement(element, last, index++, change, depth);
                }
                default -> throw unknown(kindAt(diff, change));
            }
        }
        for (; length < 0 ? element < last : index < length; index++) {
            element = keepOrPad(element, last, index);
        }
        inPlace &= length < 0;
        out.add(0);
        out.setInt32(lengthMark, out.size() - start);
    }

    /** Returns where the next element starts. */
    private int patchElement(int element, int last, int index, int change, int depth) {
        int field = element < last ? element : ABSENT;
        int value = field == ABSENT ? last : Field.valueStartAt(old, element);
        int end = field == ABSENT ? last : endOf(old, element, value, last);
        int changeValue = Field.valueStartAt(diff, change);
        if (kindAt(diff, change) == UPDATE) {
            int changeEnd = Field.endAt(diff, change, changeValue);
            out.add(diff[change]);
            nameElement(field, value, index);
            out.add(diff, changeValue, changeEnd);
            inPlace &= field != ABSENT && end - value == changeEnd - changeValue;
        } else {
            byte type = typeAfter(field, change, changeValue);
            out.add(type);
            nameElement(field, value, index);
            patchValue(type, value, changeValue, depth);
        }
        return end;
    }

    /** Returns where the next element starts. */
    private int keepOrPad(int element, int last, int index) {
        if (element == last) {
            out.add(NULL_TYPE);
            nameElement(ABSENT, last, index);
            return last;
        }
        int value = Field.valueStartAt(old, element);
        int end = endOf(old, element, value, last);
        if (Field.isIndex(old, element + 1, value - 1, index)) {
            out.keep(element, end);
        } else {
            out.keep(element, element + 1);
            nameElement(element, value, index);
            out.keep(value, end);
        }
        return end;
    }

    private void nameElement(int element, int value, int index) {
        if (element == ABSENT || renumbering) {
            out.addDigits(index);
            out.add(0);
        } else {
            hasWrongIndex |= !Field.isIndex(old, element + 1, value - 1, index);
            out.keep(element + 1, value);
        }
    }

    private void patchBinary(Field field, BinaryChange change) {
        int kept = change.kept();
        Field tail = change.tail();
        if (field.type() != BsonType.BINARY || kept > field.binaryLength()) {
            out.keep(field.start(), field.end());
            return;
        }
        out.keep(field.start(), field.valueStart());
        out.addInt32(kept + tail.binaryLength());
        out.keep(field.valueStart() + Integer.BYTES, field.valueStart() + Field.BINARY_HEADER + kept);
        out.add(diff, tail.valueStart() + Field.BINARY_HEADER, tail.end());
    }
}
