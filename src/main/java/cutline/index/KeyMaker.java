package cutline.index;

import static cutline.index.FieldFinder.MISSING;

import cutline.base.Lossless;
import cutline.bson.Field;
import cutline.bson.HashedKey;
import cutline.bson.RawDocument;
import cutline.index.IndexSpec.Order;
import cutline.index.IndexSpec.Part;
import java.util.Arrays;
import org.bson.BsonDocument;
import org.bson.BsonNull;
import org.bson.BsonType;
import org.jspecify.annotations.Nullable;

/**
 * Makes one index's keys for a document. Each part of the key follows its path until it ends or meets an array. The
 * parts that meet the array then go on together, once for each of its elements, and may meet another inside it.
 */
final class KeyMaker implements IndexKeys {
    /** In place of a field: the path ended at an empty array, which is indexed as undefined. */
    private static final int NO_ELEMENT = -2;
    /** In place of a count of steps: the part has its value, even if other parts go on into that. */
    private static final int SETTLED = -1;

    private static final int ARRAY = BsonType.ARRAY.getValue();
    private static final int DOCUMENT = BsonType.DOCUMENT.getValue();
    private static final Field NULL = Field.of(BsonNull.VALUE);

    private final int index;
    private final IndexSpec spec;
    private final boolean isId;
    private final boolean takesArrays;
    private final FieldFinder topLevel;
    private final EntryWriter entries;
    private final @Nullable Collation collation;

    private final HashedKey hashes = new HashedKey();

    private final Order[] orders;
    private final byte[][][] paths;
    private final int[] topLevelNames;

    /** For each depth of arrays and each part: the field reached, and how many steps of the path that took. */
    private final int[][] fields;

    private final int[][] steps;
    /** For a part that takes an element of this depth's array by its position: the array that it meets there, if any. */
    private final int[][] arraysAtPosition;
    /** Whether that array is the element itself. */
    private final boolean[][] isElementAtPosition;
    /** For each depth: whether its array is itself an element that was taken by its position. It is then one value. */
    private final boolean[] isNested;

    private final MultikeyPaths multikey;
    private final ShownTypes types;

    private boolean isWitness;

    KeyMaker(int index, IndexSpec spec, @Nullable Collation collation, FieldFinder topLevel, EntryWriter entries) {
        this.index = index;
        this.spec = spec;
        this.topLevel = topLevel;
        this.entries = entries;
        this.collation = collation;
        isId = spec.isId();
        takesArrays = !isId && !spec.isHashed();
        orders = spec.parts().stream().map(Part::order).toArray(Order[]::new);
        paths = spec.parts().stream()
                .map(part -> part.steps().stream().map(Lossless::bytes).toArray(byte[][]::new))
                .toArray(byte[][][]::new);
        topLevelNames =
                Arrays.stream(paths).mapToInt(path -> topLevel.want(path[0])).toArray();
        int depths =
                1 + Arrays.stream(paths).mapToInt(path -> path.length).max().orElse(0);
        fields = new int[depths][paths.length];
        steps = new int[depths][paths.length];
        arraysAtPosition = new int[depths][paths.length];
        isElementAtPosition = new boolean[depths][paths.length];
        isNested = new boolean[depths];
        multikey = new MultikeyPaths(spec.parts());
        types = new ShownTypes(paths.length);
    }

    /** Emits the entries of the document that {@link #topLevel} last walked. Returns whether it is a witness. */
    @Override
    public boolean add(byte[] bytes, int document) {
        types.startDocument(RawDocument.int32(bytes, document));
        isWitness = false;
        int array = MISSING;
        for (int part = 0; part < paths.length; part++) {
            array = follow(bytes, 0, part, topLevel.found(topLevelNames[part]), 1, array);
        }
        if (array != MISSING) {
            if (!takesArrays) {
                throw new NotWritable("an array, which this index cannot hold");
            }
            entries.startArray();
            expand(bytes, 0, array);
            isWitness |= entries.emitHeld(index) && types.showSort();
        } else if (isId && fields[0][0] == MISSING) {
            throw new NotWritable("no _id");
        } else if (encode(bytes, fields[0])) {
            entries.emit(index, isId);
        }
        return isWitness;
    }

    @Override
    public boolean isMultikey() {
        return multikey.any();
    }

    @Override
    public BsonDocument multikeyPaths() {
        return spec.isHashed() ? new BsonDocument() : multikey.asInCatalog();
    }

    /**
     * Takes one part on from {@code field}, which is {@code taken} steps along its path, through any documents.
     *
     * @param array the one that other parts have met at this depth, if any
     * @return the array that this part or those have met, if any
     */
    private int follow(byte[] bytes, int depth, int part, int field, int taken, int array) {
        byte[][] path = paths[part];
        int reached = field;
        int step = taken;
        while (reached != MISSING && step < path.length && bytes[reached] != ARRAY) {
            reached = inside(bytes, reached, path[step++]);
        }
        fields[depth][part] = reached;
        steps[depth][part] = step;
        arraysAtPosition[depth][part] = MISSING;
        if (reached == MISSING || bytes[reached] != ARRAY) {
            return array;
        }
        if (array != MISSING && array != reached) {
            throw new NotWritable("two parallel arrays");
        }
        int chosen =
                step < path.length ? FieldFinder.find(bytes, Field.valueStartAt(bytes, reached), path[step]) : MISSING;
        if (chosen != MISSING) {
            followByPosition(bytes, depth, part, chosen);
        } else if (!isNested[depth] || (step < path.length && bytes[firstIn(bytes, reached)] != 0)) {
            isWitness |= multikey.mark(part, step - 1);
        }
        return reached;
    }

    /** The rest of a path whose next step names an element of the array that it met, as in {@code a.0}. That is not multikey. */
    private void followByPosition(byte[] bytes, int depth, int part, int chosen) {
        byte[][] path = paths[part];
        int array = fields[depth][part];
        int step = steps[depth][part];
        for (int element = firstIn(bytes, array); bytes[element] != 0; element = after(bytes, element)) {
            if (inside(bytes, element, path[step]) != MISSING) {
                throw new NotWritable("a field that is named like a position in its array");
            }
        }
        int reached = chosen;
        for (step++; reached != MISSING && step < path.length && bytes[reached] != ARRAY; step++) {
            reached = inside(bytes, reached, path[step]);
        }
        if (reached != MISSING && bytes[reached] == ARRAY) {
            arraysAtPosition[depth][part] = reached;
            isElementAtPosition[depth][part] = reached == chosen;
            steps[depth][part] = step;
        } else {
            fields[depth][part] = reached;
        }
    }

    private void expand(byte[] bytes, int depth, int array) {
        int element = firstIn(bytes, array);
        if (bytes[element] == 0) {
            expandElement(bytes, depth, array, NO_ELEMENT);
        }
        while (bytes[element] != 0) {
            expandElement(bytes, depth, array, element);
            element = after(bytes, element);
        }
    }

    private void expandElement(byte[] bytes, int depth, int array, int element) {
        int[] next = fields[depth + 1];
        int inner = MISSING;
        isNested[depth + 1] = false;
        for (int part = 0; part < paths.length; part++) {
            int step = steps[depth][part];
            steps[depth + 1][part] = SETTLED;
            if (step == SETTLED || fields[depth][part] != array) {
                next[part] = fields[depth][part];
            } else if (arraysAtPosition[depth][part] != MISSING) {
                isNested[depth + 1] = isElementAtPosition[depth][part];
                inner = follow(bytes, depth + 1, part, arraysAtPosition[depth][part], step, inner);
            } else if (step == paths[part].length) {
                // Even if the element is an array: one inside another is a single value.
                next[part] = isNested[depth] && element != NO_ELEMENT ? array : element;
            } else {
                int field = element == NO_ELEMENT ? MISSING : inside(bytes, element, paths[part][step]);
                inner = follow(bytes, depth + 1, part, field, step + 1, inner);
            }
        }
        if (inner != MISSING) {
            expand(bytes, depth + 1, inner);
        } else if (encode(bytes, next)) {
            entries.hold();
        }
    }

    /** Returns false if the index is sparse and has no key for these fields. */
    private boolean encode(byte[] bytes, int[] values) {
        KeyEncoder key = entries.startKey(collation);
        boolean anyFound = false;
        for (int part = 0; part < values.length; part++) {
            int field = values[part];
            int start = key.output().size();
            anyFound |= field != MISSING;
            if (field >= 0) {
                isWitness |= types.show(part, bytes[field]);
            }
            if (orders[part] == Order.HASHED) {
                key.write(hashes.hash(field == MISSING ? NULL : Field.at(bytes, field)));
            } else if (field >= 0) {
                key.write(bytes, field);
            } else {
                key.write(field == MISSING ? BsonType.NULL : BsonType.UNDEFINED);
            }
            if (orders[part] == Order.DESCENDING) {
                key.output().invertFrom(start);
            }
        }
        return anyFound || !spec.isSparse();
    }

    private static int firstIn(byte[] bytes, int array) {
        return Field.valueStartAt(bytes, array) + Integer.BYTES;
    }

    private static int after(byte[] bytes, int field) {
        return Field.endAt(bytes, field, Field.valueStartAt(bytes, field));
    }

    private static int inside(byte[] bytes, int field, byte[] name) {
        return bytes[field] == DOCUMENT ? FieldFinder.find(bytes, Field.valueStartAt(bytes, field), name) : MISSING;
    }
}
