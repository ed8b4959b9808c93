package cutline.index;

import com.google.common.base.Splitter;
import cutline.bson.Fields;
import cutline.bson.RawDocument;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.bson.BsonArray;
import org.bson.BsonBinary;
import org.bson.BsonDbPointer;
import org.bson.BsonDecimal128;
import org.bson.BsonDocument;
import org.bson.BsonDouble;
import org.bson.BsonInt32;
import org.bson.BsonInt64;
import org.bson.BsonValue;
import org.bson.types.Decimal128;
import org.bson.types.ObjectId;

/** Documents that put a value from each branch of the key format, and each shape of array, at an index's paths. */
public final class EdgeDocuments {
    private static final String OTHER_TYPES = """
            [{$minKey: 1}, {$maxKey: 1}, null, {$undefined: true}, true, false, '', 'text', 'a\\u0000b', '\\u00e9',
             {$symbol: 's'}, {$oid: '0123456789abcdef00ff00ff'}, {$date: -1}, {$date: 1800000000000},
             {$timestamp: {t: 4000000000, i: 1}}, {$regularExpression: {pattern: 'a', options: 'i'}},
             {$code: 'f'}, {$code: 'f', $scope: {x: 1.5}}, {$uuid: '00112233-4455-6677-8899-aabbccddeeff'},
             {}, {a: 1, b: {c: 'x', d: [true, 2.5, null]}}, 0, 1, -1, 2147483647, -2147483648]""";

    private static final String ARRAYS = "[[], [1], [2, 1, 2], [1, 1.0], [[1, 2], [], 'a'], [null, {a: 1}]]";

    private static final List<String> FRACTIONS = List.of(
            "0",
            "0.00",
            "0.1",
            "0.5",
            "19.99",
            "127.5",
            "1E+3",
            "1E-100",
            "1E+19",
            "1E+300",
            "1E+400",
            "1E-400",
            "0.1000000000000000000000000000000001",
            "0.0999999999999999999999999999999999",
            "9007199254740993",
            "9007199254740992.5",
            "922337203685477580.5",
            "Infinity");

    private static final int LONG_BINARY = 255;
    private static final List<BsonValue> VALUES = values();

    private EdgeDocuments() {}

    /** With each value at each path of these indexes, as far as we can make its entries for them all. */
    public static List<byte[]> indexableBy(List<BsonDocument> specs) {
        Set<String> paths = new LinkedHashSet<>();
        specs.forEach(spec -> paths.addAll(spec.getDocument("key").keySet()));
        List<byte[]> documents = at(paths);
        for (BsonDocument spec : specs) {
            documents = onlyIndexable(spec, documents);
        }
        return documents;
    }

    static List<byte[]> onlyIndexable(BsonDocument spec, List<byte[]> documents) {
        List<byte[]> indexable = new ArrayList<>();
        IndexEntries entries = new IndexEntries(List.of(spec), (_, _) -> {});
        for (byte[] document : documents) {
            entries.add(document, 0, 1);
            if (entries.givenUp(0).isEmpty()) {
                indexable.add(document);
            } else {
                entries = new IndexEntries(List.of(spec), (_, _) -> {});
            }
        }
        return indexable;
    }

    /** Many cannot be indexed, as when they have an array at a hashed path. */
    static List<byte[]> at(Collection<String> dottedPaths) {
        List<BsonDocument> documents = new ArrayList<>();
        documents.add(new BsonDocument());
        for (String dotted : dottedPaths) {
            for (BsonValue shaped : shapes(Splitter.on('.').splitToList(dotted))) {
                documents.add(shaped.asDocument());
            }
        }
        for (int first = 0; first < VALUES.size() && dottedPaths.size() > 1; first++) {
            documents.add(withEveryPath(dottedPaths, first));
        }
        List<byte[]> encoded = new ArrayList<>();
        for (BsonDocument document : documents) {
            BsonDocument numbered = Fields.of("_id", encoded.size());
            numbered.putAll(document);
            encoded.add(RawDocument.of(numbered).copy());
        }
        return encoded;
    }

    /** What may stand where {@code steps} remain to be taken: each value at their end, and arrays or dead ends on the way. */
    private static List<BsonValue> shapes(List<String> steps) {
        List<BsonValue> inside = new ArrayList<>(steps.size() == 1 ? VALUES : shapes(steps.subList(1, steps.size())));
        if (steps.size() > 1) {
            BsonValue last = inside.getLast();
            inside.addAll(List.of(
                    new BsonInt32(1),
                    new BsonDocument(),
                    new BsonArray(),
                    new BsonArray(List.of(new BsonInt32(1), new BsonArray(List.of(last)))),
                    new BsonArray(List.of(inside.getFirst(), new BsonDocument(), last))));
        }
        return inside.stream()
                .<BsonValue>map(value -> new BsonDocument(steps.getFirst(), value))
                .toList();
    }

    private static BsonDocument withEveryPath(Collection<String> dottedPaths, int firstValue) {
        BsonDocument document = new BsonDocument();
        int value = firstValue;
        for (String dotted : dottedPaths) {
            List<String> steps = Splitter.on('.').splitToList(dotted);
            BsonDocument parent = document;
            for (String step : steps.subList(0, steps.size() - 1)) {
                BsonDocument child =
                        parent.isDocument(step) ? parent.getDocument(step).clone() : new BsonDocument();
                parent.put(step, child);
                parent = child;
            }
            parent.put(steps.getLast(), VALUES.get(value++ % VALUES.size()));
        }
        return document;
    }

    private static List<BsonValue> values() {
        List<BsonValue> values = new ArrayList<>(BsonArray.parse(OTHER_TYPES));
        values.add(new BsonDbPointer("a.b", new ObjectId("0123456789abcdef00ff00ff")));
        values.add(new BsonBinary(new byte[LONG_BINARY]));
        LongStream.iterate(1L << 7, power -> power > 0, power -> power << Byte.SIZE)
                .flatMap(power -> LongStream.of(power - 1, -power))
                .forEach(whole -> values.add(new BsonInt64(whole)));
        values.addAll(List.of(new BsonInt64(Long.MAX_VALUE), new BsonInt64(Long.MIN_VALUE)));
        Stream.concat(FRACTIONS.stream().flatMap(text -> Stream.of(text, "-" + text)), Stream.of("NaN"))
                .forEach(text -> values.addAll(
                        List.of(new BsonDouble(Double.parseDouble(text)), new BsonDecimal128(Decimal128.parse(text)))));
        values.addAll(BsonArray.parse(ARRAYS));
        return List.copyOf(values);
    }
}
