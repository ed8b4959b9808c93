package cutline.index;

import cutline.base.Lossless;
import cutline.bson.BsonOutput;
import cutline.bson.Field;
import cutline.bson.RawDocument;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.OptionalLong;
import org.bson.BsonBinarySubType;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonType;
import org.jspecify.annotations.Nullable;

/** The keys of a geo index for a document whose place is one point, a usual {@link GeoShape}, or missing. */
final class GeoKeys implements UsualKeys {
    private static final byte[] TYPE = Lossless.bytes("type");
    private static final byte[] COORDINATES = Lossless.bytes("coordinates");
    private static final byte[] REFERENCE_SYSTEM = Lossless.bytes("crs");
    private static final double HALF_TURN = 180;
    private static final int USUAL_FLAT_BITS = 26;
    private static final long EVERY_OTHER_BIT = 0x5555_5555_5555_5555L;

    private final List<PlainPath> before;
    private final PlainPath place;
    private final List<PlainPath> after;
    private final IndexSpec spec;
    private final Grid grid;
    private final boolean coversShapes;
    private final BsonOutput key = new BsonOutput(Long.SIZE);

    private interface Grid {
        /** Adds the point's cell to the key. Returns false if that is in doubt. */
        boolean putCell(double x, double y, BsonOutput key);
    }

    private GeoKeys(IndexSpec spec, Grid grid, boolean coversShapes) {
        this.coversShapes = coversShapes;
        this.spec = spec;
        this.grid = grid;
        List<PlainPath> paths = PlainPath.allOf(spec.parts());
        before = paths.subList(0, spec.derivedPart());
        place = paths.get(spec.derivedPart());
        after = paths.subList(spec.derivedPart() + 1, paths.size());
    }

    static UsualKeys of(IndexSpec spec, BsonDocument definition) {
        if (spec.parts().stream()
                                .filter(part -> part.order() == IndexSpec.Order.DERIVED)
                                .count()
                        > 1
                || (spec.isCollated() && spec.parts().size() > 1)
                || definition.containsKey("min")
                || definition.containsKey("max")) {
            return NONE;
        }
        if (spec.kind() == IndexSpec.Kind.FLAT) {
            int bits =
                    definition.getNumber("bits", new BsonInt32(USUAL_FLAT_BITS)).intValue();
            return new GeoKeys(spec, (x, y, key) -> putFlatCell(bits, x, y, key), false);
        }
        // Version 2 names its cells by text. Any option beside the version changes the cells of shapes.
        return definition.getNumber(IndexSpec.SPHERE_VERSION).intValue() == 2
                ? NONE
                : new GeoKeys(
                        spec,
                        GeoKeys::putGlobeCell,
                        spec.kind().optionsIn(definition).size() == 1);
    }

    @Override
    public List<@Nullable DocumentKeys> of(List<RawDocument> documents) {
        List<@Nullable DocumentKeys> keys = new ArrayList<>();
        documents.forEach(document -> keys.add(keysOf(document)));
        return keys;
    }

    private @Nullable ListedKeys keysOf(RawDocument document) {
        Field found = place.in(document);
        if (found != null && found.type() == BsonType.NULL) {
            return new ListedKeys(spec, List.of());
        }
        RawDocument valuesBefore = PlainPath.valuesOf(before, document);
        RawDocument valuesAfter = PlainPath.valuesOf(after, document);
        if (found == null || valuesBefore == null || valuesAfter == null) {
            return null;
        }
        String type = geoJsonType(found);
        Field coordinates = type == null ? null : found.document().find(COORDINATES);
        if (type == null || type.equals("Point")) {
            int start = startKey(valuesBefore);
            return putPair(found) || putPair(coordinates)
                    ? new ListedKeys(spec, List.of(endKey(start, valuesAfter)))
                    : null;
        }
        List<Long> cells = coversShapes && coordinates != null ? GeoShape.cellsOf(type, coordinates) : null;
        if (cells == null) {
            return null;
        }
        List<RawDocument> keys = new ArrayList<>();
        for (long cell : cells) {
            int start = startKey(valuesBefore);
            putId(cell, key);
            keys.add(endKey(start, valuesAfter));
        }
        return new ListedKeys(spec, keys);
    }

    private int startKey(RawDocument valuesBefore) {
        key.clear();
        int start = key.startDocument();
        valuesBefore.forEach(value -> RawValues.put(key, "", value));
        return start;
    }

    private RawDocument endKey(int start, RawDocument valuesAfter) {
        valuesAfter.forEach(value -> RawValues.put(key, "", value));
        key.endDocument(start);
        return RawDocument.of(key.toBytes());
    }

    /** Null unless it is plain GeoJSON. Releases differ over an object that begins with a number. */
    private static @Nullable String geoJsonType(Field found) {
        Field type = found.type() == BsonType.DOCUMENT ? found.document().find(TYPE) : null;
        boolean isPlain = type != null
                && type.type() == BsonType.STRING
                && (found.document().first().isNamed(TYPE)
                        || found.document().first().isNamed(COORDINATES))
                && found.document().find(REFERENCE_SYSTEM) == null;
        return type != null && isPlain ? type.string() : null;
    }

    private boolean putPair(@Nullable Field pair) {
        if (pair == null || !pair.type().isContainer()) {
            return false;
        }
        Iterator<Field> numbers = pair.document().iterator();
        double x = GeoShape.nextNumber(numbers);
        double y = GeoShape.nextNumber(numbers);
        return !numbers.hasNext() && Math.abs(x) < HALF_TURN && Math.abs(y) < HALF_TURN && grid.putCell(x, y, key);
    }

    private static boolean putGlobeCell(double longitude, double latitude, BsonOutput key) {
        OptionalLong cell =
                Math.abs(latitude) < HALF_TURN / 2 ? GlobeCell.at(longitude, latitude) : OptionalLong.empty();
        putId(cell.orElse(0), key);
        return cell.isPresent();
    }

    private static void putId(long cell, BsonOutput key) {
        RawValues.startField(key, BsonType.INT64, "");
        key.putLittleEndian(cell, Long.BYTES);
    }

    /** The first {@code bits} of the column and of the row take turns. */
    private static boolean putFlatCell(int bits, double x, double y, BsonOutput key) {
        double cellsADegree = 0x1p32 / (2 * HALF_TURN);
        long column = (long) ((x + HALF_TURN) * cellsADegree);
        long row = (long) ((y + HALF_TURN) * cellsADegree);
        long cell = Long.expand(column, ~EVERY_OTHER_BIT) | Long.expand(row, EVERY_OTHER_BIT);
        RawValues.startField(key, BsonType.BINARY, "");
        key.putLittleEndian(Long.BYTES, Integer.BYTES);
        key.put(BsonBinarySubType.USER_DEFINED.getValue());
        key.putBigEndian(cell & (-1L << (Long.SIZE - 2 * bits)), Long.BYTES);
        return (column | row) >>> Integer.SIZE == 0;
    }
}
