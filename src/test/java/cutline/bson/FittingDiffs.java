package cutline.bson;

import com.google.common.collect.ImmutableList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.bson.BsonArray;
import org.bson.BsonBinary;
import org.bson.BsonBoolean;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonInt64;
import org.bson.BsonNull;
import org.bson.BsonString;
import org.bson.BsonValue;

/** Seeded diffs such as updates log: each fits the document that it is made for, and leaves {@code _id} alone. */
public record FittingDiffs(Random random) {
    private static final int DEPTH = 3;

    public byte[] document(int fields) {
        BsonDocument document = new BsonDocument("_id", new BsonInt32(1));
        document.putAll(fields(fields, DEPTH));
        return RawDocument.of(document).copy();
    }

    public byte[] diffOf(byte[] document) {
        return RawDocument.of(ofDocument(RawDocument.of(document), DEPTH)).copy();
    }

    private BsonDocument ofDocument(RawDocument document, int depth) {
        List<Field> fields = fieldsOf(document);
        BsonDocument diff = new BsonDocument();
        Stream.generate(() -> fields.isEmpty() || random.nextInt(5) == 0
                        ? name()
                        : oneOf(fields).name())
                .limit(random.nextInt(1, 4))
                .distinct()
                .filter(name -> !name.equals("_id"))
                .forEach(name -> {
                    Field field = document.find(name);
                    if (field != null && field.type().isContainer() && random.nextInt(8) > 0) {
                        diff.put("s" + name, nested(field, depth - 1));
                    } else if (field != null && field.rank() == Field.BINARY_RANK && random.nextInt(4) > 0) {
                        int kept = random.nextInt(field.binaryLength() + 1);
                        section(diff, "b").put(name, Fields.of("o", kept, "d", binary()));
                    } else {
                        section(diff, oneOf(List.of("d", "u", "u", "i"))).put(name, value(depth));
                    }
                });
        return diff;
    }

    private BsonDocument nested(Field field, int depth) {
        if (field.rank() == Field.DOCUMENT_RANK) {
            return ofDocument(field.document(), depth);
        }
        List<Field> elements = fieldsOf(field.document());
        BsonDocument diff = new BsonDocument("a", BsonBoolean.TRUE);
        if (random.nextInt(5) == 0) {
            diff.put("l", new BsonInt32(random.nextInt(elements.size() + 3)));
        }
        random.ints(random.nextInt(3), 0, elements.size() + 3)
                .sorted()
                .distinct()
                .forEach(index -> {
                    if (index < elements.size() && elements.get(index).type().isContainer() && random.nextInt(4) > 0) {
                        diff.put("s" + index, nested(elements.get(index), depth - 1));
                    } else {
                        diff.put("u" + index, value(depth));
                    }
                });
        return diff;
    }

    private BsonValue value(int depth) {
        return switch (random.nextInt(depth > 0 ? 8 : 5)) {
            case 0 -> new BsonInt32(random.nextInt());
            case 1 -> new BsonInt64(random.nextLong());
            case 2 -> new BsonString("x".repeat(random.nextInt(40)));
            case 3 -> binary();
            case 4 -> BsonNull.VALUE;
            case 5 -> fields(random.nextInt(6), depth - 1);
            default ->
                new BsonArray(Stream.generate(() -> value(depth - 1))
                        .limit(random.nextInt(12))
                        .toList());
        };
    }

    private BsonDocument fields(int count, int depth) {
        BsonDocument document = new BsonDocument();
        Stream.generate(this::name).limit(count).forEach(name -> document.put(name, value(depth)));
        return document;
    }

    private BsonBinary binary() {
        byte[] bytes = new byte[random.nextInt(20)];
        random.nextBytes(bytes);
        return new BsonBinary((byte) 0x80, bytes);
    }

    private String name() {
        return "n" + random.nextInt(1 << random.nextInt(9));
    }

    private <T> T oneOf(List<T> all) {
        return all.get(random.nextInt(all.size()));
    }

    private static BsonDocument section(BsonDocument diff, String kind) {
        return diff.computeIfAbsent(kind, _ -> new BsonDocument()).asDocument();
    }

    private static List<Field> fieldsOf(RawDocument document) {
        return ImmutableList.copyOf(document);
    }
}
