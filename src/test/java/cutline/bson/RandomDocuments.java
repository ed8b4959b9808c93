package cutline.bson;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.bson.BsonArray;
import org.bson.BsonBinary;
import org.bson.BsonDecimal128;
import org.bson.BsonDocument;
import org.bson.BsonDouble;
import org.bson.BsonInt32;
import org.bson.BsonInt64;
import org.bson.BsonNull;
import org.bson.BsonString;
import org.bson.BsonType;
import org.bson.BsonValue;
import org.bson.types.Decimal128;

/**
 * Seeded documents over the names a, b, c and 0, so that short paths often lead somewhere. A few have repeated fields,
 * arrays with named elements, or text that is not UTF-8.
 */
public final class RandomDocuments {
    private static final List<String> NAMES = List.of("a", "b", "c", "a", "b", "0");
    private static final List<BsonValue> COMMON = List.of(
            new BsonInt32(1),
            new BsonInt32(2),
            new BsonInt64(2),
            new BsonDouble(1),
            new BsonDouble(2.5),
            new BsonString("x"),
            new BsonString("y\uDCFC"),
            BsonNull.VALUE);

    private final Random random;
    private final RandomValues values;

    public RandomDocuments(Random random) {
        this.random = random;
        this.values = new RandomValues(random);
    }

    public byte[] document(BsonValue id) {
        BsonDocument document = new BsonDocument("_id", id);
        document.putAll(fields(3));
        byte[] bytes = RawDocument.of(document).copy();
        for (Field field : RawDocument.of(bytes)) {
            if (!field.name().equals("_id")) {
                nameSomeElements(field);
            }
        }
        return bytes;
    }

    public BsonValue value(int depth) {
        return switch (random.nextInt(depth > 0 ? 12 : 6)) {
            case 0, 1, 2 -> values.oneOf(COMMON);
            case 3, 4 -> values.value();
            case 5 -> number();
            case 6, 7, 8 -> fields(depth - 1);
            default ->
                new BsonArray(Stream.generate(() -> value(depth - 1))
                        .limit(random.nextInt(4))
                        .toList());
        };
    }

    /** Long enough for the longer forms of lengths and type bits. */
    public BsonValue longValue() {
        return switch (random.nextInt(3)) {
            case 0 -> new BsonBinary(new byte[random.nextInt(250, 260)]);
            case 1 -> new BsonString("x\0".repeat(random.nextInt(40, 9000)));
            default ->
                new BsonDocument(
                        "a",
                        new BsonArray(Stream.generate(() -> values.oneOf(COMMON))
                                .limit(random.nextInt(600, 900))
                                .toList()));
        };
    }

    /** From the whole range of each type, and decimals at and beside doubles. */
    public BsonValue number() {
        long whole = random.nextLong() >> random.nextInt(Long.SIZE);
        double real = random.nextBoolean()
                ? Math.scalb(random.nextDouble(-1, 1), random.nextInt(-1074, 1024))
                : Math.scalb((double) whole, -random.nextInt(12));
        BigDecimal digits = new BigDecimal(new BigInteger(random.nextInt(1, 113), random));
        return switch (random.nextInt(8)) {
            case 0 -> new BsonInt32((int) whole);
            case 1 -> new BsonInt64(whole);
            case 2 -> new BsonDouble(real);
            case 3 -> decimal(BigDecimal.valueOf(whole, random.nextInt(-2, 25)));
            case 4 -> decimal(new BigDecimal(real).round(new MathContext(values.oneOf(List.of(1, 15, 16, 17, 34)))));
            case 5 -> decimal(digits.scaleByPowerOfTen(random.nextInt(-40, 5)));
            case 6 -> decimal(digits.negate().scaleByPowerOfTen(random.nextInt(-400, 400)));
            default -> decimal(digits.scaleByPowerOfTen(values.oneOf(List.of(-6176, -6160, -1000, 1000, 6111))));
        };
    }

    private static BsonValue decimal(BigDecimal value) {
        return new BsonDecimal128(new Decimal128(value));
    }

    private BsonDocument fields(int depth) {
        BsonDocument document = new BsonDocument();
        for (int i = random.nextInt(5); i > 0; i--) {
            String name = values.oneOf(NAMES);
            document.put(document.containsKey(name) && random.nextInt(8) == 0 ? name + '\0' : name, value(depth));
        }
        return document;
    }

    private void nameSomeElements(Field field) {
        if (field.type().isContainer()) {
            field.document().forEach(this::nameSomeElements);
            if (random.nextInt(40) == 0) {
                field.bytes()[field.start()] = (byte) BsonType.ARRAY.getValue();
            }
        }
    }
}
