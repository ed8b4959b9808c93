package cutline.index;

import com.google.common.collect.Iterables;
import cutline.bson.BsonOutput;
import cutline.bson.Field;
import cutline.bson.Fields;
import cutline.bson.RawDocument;
import cutline.index.IndexSpec.Kind;
import cutline.index.IndexSpec.Order;
import cutline.index.IndexSpec.Part;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.zip.CRC32C;
import org.bson.BsonDocument;
import org.bson.BsonType;
import org.jspecify.annotations.Nullable;

/**
 * A text or geo index. The server lists the keys that {@link UsualKeys} does not make, and a sample of those that it does.
 * It does not list multikey flags, without which queries give wrong rows. Any such
 * index is multikey once a document has two keys, and a 2dsphere index also keeps paths.
 */
final class AskedKeys implements IndexKeys {
    private static final int FIRST_COMPARED = 16;
    /** Chosen by their bytes, so that all members compare the same documents. Most batches then need no request. */
    private static final int COMPARED_ONE_IN = 4096;

    private static final String PLACE = "place";

    private final KeyQuestion question;
    private final KeyQuestion cellsOfPlace;
    private final ReadFields read;
    private final UsualKeys usual;
    private final Queue<DocumentKeys> prepared = new ArrayDeque<>();
    private final CRC32C crc = new CRC32C();
    private final int index;
    private final IndexSpec spec;
    private final EntryWriter entries;
    private final List<List<String>> paths;
    private final MultikeyPaths multikey;
    private int compared;
    /** Counted apart, as a few may come after many points. */
    private int comparedShapes;

    private boolean hasSeveralKeys;
    private boolean isWitness;

    AskedKeys(int index, BsonDocument definition, KeyServer server, KnownWords words, EntryWriter entries) {
        this.index = index;
        this.spec = IndexSpec.of(definition);
        this.entries = entries;
        List<Part> tracked = spec.kind() == Kind.SPHERE ? spec.parts() : List.of();
        paths = tracked.stream().map(Part::steps).toList();
        multikey = new MultikeyPaths(tracked);
        question = KeyQuestion.about(definition, server);
        cellsOfPlace = new KeyQuestion(
                server, Fields.of(PLACE, "2dsphere"), spec.kind().optionsIn(definition));
        read = ReadFields.ofKeys(definition);
        usual = spec.kind() == Kind.TEXT ? TextKeys.of(spec, definition, server, words) : GeoKeys.of(spec, definition);
    }

    @Override
    public void prepare(List<RawDocument> documents) {
        List<@Nullable DocumentKeys> keys = new ArrayList<>(usual.of(documents));
        List<Integer> asked = new ArrayList<>();
        for (int each = 0; each < keys.size(); each++) {
            DocumentKeys own = keys.get(each);
            if (own == null || isCompared(documents.get(each), own)) {
                asked.add(each);
            }
        }
        Iterator<List<RawDocument>> answers = question.ask(
                        asked.stream().map(each -> read.of(documents.get(each))).toList())
                .iterator();
        for (int each : asked) {
            ListedKeys listed = new ListedKeys(spec, answers.next());
            DocumentKeys own = keys.set(each, listed);
            if (own != null && !comparable(own).equals(comparable(listed))) {
                throw new NotWritable("other keys on the server than Cutline would make");
            }
        }
        prepared.clear();
        keys.forEach(each -> prepared.add(Objects.requireNonNull(each)));
    }

    private boolean isCompared(RawDocument document, DocumentKeys own) {
        if (comparedShapes < FIRST_COMPARED
                && own instanceof ListedKeys cells
                && cells.all().size() > 1) {
            comparedShapes++;
            return true;
        }
        if (compared < FIRST_COMPARED) {
            compared++;
            return true;
        }
        crc.reset();
        crc.update(document.bytes(), document.offset(), document.length());
        return crc.getValue() % COMPARED_ONE_IN == 0;
    }

    static Set<ByteBuffer> comparable(DocumentKeys keys) {
        Set<ByteBuffer> all = new HashSet<>();
        keys.emit(
                new EntryWriter((_, entry) -> all.add(ByteBuffer.wrap(Arrays.copyOf(entry.bytes(), entry.end())))), 0);
        return all;
    }

    @Override
    public boolean add(byte[] bytes, int document) {
        DocumentKeys keys = prepared.remove();
        isWitness = keys.emit(entries, index) > 1 && !hasSeveralKeys;
        hasSeveralKeys |= isWitness;
        for (int part = 0; part < paths.size(); part++) {
            List<Field> values = new ArrayList<>();
            follow(new RawDocument(bytes, document), part, 0, values);
            if (spec.parts().get(part).order() == Order.DERIVED
                    ? keys instanceof ListedKeys listed && anyCoversSeveralCells(values, listed.all(), part)
                    : Iterables.any(values, value -> value.type() == BsonType.ARRAY)) {
                isWitness |= multikey.mark(part, paths.get(part).size() - 1);
            }
        }
        return isWitness;
    }

    @Override
    public boolean isMultikey() {
        return hasSeveralKeys || multikey.any();
    }

    @Override
    public BsonDocument multikeyPaths() {
        return multikey.asInCatalog();
    }

    /** Collects the values at the end of a part's path, and marks the arrays on the way. */
    private void follow(RawDocument parent, int part, int step, List<Field> values) {
        List<String> path = paths.get(part);
        boolean isLast = step == path.size() - 1;
        if (!isLast && parent.find(String.join(".", path.subList(step, path.size()))) != null) {
            throw new NotWritable("a field whose name is a dotted path of the index");
        }
        Field field = parent.find(path.get(step));
        if (field == null) {
            return;
        }
        if (isLast) {
            values.add(field);
        } else if (field.type() == BsonType.DOCUMENT) {
            follow(field.document(), part, step + 1, values);
        } else if (field.type() == BsonType.ARRAY) {
            isWitness |= multikey.mark(part, step);
            for (Field element : field.document()) {
                if (element.type() == BsonType.DOCUMENT) {
                    follow(element.document(), part, step + 1, values);
                }
            }
        }
    }

    private boolean anyCoversSeveralCells(List<Field> places, List<RawDocument> keys, int part) {
        if (keys.size() < 2) {
            return false;
        }
        if (keys.size() > places.size() && spec.parts().size() == 1) {
            return true;
        }
        long cells = keys.stream()
                .map(key -> Iterables.get(key, part))
                .map(RawValues::of)
                .distinct()
                .count();
        if (cells > 1 && cells <= places.size() && !places.stream().allMatch(AskedKeys::isPoint)) {
            // Some shapes may share their cells, so only each by itself can tell.
            List<byte[]> alone = places.stream().map(AskedKeys::alone).toList();
            return cellsOfPlace.ask(alone).stream().anyMatch(each -> each.size() > 1);
        }
        return cells > Math.max(1, places.size());
    }

    private static byte[] alone(Field place) {
        BsonOutput out = new BsonOutput(place.end() - place.start());
        int start = out.startDocument();
        RawValues.put(out, PLACE, place);
        out.endDocument(start);
        return out.toBytes();
    }

    private static boolean isPoint(Field place) {
        if (place.type() != BsonType.DOCUMENT) {
            return true;
        }
        Field type = place.document().find("type");
        return type == null || (type.type() == BsonType.STRING && type.string().equals("Point"));
    }
}
