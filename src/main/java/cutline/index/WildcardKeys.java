package cutline.index;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import cutline.bson.BsonOutput;
import cutline.bson.Field;
import cutline.bson.RawDocument;
import cutline.index.IndexSpec.Order;
import cutline.index.IndexSpec.Part;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonMinKey;
import org.bson.BsonNull;
import org.bson.BsonType;
import org.bson.BsonUndefined;
import org.jspecify.annotations.Nullable;

/**
 * A wildcard index has a key for each leaf of a document: its path and its value, among any plain fields. It keeps its multikey
 * paths as entries too, and without those queries give wrong rows.
 */
final class WildcardKeys implements IndexKeys {
    private static final Field NULL = Field.of(BsonNull.VALUE);
    private static final Field UNDEFINED = Field.of(new BsonUndefined());
    private static final Field MIN_KEY = Field.of(new BsonMinKey());
    private static final Field ARRAY_MARK = Field.of(new BsonInt32(1));
    /** In place of a path's length, as a field's name can be empty. */
    private static final int TOP = -1;

    private static final int EMPTY_DOCUMENT_BYTES = 5;
    /** Documents whose field names are data have any number of array paths. */
    private static final int MOST_BYTES_OF_ARRAYS = 256 << 10;

    private static final int BYTES_BESIDE_A_PATH = 80;

    private final int index;
    private final List<Part> parts;
    private final List<List<String>> paths;
    private final int wildcard;
    private final EntryWriter entries;
    private final @Nullable Collation collation;
    private final WildcardProjection projection;

    private final BsonOutput projected = new BsonOutput(0);
    /** The array paths that have been emitted lately, with a character for each byte. */
    private final Set<String> arrays = new HashSet<>();

    private final ShownTypes types = new ShownTypes(1);

    /** The current document's value for each part but the wildcard. */
    private final Field[] plain;

    private byte[] path = {};
    private long bytesOfArrays;
    private boolean hasLeaf;
    private boolean isMultikey;
    private boolean isWitness;

    WildcardKeys(
            int index, IndexSpec spec, BsonDocument definition, @Nullable Collation collation, EntryWriter entries) {
        this.collation = collation;
        this.index = index;
        this.entries = entries;
        parts = spec.parts();
        paths = parts.stream().map(Part::steps).toList();
        wildcard = spec.wildcardPart();
        projection = new WildcardProjection(parts.get(wildcard).path(), definition);
        plain = new Field[parts.size()];
    }

    @Override
    public boolean add(byte[] bytes, int document) {
        RawDocument whole = new RawDocument(bytes, document);
        boolean hasPlain = false;
        for (int part = 0; part < plain.length; part++) {
            Field value = part == wildcard ? null : plainValue(whole, paths.get(part));
            hasPlain |= value != null;
            plain[part] = Objects.requireNonNullElse(value, NULL);
        }
        hasLeaf = false;
        isWitness = false;
        types.startDocument(whole.length());
        projected.clear();
        projection.apply(whole, projected);
        entries.startArray();
        visitFields(new RawDocument(projected.array(), 0), TOP);
        if (hasPlain && !hasLeaf) {
            KeyEncoder key = startKey();
            key.write(BsonType.MIN_KEY);
            write(key, wildcard, MIN_KEY);
            endKey(key);
        }
        isWitness |= entries.emitHeld(index) && types.showSort();
        return isWitness;
    }

    @Override
    public boolean isMultikey() {
        return isMultikey;
    }

    @Override
    public BsonDocument multikeyPaths() {
        return new BsonDocument();
    }

    /** The first {@code length} bytes of {@link #path} lead to {@code document}. */
    private void visitFields(RawDocument document, int length) {
        for (Field field : document) {
            int name = field.start() + 1;
            int nameLength = field.valueStart() - 1 - name;
            if (!RawValues.hasDottedName(field)) { // No query can name such a field.
                int at = length + 1;
                path = path.length < at + nameLength ? Arrays.copyOf(path, 2 * (at + nameLength)) : path;
                if (length != TOP) {
                    path[length] = '.';
                }
                System.arraycopy(field.bytes(), name, path, at, nameLength);
                visit(field, at + nameLength, false);
            }
        }
    }

    /** An array inside an array is one value. */
    private void visit(Field field, int length, boolean isElement) {
        boolean isEmpty = field.end() - field.valueStart() == EMPTY_DOCUMENT_BYTES;
        if (field.type() == BsonType.ARRAY && !isElement) {
            emitArrayPath(length);
            isWitness |= !isMultikey;
            isMultikey = true;
            field.document().forEach(element -> visit(element, length, true));
            if (isEmpty) {
                emitLeaf(UNDEFINED, length);
            }
        } else if (field.type() == BsonType.DOCUMENT && !isEmpty) {
            visitFields(field.document(), length);
        } else {
            emitLeaf(field, length);
        }
    }

    /** Plain fields are MinKey in it. */
    private void emitArrayPath(int length) {
        if (bytesOfArrays > MOST_BYTES_OF_ARRAYS) {
            arrays.clear();
            bytesOfArrays = 0;
        }
        if (arrays.add(new String(path, 0, length, ISO_8859_1))) {
            bytesOfArrays += length + BYTES_BESIDE_A_PATH;
            KeyEncoder key = entries.startKey(collation);
            for (int part = 0; part < plain.length; part++) {
                if (part == wildcard) {
                    key.write(ARRAY_MARK.bytes(), ARRAY_MARK.start());
                    int start = key.output().size();
                    key.writeName(path, length);
                    orient(key, part, start);
                } else {
                    write(key, part, MIN_KEY);
                }
            }
            entries.emitArrayPath(index);
        }
    }

    private void emitLeaf(Field value, int length) {
        hasLeaf = true;
        isWitness |= types.show(0, value.bytes()[value.start()]);
        KeyEncoder key = startKey();
        key.writeName(path, length);
        write(key, wildcard, value);
        endKey(key);
    }

    private KeyEncoder startKey() {
        KeyEncoder key = entries.startKey(collation);
        for (int part = 0; part < wildcard; part++) {
            write(key, part, plain[part]);
        }
        return key;
    }

    private void endKey(KeyEncoder key) {
        for (int part = wildcard + 1; part < plain.length; part++) {
            write(key, part, plain[part]);
        }
        entries.hold();
    }

    private void write(KeyEncoder key, int part, Field value) {
        int start = key.output().size();
        key.write(value.bytes(), value.start());
        orient(key, part, start);
    }

    private void orient(KeyEncoder key, int part, int start) {
        if (parts.get(part).order() == Order.DESCENDING) {
            key.output().invertFrom(start);
        }
    }

    private static @Nullable Field plainValue(RawDocument document, List<String> steps) {
        Field field = document.find(steps.getFirst());
        if (field != null && field.type() == BsonType.ARRAY) {
            throw new NotWritable("an array, which this index cannot hold");
        }
        if (field == null || steps.size() == 1) {
            return field;
        }
        return field.type() == BsonType.DOCUMENT ? plainValue(field.document(), steps.subList(1, steps.size())) : null;
    }
}
