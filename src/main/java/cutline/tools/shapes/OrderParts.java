package cutline.tools.shapes;

import cutline.lab.load.ShipmentDocuments;
import java.util.Date;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.bson.Document;

/** Makes the parts of the shapes' documents. The same number always gives the same parts. */
@SuppressWarnings("JavaUtilDate") // The driver's type for a date.
final class OrderParts {
    private static final long FIRST_MILLIS = 1_767_225_600_000L;
    private static final List<String> ENGLISH = vocabulary('a', 26);
    private static final List<String> RUSSIAN = vocabulary('а', 32);

    private final int number;
    private final SplittableRandom random;

    OrderParts(int number) {
        this.number = number;
        this.random = new SplittableRandom(number);
    }

    /** With a note of 880 characters it has 1 KB. */
    Document order(int noteChars) {
        return new Document("_id", number)
                .append("customer", below(1_000_000))
                .append("status", ENGLISH.get(below(6)))
                .append("at", at(number * 50L + below(1_000_000)))
                .append("weight", random.nextDouble(40))
                .append("n", 0)
                .append("note", prose(noteChars));
    }

    Document scan() {
        return new Document("at", at(random.nextLong(1L << 32)))
                .append("depot", "D" + below(900))
                .append("code", below(40))
                .append("by", below(100_000))
                .append("note", prose(30));
    }

    List<Document> scans(int count) {
        return list(count, _ -> scan());
    }

    /** Somewhere in western Europe. */
    List<Double> place() {
        return List.of(random.nextDouble(-5, 15), random.nextDouble(40, 55));
    }

    List<List<Double>> route() {
        List<Double> from = place();
        return list(10, stop -> List.of(from.get(0) + stop / 100.0, from.get(1) + random.nextDouble(0.02)));
    }

    String prose(int chars) {
        return text(ENGLISH, chars);
    }

    String russian(int chars) {
        return text(RUSSIAN, chars);
    }

    /** Phrases of common characters, with no spaces in them. */
    String chinese(int phrases) {
        return IntStream.range(0, phrases)
                .mapToObj(_ -> String.join(
                        "",
                        list(4 + below(12), _ -> Character.toString(0x4E00 + ShipmentDocuments.zipf(random, 3_000)))))
                .collect(Collectors.joining("，"));
    }

    String word() {
        return ENGLISH.get(ShipmentDocuments.zipf(random, ENGLISH.size()));
    }

    /** It occurs once. */
    String code() {
        return Long.toHexString(random.nextLong());
    }

    byte[] noise(int length) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        return bytes;
    }

    int below(int bound) {
        return random.nextInt(bound);
    }

    static Date at(long millis) {
        return new Date(FIRST_MILLIS + millis);
    }

    static <T> List<T> list(int count, IntFunction<T> numbered) {
        return IntStream.range(0, count).mapToObj(numbered).toList();
    }

    private String text(List<String> words, int chars) {
        StringBuilder text = new StringBuilder();
        while (text.length() < chars) {
            text.append(words.get(ShipmentDocuments.zipf(random, words.size()))).append(' ');
        }
        return text.toString();
    }

    private static List<String> vocabulary(char first, int letters) {
        return list(50_000, rank -> {
            StringBuilder word = new StringBuilder();
            for (int rest = rank * 7919 + 700; rest > 0; rest /= letters) {
                word.appendCodePoint(first + rest % letters);
            }
            return word.toString();
        });
    }
}
