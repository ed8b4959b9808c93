package cutline.index;

import cutline.bson.Fields;
import cutline.bson.RandomDocuments;
import cutline.bson.RawDocument;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Stream;
import org.bson.BsonDecimal128;
import org.bson.BsonDocument;
import org.bson.BsonDouble;
import org.bson.BsonInt32;
import org.bson.BsonInt64;
import org.bson.BsonString;
import org.bson.BsonType;
import org.bson.BsonValue;
import org.bson.types.Decimal128;

/** Every kind of index that we write, and seeded documents for them. */
final class KeyCases {
    static final BsonDocument ID = BsonDocument.parse("{v: 2, key: {_id: 1}, name: '_id_'}");

    static final List<BsonDocument> SPECS = Stream.concat(
                    Stream.of(ID),
                    Stream.of(
                                    "key: {a: 1}",
                                    "key: {a: -1.0}, hidden: true",
                                    "key: {a: 1}, expireAfterSeconds: 2147483647",
                                    "key: {a: 1}, unique: true",
                                    "key: {a: 1}, sparse: true",
                                    "key: {'0': 1}",
                                    "key: {a: 1}, collation: {locale: 'fr', strength: 2, numericOrdering: true}",
                                    "key: {a: 1, b: -1, c: 1}",
                                    "key: {b: -1, _id: 1}, unique: true, sparse: true",
                                    "key: {'a.b': 1}",
                                    "key: {'a.b': -1}, sparse: true",
                                    "key: {'a.b.c': 1, 'a.b.a': -1}",
                                    "key: {'a.a': 1, 'a.b': 1, c: 1}, sparse: true",
                                    "key: {a: 1, 'a.b': -1, 'a.b.a': 1}",
                                    "key: {'_id.a': 1}",
                                    "key: {'a.0': 1, 'a.1': -1}, sparse: true",
                                    "key: {'a.1.b': 1, 'a.b': 1, b: 1}",
                                    "key: {'a.b.0': 1}",
                                    "key: {a: 1, 'a.0': -1}",
                                    "key: {'a.1.1': 1, 'a.1': 1}, sparse: true",
                                    "key: {'a.1.a': 1, 'a.1.b.c': 1}",
                                    "key: {_id: 'hashed'}",
                                    "key: {a: 'hashed'}",
                                    "key: {b: -1, 'a.b': 'hashed', c: 1}, sparse: true",
                                    "key: {a: 1}, partialFilterExpression: {b: {$exists: true}}",
                                    "key: {a: 1}, partialFilterExpression: {a: {$gt: 1, $lte: 2.5}}, unique: true",
                                    "key: {'a.b': 1}, partialFilterExpression: {'a.b': {$type: 'number'}, c: null}",
                                    "key: {c: -1}, partialFilterExpression: {$or: [{a: {$in: ['x', 2, []]}}, {'b.0': 1}]}")
                            .map(options -> BsonDocument.parse("{v: 2, name: 'other', " + options + "}")))
            .toList();

    private KeyCases() {}

    /** Some have an {@code _id} of an unusual type, and a few of those are equal. */
    static List<byte[]> documents(long seed, int count) {
        Random random = new Random(seed);
        RandomDocuments source = new RandomDocuments(random);
        List<byte[]> documents = new ArrayList<>();
        while (documents.size() < count) {
            BsonValue value = random.nextInt(300) == 0 ? source.longValue() : source.value(1);
            boolean canBeId =
                    !value.isArray() && !value.isRegularExpression() && value.getBsonType() != BsonType.UNDEFINED;
            BsonValue id = random.nextInt(3) == 0 && canBeId ? value : Fields.of("a", value, "n", documents.size());
            documents.add(
                    switch (random.nextInt(4)) {
                        case 0 ->
                            RawDocument.of(Fields.of("_id", id, "a", source.number()))
                                    .copy();
                        case 1 ->
                            RawDocument.of(Fields.of("_id", id, "a", value)).copy();
                        default -> source.document(id);
                    });
        }
        return documents;
    }

    /** The server's sort decides which type of each number an index keeps. It has paths of its own for some orders. */
    static byte[] withEqualNumbers(Random random, int number) {
        return RawDocument.of(Fields.of(
                        "_id",
                        "e" + number,
                        "equal",
                        1,
                        "a",
                        Fields.of("b", equalNumbers(random)),
                        "b",
                        Fields.of("a", equalNumbers(random)),
                        "c",
                        1))
                .copy();
    }

    private static List<BsonValue> equalNumbers(Random random) {
        int count = random.nextInt(10, 30 << random.nextInt(6));
        int range = 1 + random.nextInt(count);
        List<Integer> values =
                new ArrayList<>(random.ints(count, 0, range).boxed().toList());
        if (random.nextInt(3) > 0) {
            values.sort(null);
            Collections.reverse(values.subList(random.nextBoolean() ? count : random.nextInt(2) * count / 2, count));
            for (int swaps = random.nextInt(4); swaps > 0; swaps--) {
                int at = random.nextInt(count);
                Collections.swap(values, at, Math.min(count - 1, at + random.nextInt(16)));
            }
        }
        return values.stream()
                .<BsonValue>map(value -> switch (random.nextInt(9)) {
                    case 0, 1 -> new BsonInt32(value);
                    case 2, 3 -> new BsonInt64(value);
                    case 4, 5 -> new BsonDouble(value);
                    case 6, 7 -> new BsonDecimal128(Decimal128.parse(value + ".0"));
                    default -> range % 4 == 0 ? new BsonString("T" + value) : new BsonInt32(value);
                })
                .toList();
    }

    static List<byte[]> writable(BsonDocument spec, List<byte[]> documents) {
        return documents.stream()
                .filter(document -> whyGivenUp(spec, document).isEmpty())
                .toList();
    }

    static Optional<String> whyGivenUp(BsonDocument spec, byte[] document) {
        IndexEntries entries = new IndexEntries(List.of(spec), (_, _) -> {});
        entries.add(document, 0, 1);
        return entries.givenUp(0);
    }
}
