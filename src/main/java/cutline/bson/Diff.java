package cutline.bson;

import cutline.base.Failure;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import org.bson.BsonType;
import org.jspecify.annotations.Nullable;

/**
 * Applies the {@code diff} of a {@code $v:2} oplog update, giving the very bytes that the server stored.
 *
 * <p>A document's diff has sections: {@code d} deletes, {@code u} replaces in place, {@code i} appends, {@code b}
 * rewrites the end of a binary value, and {@code sNAME} is a nested diff. An array's diff starts with {@code a}, then
 * has {@code l} for its new length, {@code uN} for an element and {@code sN} for a nested diff.
 *
 * <p>The server shrugs off a diff that does not fit, as it may replay one twice. The fold never does, so here it fails.
 */
public final class Diff {
    private static final char DELETE = 'd';
    private static final char UPDATE = 'u';
    private static final char INSERT = 'i';
    private static final char BINARY = 'b';
    private static final char NESTED = 's';
    private static final char ARRAY = 'a';
    private static final char LENGTH = 'l';

    private final Output out;

    private record Change(char kind, Field field) {}

    private Diff(Output out) {
        this.out = out;
    }

    public static byte[] apply(byte[] document, byte[] diff) {
        Output out = new Output(document.length + diff.length);
        new Diff(out).patchDocument(RawDocument.of(document), RawDocument.of(diff));
        return out.toBytes();
    }

    private void patchDocument(RawDocument document, RawDocument diff) {
        Map<Name, Change> changes = changesByName(diff);
        int start = out.startDocument();
        for (Field old : document) {
            Change change = changes.isEmpty() ? null : changes.remove(Name.of(old));
            if (change == null) {
                copy(old);
            } else {
                patchField(old, change);
            }
        }
        for (Change unmet : changes.values()) {
            if (unmet.kind() == NESTED || unmet.kind() == BINARY) {
                throw misfit(unmet.field());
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
                default -> throw misfit(section);
            }
        }
        return changes;
    }

    private void patchField(Field old, Change change) {
        switch (change.kind()) {
            case UPDATE -> copy(change.field());
            case NESTED -> patchNested(old, change.field());
            case BINARY -> patchBinary(old, change.field());
            default -> {} // Deleted, or moved to the end by an insert.
        }
    }

    /** Updates of fields that were missing come first, as their section does. */
    private void appendNewFields(RawDocument diff, Map<Name, Change> unmet) {
        for (Field section : diff) {
            char kind = kind(section);
            if (kind == INSERT || (kind == UPDATE && !unmet.isEmpty())) {
                for (Field field : section.document()) {
                    if (kind == INSERT || unmet.containsKey(Name.of(field))) {
                        copy(field);
                    }
                }
            }
        }
    }

    private void patchNested(Field old, Field nested) {
        RawDocument diff = nested.document();
        boolean ofArray = diff.iterator().hasNext() && kind(diff.first()) == ARRAY;
        if (old.type() != (ofArray ? BsonType.ARRAY : BsonType.DOCUMENT)) {
            throw misfit(nested);
        }
        out.put(old.bytes(), old.start(), old.valueStart());
        if (ofArray) {
            patchArray(old.document(), diff);
        } else {
            patchDocument(old.document(), diff);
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
                    patchElement(elements.hasNext() ? elements.next() : null, change);
                    index++;
                }
                default -> throw misfit(change);
            }
        }
        for (; length < 0 ? elements.hasNext() : index < length; index++) {
            keepOrPad(elements, index);
        }
        out.endDocument(start);
    }

    private void patchElement(@Nullable Field old, Field change) {
        if (kind(change) == UPDATE) {
            out.put(change.bytes()[change.start()]);
            out.put(change.bytes(), change.start() + 2, change.end());
        } else if (old == null) {
            throw misfit(change);
        } else {
            patchNested(old, change);
        }
    }

    private void keepOrPad(Iterator<Field> elements, int index) {
        if (elements.hasNext()) {
            copy(elements.next());
            return;
        }
        byte[] name = Integer.toString(index).getBytes(StandardCharsets.US_ASCII);
        out.put(BsonType.NULL.getValue());
        out.put(name, 0, name.length);
        out.put(0);
    }

    /** Keeps the old bytes before offset {@code o}, then writes {@code d}. The old tail is dropped. */
    private void patchBinary(Field old, Field change) {
        int kept = (int) change.document().require("o").longValue();
        Field tail = change.document().require("d");
        if (old.type() != BsonType.BINARY || kept > old.binaryLength()) {
            throw misfit(change);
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

    private static Failure misfit(Field change) {
        return new Failure("a logged update does not fit its document, at '" + change.name() + "' in the diff");
    }

    /** A field's name where it lies, as a map key. */
    private record Name(byte[] bytes, int from, int to) {
        static Name of(Field field) {
            return new Name(field.bytes(), field.start() + 1, field.valueStart() - 1);
        }

        static Name afterKind(Field change) {
            return new Name(change.bytes(), change.start() + 2, change.valueStart() - 1);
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
