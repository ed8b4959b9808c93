package cutline.index;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import cutline.bson.Fields;
import cutline.bson.RawDocument;
import java.util.Iterator;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.BsonDouble;
import org.bson.BsonInt32;
import org.bson.BsonInt64;
import org.bson.BsonNull;
import org.bson.BsonString;
import org.bson.BsonValue;
import org.jspecify.annotations.Nullable;

/** Compares every key that {@link UsualKeys} makes of random prose, points and shapes with a server's, and requires it to make most. */
final class UsualCases {
    private static final int DOCUMENTS = Integer.getInteger("usualDocuments", 1_500);
    private static final String TEXT =
            "default_language: 'english', language_override: 'tongue', textIndexVersion: 3, ";
    private static final List<String> SPECS = List.of(
            TEXT + "key: {_fts: 'text', _ftsx: 1}, weights: {a: 3, 'a.b': 7, ab: 1, 'b.a.b': 99999}",
            TEXT + "key: {'k.n': 1, _fts: 'text', _ftsx: 1, m: 1}, weights: {'$**': 1, 'a.b': 7, b: 2}",
            "key: {g: '2dsphere'}, '2dsphereIndexVersion': 3, finestIndexedLevel: 12",
            "key: {'k.n': 1, 'k.g': '2dsphere', m: 1}, '2dsphereIndexVersion': 3",
            "key: {s: '2dsphere'}, '2dsphereIndexVersion': 3",
            "key: {m: -1, s: '2dsphere', 'k.n': 1}, '2dsphereIndexVersion': 3",
            "key: {p: '2d', 'k.n': 1}",
            "key: {p: '2d'}, bits: 32",
            "key: {p: '2d'}, bits: 1");
    private static final List<String> LANGUAGES =
            List.of("none", "en", "English", "french", "turkish", "russian", "de", "finnish");
    private static final List<String> WORDS = Splitter.on(' ')
            .splitToList(
                    "the The THE run Running runs don't l'eau cats' a10 3.5 e-mail x_y ^ ` \u0301 e\u0301t\u00e9 \u00c9T\u00c9 Stra\u00dfe"
                            + " \u0130STANBUL I\u015eIK \u041a\u043e\u0448\u043a\u0438 \u0438 \u4e2d\u6587 \ud83d\ude00 \u03a3\u039f\u03a3 le und");

    private static final List<String> SUFFIXES =
            List.of("s", "e", "ed", "ing", "ly", "li", "y", "i", "tion", "al", "ic", "er", "ism", "ent", "ness", "en");

    private final Random random;

    private UsualCases(long seed) {
        random = new Random(seed);
    }

    static void assertAllAreTheServers(KeyServer server, long seed) {
        List<RawDocument> documents =
                Stream.generate(new UsualCases(seed)::document).limit(DOCUMENTS).toList();
        SPECS.forEach(spec -> compare(BsonDocument.parse("{name: 'usual', " + spec + "}"), documents, server));
        assertPhrasesAreAskedTogether(server);
    }

    /** Chinese has no spaces, so each phrase is a word that occurs once. */
    private static void assertPhrasesAreAskedTogether(KeyServer server) {
        String phrases = IntStream.range(0, 1_000)
                .mapToObj(number -> Integer.toString(number)
                        .chars()
                        .mapToObj(digit -> Character.toString(0x4E00 + digit))
                        .collect(Collectors.joining()))
                .collect(Collectors.joining(" "));
        BsonDocument definition = BsonDocument.parse("{name: 'usual', " + SPECS.getFirst() + "}");
        List<RawDocument> documents = List.of(RawDocument.of(Fields.of("a", phrases)));
        AtomicLong strings = new AtomicLong();
        KeyServer counting = command -> {
            strings.addAndGet(Pattern.compile("\"t\": \"")
                    .matcher(command.toJson())
                    .results()
                    .count());
            return server.aggregate(command);
        };

        compare(definition, documents, counting);

        assertThat(strings.get()).isBetween(1L, 100L);
    }

    private static void compare(BsonDocument definition, List<RawDocument> documents, KeyServer server) {
        IndexSpec spec = IndexSpec.of(definition);
        UsualKeys usual = spec.kind() == IndexSpec.Kind.TEXT
                ? TextKeys.of(spec, definition, server, new KnownWords(64 << 20))
                : GeoKeys.of(spec, definition);
        Iterator<List<RawDocument>> listed = new KeyQuestion(
                        server, definition.getDocument("key"), spec.kind().optionsIn(definition))
                .ask(Lists.transform(documents, RawDocument::copy))
                .iterator();
        int made = 0;
        for (List<RawDocument> some : Lists.partition(documents, 50)) {
            Iterator<@Nullable DocumentKeys> own = usual.of(some).iterator();
            for (RawDocument document : some) {
                List<RawDocument> theirs = listed.next();
                DocumentKeys ours = own.next();
                if (ours != null) {
                    made++;
                    assertThat(AskedKeys.comparable(ours))
                            .as(() -> definition + " of " + document.decode())
                            .isEqualTo(AskedKeys.comparable(new ListedKeys(spec, theirs)));
                }
            }
        }
        assertThat(made)
                .as("documents whose keys were made for %s", definition)
                .isGreaterThan(documents.size() * 3 / 4);
    }

    private RawDocument document() {
        BsonDocument document = prose(3);
        document.putAll(Fields.of(
                "s",
                new RandomShapes(random).shape(),
                "g",
                place(),
                "p",
                oneOf(List.of(pair(), pair(), BsonNull.VALUE))));
        if (random.nextInt(5) > 0) {
            document.putAll(Fields.of(
                    "k",
                    Fields.of("n", oneOf(List.of(degrees(5), text(), BsonNull.VALUE)), "g", place()),
                    "m",
                    degrees(5)));
        }
        return RawDocument.of(document);
    }

    private BsonDocument prose(int depth) {
        BsonDocument document = new BsonDocument();
        for (String name : List.of("a", "tongue", "b", "ab", "other")) {
            if (random.nextInt(3) > 0) {
                document.put(name, name.equals("tongue") ? new BsonString(oneOf(LANGUAGES)) : value(depth));
            }
        }
        return document;
    }

    private BsonValue value(int depth) {
        return switch (random.nextInt(depth == 0 ? 3 : 6)) {
            case 0, 1 -> text();
            case 2 -> new BsonInt32(1);
            case 3 -> new BsonArray(List.of(value(depth - 1), value(depth - 1)));
            default -> prose(depth - 1);
        };
    }

    private BsonValue text() {
        StringBuilder text = new StringBuilder(oneOf(WORDS));
        for (int words = random.nextInt(random.nextInt(100) == 0 ? 1_000 : 6); words > 0; words--) {
            int character = random.nextInt(1, random.nextInt(8) == 0 ? 0x3100 : 0x80);
            text.appendCodePoint(random.nextInt(10) == 0 ? character : ' ')
                    .append(words > 500 ? "w" + words : random.nextInt(3) == 0 ? token() : oneOf(WORDS));
        }
        return new BsonString(text.toString());
    }

    /** Many are codes, and many are the stem of another. */
    private String token() {
        StringBuilder token = new StringBuilder(oneOf(List.of("TL3", "I9aue", "geYa", "rela", "7", "x".repeat(140))));
        for (int parts = random.nextInt(4); parts > 0; parts--) {
            token.append(
                    switch (random.nextInt(4)) {
                        case 0 -> Character.toString(random.nextInt('A', 'z' + 1));
                        case 1 -> Integer.toString(random.nextInt(3));
                        default -> oneOf(SUFFIXES);
                    });
        }
        return token.toString();
    }

    private BsonValue place() {
        BsonArray at = pair();
        return oneOf(List.of(
                at,
                Fields.of("lng", at.get(0), "lat", at.get(1)),
                Fields.of("type", "Point", "coordinates", at),
                Fields.of("coordinates", at, "_id", 1, "type", "Point"),
                BsonNull.VALUE));
    }

    private BsonArray pair() {
        return new BsonArray(List.of(degrees(180), degrees(90)));
    }

    private BsonValue degrees(int most) {
        int whole = random.nextInt(-most, most + 1);
        return oneOf(
                List.of(new BsonInt32(whole), new BsonInt64(whole), new BsonDouble(random.nextDouble(-most, most))));
    }

    private <T> T oneOf(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
