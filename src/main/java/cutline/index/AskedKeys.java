package cutline.index;

import com.google.common.collect.Iterables;
import cutline.bson.Field;
import cutline.bson.RawDocument;
import cutline.index.IndexSpec.Kind;
import cutline.index.IndexSpec.Order;
import cutline.index.IndexSpec.Part;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.bson.BsonDocument;
import org.bson.BsonType;
import org.jspecify.annotations.Nullable;

/**
 * A text or geo index. The server lists its keys but not its multikey flags, without which queries give wrong rows. Any such
 * index is multikey once a document has two keys, and a 2dsphere index also keeps paths.
 */
final class AskedKeys implements IndexKeys {
    private final int index;
    private final IndexSpec spec;
    private final EntryWriter entries;
    private final List<List<String>> paths;
    private final MultikeyPaths multikey;
    private boolean hasSeveralKeys;
    private boolean isWitness;

    AskedKeys(int index, IndexSpec spec, EntryWriter entries) {
        this.index = index;
        this.spec = spec;
        this.entries = entries;
        List<Part> tracked = spec.kind() == Kind.SPHERE ? spec.parts() : List.of();
        paths = tracked.stream().map(Part::steps).toList();
        multikey = new MultikeyPaths(tracked);
    }

    @Override
    public boolean add(byte[] bytes, int document, @Nullable List<RawDocument> answer) {
        List<RawDocument> keys = Objects.requireNonNull(answer);
        isWitness = keys.size() > 1 && !hasSeveralKeys;
        hasSeveralKeys |= isWitness;
        for (int part = 0; part < paths.size(); part++) {
            List<Field> values = new ArrayList<>();
            follow(new RawDocument(bytes, document), part, 0, values);
            if (spec.parts().get(part).order() == Order.DERIVED
                    ? anyCoversSeveralCells(values, keys, part)
                    : Iterables.any(values, value -> value.type() == BsonType.ARRAY)) {
                isWitness |= multikey.mark(part, paths.get(part).size() - 1);
            }
        }
        entries.emitListed(index, spec, keys);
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

    private static boolean anyCoversSeveralCells(List<Field> places, List<RawDocument> keys, int part) {
        if (keys.size() < 2) {
            return false;
        }
        long cells = keys.stream()
                .map(key -> Iterables.get(key, part))
                .map(cell -> ByteBuffer.wrap(cell.bytes(), cell.valueStart(), cell.end() - cell.valueStart()))
                .distinct()
                .count();
        if (cells > 1 && cells <= places.size() && !places.stream().allMatch(AskedKeys::isPoint)) {
            throw new NotWritable("an array of shapes whose cells cannot be told apart");
        }
        return cells > Math.max(1, places.size());
    }

    private static boolean isPoint(Field place) {
        if (place.type() != BsonType.DOCUMENT) {
            return true;
        }
        Field type = place.document().find("type");
        return type == null || (type.type() == BsonType.STRING && type.string().equals("Point"));
    }
}
