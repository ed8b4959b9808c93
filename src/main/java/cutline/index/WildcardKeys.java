package cutline.index;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import cutline.bson.BsonOutput;
import cutline.bson.Field;
import cutline.bson.RawDocument;
import cutline.index.IndexSpec.Order;
import cutline.index.IndexSpec.Part;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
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
    private static final int EMPTY_DOCUMENT_BYTES = 5;

    private final int index;
    private final List<Part> parts;
    private final List<List<String>> paths;
    private final int wildcard;
    private final EntryWriter entries;
    private final @Nullable Collation collation;
    private final WildcardProjection projection;
    /** Null if the server cannot be asked about this index, or would sort its keys otherwise. */
    private final @Nullable KeyQuestion question;

    private final BsonOutput projected = new BsonOutput(0);
    private final ArrayPaths arrays = new ArrayPaths();
    private final ShownTypes types = new ShownTypes(1);

    /** The current document's value for each part but the wildcard. */
    private final Field[] plain;

    private byte[] path = {};
    private boolean hasLeaf;
    private boolean isMultikey;
    private boolean isWitness;

    WildcardKeys(
            int index,
            IndexSpec spec,
            BsonDocument definition,
            @Nullable Collation collation,
            KeyServer server,
            EntryWriter entries) {
        this.collation = collation;
        this.index = index;
        this.entries = entries;
        parts = spec.parts();
        paths = parts.stream().map(Part::steps).toList();
        wildcard = spec.wildcardPart();
        projection = new WildcardProjection(parts.get(wildcard).path(), definition);
        plain = new Field[parts.size()];
        question = parts.size() == 1 && parts.getFirst().order() == Order.ASCENDING
                ? KeyQuestion.about(definition, server)
                : null;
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
        visitFields(new RawDocument(projected.array(), 0), 0);
        if (hasPlain && !hasLeaf) {
            KeyEncoder key = startKey();
            key.write(BsonType.MIN_KEY);
            write(key, wildcard, MIN_KEY);
            endKey(key);
        }
        if (!entries.emitHeld(index)) {
            emitListed(whole);
        }
        return isWitness;
    }

    /** In the server's answer a key is one field, named for its path. */
    private void emitListed(RawDocument document) {
        if (question == null) {
            throw DistinctKeys.doubt();
        }
        for (RawDocument listed : question.ask(List.of(document.copy())).getFirst()) {
            Field value = listed.first();
            byte[] name = Arrays.copyOfRange(value.bytes(), value.start() + 1, value.valueStart() - 1);
            KeyEncoder key = entries.startKey(null);
            key.writeName(name, name.length);
            key.write(value.bytes(), value.start());
            entries.emit(index, false);
        }
    }

    @Override
    public void emitArrayPaths(ArrayPaths written) {
        Arrays.fill(plain, MIN_KEY);
        for (String array : arrays.all()) {
            if (written.add(array)) {
                entries.startArray();
                KeyEncoder key = startKey();
                key.write(ARRAY_MARK.bytes(), ARRAY_MARK.start());
                int start = key.output().size();
                key.writeName(array.getBytes(ISO_8859_1), array.length());
                orient(key, wildcard, start);
                endKey(key);
                entries.emitHeld(index);
            }
        }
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
            if (nameLength == 0 || (length == 0 && field.bytes()[name] == '$')) {
                throw new NotWritable("a field whose name is empty or begins with a dollar");
            }
            if (!RawValues.hasDottedName(field)) { // No query can name such a field.
                int at = length == 0 ? 0 : length + 1;
                path = path.length < at + nameLength ? Arrays.copyOf(path, 2 * (at + nameLength)) : path;
                path[length] = '.';
                System.arraycopy(field.bytes(), name, path, at, nameLength);
                visit(field, at + nameLength, false);
            }
        }
    }

    /** An array inside an array is one value. */
    private void visit(Field field, int length, boolean isElement) {
        boolean isEmpty = field.end() - field.valueStart() == EMPTY_DOCUMENT_BYTES;
        if (field.type() == BsonType.ARRAY && !isElement) {
            arrays.add(new String(path, 0, length, ISO_8859_1));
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
