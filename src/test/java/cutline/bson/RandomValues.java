package cutline.bson;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.bson.BsonArray;
import org.bson.BsonBinary;
import org.bson.BsonBoolean;
import org.bson.BsonDateTime;
import org.bson.BsonDbPointer;
import org.bson.BsonDecimal128;
import org.bson.BsonDocument;
import org.bson.BsonDouble;
import org.bson.BsonInt32;
import org.bson.BsonInt64;
import org.bson.BsonJavaScript;
import org.bson.BsonJavaScriptWithScope;
import org.bson.BsonMaxKey;
import org.bson.BsonMinKey;
import org.bson.BsonNull;
import org.bson.BsonObjectId;
import org.bson.BsonRegularExpression;
import org.bson.BsonString;
import org.bson.BsonSymbol;
import org.bson.BsonTimestamp;
import org.bson.BsonUndefined;
import org.bson.BsonValue;
import org.bson.types.Decimal128;
import org.bson.types.ObjectId;

/** Seeded values of every BSON type, drawn from small sets so that equal and nearly equal ones are common. */
public record RandomValues(Random random) {
    private static final List<String> EDGES = List.of(
            "0",
            "1",
            "0.1",
            "0.5",
            "1.5",
            "2.5",
            "255",
            "256",
            "255.5",
            "2147483647",
            "2147483648",
            "9007199254740992",
            "9007199254740993",
            "9223372036854775807",
            "9223372036854775808",
            "9223372036854775807.5",
            "18446744073709551615",
            "18446744073709551616",
            "1E+300",
            "1E-300",
            "5E-324",
            "1E+400",
            "1E-400");
    private static final List<String> SPECIAL = List.of("NaN", "Infinity", "-Infinity", "-0.0");

    public BsonValue value() {
        return value(2);
    }

    public <T> T oneOf(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    public BsonDocument document(int depth) {
        BsonDocument document = new BsonDocument();
        for (int i = random.nextInt(4); i > 0; i--) {
            document.put(oneOf(List.of("a", "b", "c", "ab", "0", "é")), value(depth - 1));
        }
        return document;
    }

    private BsonValue value(int depth) {
        return switch (random.nextInt(depth > 0 ? 26 : 20)) {
            case 0 -> oneOf(List.of(new BsonMinKey(), new BsonMaxKey(), BsonNull.VALUE, new BsonUndefined()));
            case 1 -> BsonBoolean.valueOf(random.nextBoolean());
            case 2, 3 -> new BsonString(text());
            case 4 -> new BsonSymbol(text());
            case 5 -> new BsonBinary(oneOf(List.of((byte) 0, (byte) 1, (byte) 0x80)), bytes(random.nextInt(3)));
            case 6 -> new BsonObjectId(new ObjectId(bytes(12)));
            case 7 -> new BsonDateTime(random.nextLong() >> random.nextInt(64));
            case 8 -> new BsonTimestamp(random.nextLong() >> random.nextInt(64) | 1);
            case 9 -> new BsonRegularExpression(text().replace("\0", ""), oneOf(List.of("", "i", "im")));
            case 10 -> new BsonDbPointer(text().replace("\0", ""), new ObjectId(bytes(12)));
            case 11 -> new BsonJavaScript(text());
            case 20, 21, 22 -> document(depth);
            case 23, 24 ->
                new BsonArray(Stream.generate(() -> value(depth - 1))
                        .limit(random.nextInt(4))
                        .toList());
            case 25 -> new BsonJavaScriptWithScope(text().replace("\0", ""), document(depth));
            default -> number();
        };
    }

    private BsonValue number() {
        if (random.nextInt(12) == 0) {
            String special = oneOf(SPECIAL);
            return random.nextBoolean()
                    ? new BsonDouble(Double.parseDouble(special))
                    : new BsonDecimal128(Decimal128.parse(special));
        }
        BigDecimal magnitude = random.nextBoolean()
                ? new BigDecimal(oneOf(EDGES))
                : BigDecimal.valueOf(random.nextLong() >> random.nextInt(64), random.nextInt(-3, 6));
        BigDecimal value = random.nextBoolean() ? magnitude : magnitude.negate();
        return switch (random.nextInt(4)) {
            case 0 -> new BsonInt32(value.intValue());
            case 1 -> new BsonInt64(value.longValue());
            case 2 -> new BsonDouble(value.doubleValue());
            default -> new BsonDecimal128(new Decimal128(value.round(MathContext.DECIMAL128)));
        };
    }

    private String text() {
        StringBuilder text = new StringBuilder();
        for (int i = random.nextInt(4); i > 0; i--) {
            text.append(oneOf(List.of("a", "B", "\0", "\1", "é", "\uFFFD", "\uD83D\uDE9A")));
        }
        return text.toString();
    }

    private byte[] bytes(int length) {
        byte[] bytes = new byte[length];
        for (int i = 0; i < length; i++) {
            bytes[i] = (byte) oneOf(List.of(0, 1, 0x80, 0xFF)).intValue();
        }
        return bytes;
    }
}
