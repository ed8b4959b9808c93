package cutline.bson;

import static java.util.Objects.requireNonNull;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import org.bson.BsonType;

/** The rules of {@link Diff} in their plainest form, which builds each document anew. It is what that is checked against. */
final class PlainDiff {
    private static final char DELETE = 'd';
    private static final char UPDATE = 'u';
    private static final char INSERT = 'i';
    private static final char BINARY = 'b';
    private static final char NESTED = 's';
    private static final char ARRAY = 'a';
    private static final char LENGTH = 'l';

    private final BsonOutput out;
    private final boolean renumbering;
    private boolean sawWrongIndex;
    /** Whether every change so far has put a value in the place of one of the same size. */
    private boolean inPlace = true;

    /** What a diff does to one name. */
    private static final class Change {
        private final char kind;
        private final Field field;
        private int met;

        Change(char kind, Field field) {
            this.kind = kind;
            this.field = field;
        }
    }

    private PlainDiff(byte[] document, byte[] diff, boolean renumbering) {
        this.out = new BsonOutput(document.length + diff.length);
        this.renumbering = renumbering;
        patchDocument(RawDocument.of(document), RawDocument.of(diff));
    }

    /** This leaves {@code _id} where the diff puts it, which the server does not. */
    static byte[] apply(byte[] document, byte[] diff) {
        PlainDiff patched = new PlainDiff(document, diff, false);
        // Unless it can change the document in place, the server writes anew each array that it passes through.
        return (patched.sawWrongIndex && !patched.inPlace ? new PlainDiff(document, diff, true) : patched)
                .out.toBytes();
    }

    private void patchDocument(RawDocument document, RawDocument diff) {
        Map<Name, Change> changes = changesByName(diff);
        int start = out.startDocument();
        for (Field old : document) {
            Change change = changes.get(Name.of(old));
            if (change == null) {
                copy(old);
            } else if (change.met++ == 0) {
                patchField(old, change);
            } else if (change.kind != DELETE && change.kind != INSERT) {
                copy(old);
            }
        }
        appendNewFields(diff, changes);
        out.endDocument(start);
    }

    private static Map<Name, Change> changesByName(RawDocument diff) {
        Map<Name, Change> changes = new HashMap<>();
        for (Field section : diff) {
            char kind = kind(section);
            switch (kind) {
                case NESTED -> changes.put(Name.afterKind(section), new Change(kind, section));
                case DELETE, UPDATE, INSERT, BINARY -> {
                    for (Field field : section.document()) {
                        changes.put(Name.of(field), new Change(kind, field));
                    }
                }
                default -> throw unknown(section);
            }
        }
        return changes;
    }

    private void patchField(Field old, Change change) {
        switch (change.kind) {
            case UPDATE -> {
                copy(change.field);
                inPlace &= valueBytes(change.field) == valueBytes(old);
            }
            case NESTED -> {
                out.put(typeAfter(old, change.field));
                out.put(old.bytes(), old.start() + 1, old.valueStart());
                patchValue(old, change.field);
            }
            case BINARY -> patchBinary(old, change.field);
            default -> inPlace = false; // Deleted, or moved to the end by an insert.
        }
    }

    /** Updates of fields that were missing come first, as their section does. */
    private void appendNewFields(RawDocument diff, Map<Name, Change> changes) {
        for (Field section : diff) {
            char kind = kind(section);
            if (kind == INSERT || kind == UPDATE) {
                for (Field field : section.document()) {
                    if (kind == INSERT || requireNonNull(changes.get(Name.of(field))).met == 0) {
                        copy(field);
                        inPlace = false;
                    }
                }
            }
        }
    }

    /** Null where {@code nested} does not fit. */
    private static int typeAfter(Field old, Field nested) {
        RawDocument diff = nested.document();
        boolean ofArray = diff.iterator().hasNext() && kind(diff.first()) == ARRAY;
        BsonType wanted = ofArray ? BsonType.ARRAY : BsonType.DOCUMENT;
        return (old != null && old.type() == wanted ? wanted : BsonType.NULL).getValue();
    }

    private void patchValue(Field old, Field nested) {
        if (old == null || typeAfter(old, nested) == BsonType.NULL.getValue()) {
            inPlace = false;
        } else if (old.type() == BsonType.ARRAY) {
            patchArray(old.document(), nested.document());
        } else {
            patchDocument(old.document(), nested.document());
        }
    }

    private void patchArray(RawDocument array, RawDocument diff) {
        int start = out.startDocument();
        Iterator<Field> elements = array.iterator();
        int index = 0;
        long length = -1;
        for (Field change : diff) {
            switch (kind(change)) {
                case ARRAY -> {}
                case LENGTH -> length = change.longValue();
                case UPDATE, NESTED -> {
                    for (int target = Name.afterKind(change).asIndex(); index < target; index++) {
                        keepOrPad(elements, index);
                    }
                    patchElement(elements.hasNext() ? elements.next() : null, change, index++);
                }
                default -> throw unknown(change);
            }
        }
        for (; length < 0 ? elements.hasNext() : index < length; index++) {
            keepOrPad(elements, index);
        }
        inPlace &= length < 0;
        out.endDocument(start);
    }

    private void patchElement(Field old, Field change, int index) {
        if (kind(change) == UPDATE) {
            startElement(change.bytes()[change.start()], old, index);
            out.put(change.bytes(), change.valueStart(), change.end());
            inPlace &= old != null && valueBytes(old) == valueBytes(change);
        } else {
            startElement(typeAfter(old, change), old, index);
            patchValue(old, change);
        }
    }

    private void keepOrPad(Iterator<Field> elements, int index) {
        if (elements.hasNext()) {
            Field kept = elements.next();
            startElement(kept.bytes()[kept.start()], kept, index);
            out.put(kept.bytes(), kept.valueStart(), kept.end());
        } else {
            startElement(BsonType.NULL.getValue(), null, index);
        }
    }

    private void startElement(int type, Field old, int index) {
        out.put(type);
        if (old == null || renumbering) {
            byte[] name = Integer.toString(index).getBytes(StandardCharsets.US_ASCII);
            out.put(name, 0, name.length);
            out.put(0);
        } else {
            sawWrongIndex |= !Name.of(old).isIndex(index);
            out.put(old.bytes(), old.start() + 1, old.valueStart());
        }
    }

    /** Keeps the old bytes before offset {@code o}, then writes {@code d}. The old tail is dropped. */
    private void patchBinary(Field old, Field change) {
        int kept = (int) change.document().require("o").longValue();
        Field tail = change.document().require("d");
        if (old.type() != BsonType.BINARY || kept > old.binaryLength()) {
            copy(old);
            return;
        }
        out.put(old.bytes(), old.start(), old.valueStart());
        out.putLittleEndian(kept + tail.binaryLength(), Integer.BYTES);
        out.put(old.bytes(), old.valueStart() + Integer.BYTES, old.valueStart() + Field.BINARY_HEADER + kept);
        out.put(tail.bytes(), tail.valueStart() + Field.BINARY_HEADER, tail.end());
    }

    private void copy(Field field) {
        out.put(field.bytes(), field.start(), field.end());
    }

    private static char kind(Field section) {
        return (char) section.bytes()[section.start() + 1];
    }

    private static int valueBytes(Field field) {
        return field.end() - field.valueStart();
    }

    private static IllegalArgumentException unknown(Field section) {
        return new IllegalArgumentException("a diff has a section of the unknown kind '" + kind(section) + "'");
    }

    /** A field's name where it lies, as a map key. */
    private record Name(byte[] bytes, int from, int to) {
        static Name of(Field field) {
            return new Name(field.bytes(), field.start() + 1, field.valueStart() - 1);
        }

        static Name afterKind(Field change) {
            return new Name(change.bytes(), change.start() + 2, change.valueStart() - 1);
        }

        boolean isIndex(int index) {
            int at = to;
            int rest = index;
            do {
                if (at == from || bytes[--at] != '0' + rest % 10) {
                    return false;
                }
                rest /= 10;
            } while (rest > 0);
            return at == from;
        }

        int asIndex() {
            return Integer.parseInt(new String(bytes, from, to - from, StandardCharsets.US_ASCII));
        }

        @Override
        public boolean equals(Object other) {
            return other instanceof Name name && Arrays.equals(bytes, from, to, name.bytes, name.from, name.to);
        }

        @Override
        public int hashCode() {
            int hash = 0;
            for (int i = from; i < to; i++) {
                hash = 31 * hash + bytes[i];
            }
            return hash;
        }
    }
}
