package cutline.index;

import static java.nio.charset.StandardCharsets.UTF_8;

import cutline.bson.Field;
import cutline.bson.Fields;
import cutline.bson.RawDocument;
import cutline.index.KnownWords.Language;
import cutline.index.KnownWords.Letter;
import java.util.Arrays;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.bson.BsonDocument;

/** The characters and words of one language that a thread has met and must ask a server about. */
final class NewWords {
    private static final String FIELD = "t";

    private final Language language;
    private final Set<Integer> characters = new LinkedHashSet<>();
    private final Set<String> words = new LinkedHashSet<>();

    NewWords(Language language) {
        this.language = language;
    }

    void addCharacter(int character) {
        characters.add(character);
    }

    /** Returns false if it has been added already. */
    boolean addWord(byte[] bytes, int from, int to) {
        return words.add(new String(bytes, from, to - from, UTF_8));
    }

    void ask(KeyServer server) {
        BsonDocument options = Fields.of(
                "weights",
                Fields.of(FIELD, 1),
                "default_language",
                language.name,
                "language_override",
                "language",
                "textIndexVersion",
                3);
        KeyQuestion question = new KeyQuestion(server, Fields.of("_fts", "text", "_ftsx", 1), options);
        // No language stems a number, or takes one for a stop word.
        Iterator<List<RawDocument>> between =
                keysOf(characters.stream().map(each -> "11" + Character.toString(each) + "22"), question);
        for (int character : characters) {
            language.letters[character] = between.next().size() == 2 ? Letter.ENDS_WORD : Letter.IN_WORD;
        }
        Iterator<List<RawDocument>> alone = keysOf(words.stream(), question);
        for (String word : words) {
            List<RawDocument> keys = alone.next();
            if (keys.size() > 1) {
                throw new NotWritable("a word that the server splits where Cutline would not");
            }
            language.add(
                    word.getBytes(UTF_8),
                    keys.isEmpty() ? null : textOf(keys.getFirst().first()));
        }
    }

    private static Iterator<List<RawDocument>> keysOf(Stream<String> texts, KeyQuestion question) {
        return question.ask(
                        texts.map(text -> RawDocument.of(Fields.of(FIELD, text)).copy())
                                .toList())
                .iterator();
    }

    private static byte[] textOf(Field string) {
        return Arrays.copyOfRange(string.bytes(), string.valueStart() + Integer.BYTES, string.end() - 1);
    }
}
