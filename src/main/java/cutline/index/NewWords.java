package cutline.index;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.collect.Lists;
import cutline.bson.BsonOutput;
import cutline.bson.Field;
import cutline.bson.Fields;
import cutline.bson.RawDocument;
import cutline.index.KnownWords.Language;
import cutline.index.KnownWords.Letter;
import cutline.index.KnownWords.Word;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.bson.BsonDocument;
import org.bson.BsonType;
import org.jspecify.annotations.Nullable;

/**
 * The characters and words of one language that a thread has met and must ask a server about. Text is held with a character
 * for each byte. See journal/words-and-shapes.md.
 */
final class NewWords {
    private static final String FIELD = "t";
    /** Most of a server's cost for a word by itself is for its string. */
    private static final int WORDS_A_STRING = 256;
    /** One command then takes a server about as long as it does with documents of prose. */
    private static final int STRINGS_A_COMMAND = 32;

    private static final int LONGEST_KEPT_WORD = 64;

    /** Accented and Cyrillic letters take two bytes, and their words mostly change. Those of scripts such as Chinese do not. */
    private static final CharMatcher STARTS_TWO_BYTES = CharMatcher.inRange('\u00C2', '\u00DF');

    private final Language language;
    private final KeyQuestion question;
    private final Set<Integer> characters = new LinkedHashSet<>();
    private final Map<String, NewWord> words = new LinkedHashMap<>();

    static final class NewWord {
        private final String text;
        /** Its term, if nothing but its case changes. */
        private final String guess;

        private boolean isRepeated;
        private @Nullable Word answer;

        private NewWord(String text) {
            this.text = text;
            this.guess = Ascii.toLowerCase(text);
        }

        /** After {@link #ask}. */
        Word answer() {
            return requireNonNull(answer);
        }
    }

    NewWords(Language language, KeyServer server) {
        this.language = language;
        BsonDocument options = Fields.of(
                "weights",
                Fields.of(FIELD, 1),
                "default_language",
                language.name,
                "language_override",
                "language",
                "textIndexVersion",
                3);
        question = new KeyQuestion(server, Fields.of("_fts", "text", "_ftsx", 1), options);
    }

    void addCharacter(int character) {
        characters.add(character);
    }

    NewWord addWord(byte[] bytes, int from, int to) {
        int before = words.size();
        NewWord word = words.computeIfAbsent(new String(bytes, from, to - from, ISO_8859_1), NewWord::new);
        word.isRepeated = words.size() == before;
        return word;
    }

    /** Returns whether there were any. */
    boolean askAboutCharacters() {
        // No language stems a number, or takes one for a stop word.
        Iterator<List<RawDocument>> between = question.ask(characters.stream()
                        .map(each -> RawDocument.of(Fields.of(FIELD, "11" + Character.toString(each) + "22"))
                                .copy())
                        .toList())
                .iterator();
        for (int character : characters) {
            language.letters[character] = between.next().size() == 2 ? Letter.ENDS_WORD : Letter.IN_WORD;
        }
        return !characters.isEmpty();
    }

    void ask() {
        Map<String, NewWord> unchanged = askTogether();
        List<NewWord> alone = words.values().stream()
                .filter(word -> !word.equals(unchanged.get(word.guess)))
                .toList();
        while (!alone.isEmpty()) {
            alone = askAlone(alone, unchanged);
        }
        unchanged.forEach((term, word) -> answer(word, term));
    }

    /**
     * A string's terms do not say which word gave each. Returns, by its lower case, each word that is among them. Unless one
     * of the other words gave that term, those words give just those terms, and so each its own: no stemmer goes in a circle.
     */
    private Map<String, NewWord> askTogether() {
        Map<String, NewWord> guesses = HashMap.newHashMap(words.size());
        words.values().stream()
                .filter(word -> STARTS_TWO_BYTES.matchesNoneOf(word.text))
                .forEach(word -> guesses.putIfAbsent(word.guess, word));
        List<byte[]> strings = Lists.partition(List.copyOf(guesses.values()), WORDS_A_STRING).stream()
                .map(some -> holding(some.stream().map(word -> word.text).collect(Collectors.joining(" "))))
                .toList();
        Set<String> terms = HashSet.newHashSet(words.size());
        for (List<byte[]> some : Lists.partition(strings, STRINGS_A_COMMAND)) {
            question.ask(some).forEach(keys -> keys.forEach(key -> terms.add(textOf(key.first()))));
        }
        guesses.keySet().retainAll(terms);
        return guesses;
    }

    /** Takes out of {@code unchanged}, and returns, the words whose term one of these turns out to give. */
    private List<NewWord> askAlone(List<NewWord> some, Map<String, NewWord> unchanged) {
        List<NewWord> inDoubt = new ArrayList<>();
        Iterator<List<RawDocument>> answers = question.ask(
                        some.stream().map(word -> holding(word.text)).toList())
                .iterator();
        for (NewWord word : some) {
            List<RawDocument> keys = answers.next();
            if (keys.size() > 1) {
                throw new NotWritable("a word that the server splits where Cutline would not");
            }
            String term = keys.isEmpty() ? null : textOf(keys.getFirst().first());
            answer(word, term);
            NewWord other = unchanged.remove(term);
            if (other != null) {
                inDoubt.add(other);
            }
        }
        return inDoubt;
    }

    /** A word is kept from its second sighting, as unique tokens would only push others out. */
    private void answer(NewWord word, @Nullable String term) {
        word.answer =
                new Word(language, word.text.getBytes(ISO_8859_1), term == null ? null : term.getBytes(ISO_8859_1));
        if (word.text.length() <= LONGEST_KEPT_WORD && (word.isRepeated || language.meetsAgain(word.answer))) {
            language.add(word.answer);
        }
    }

    private static byte[] holding(String text) {
        BsonOutput out = new BsonOutput(text.length() + Long.SIZE);
        int start = out.startDocument();
        RawValues.startField(out, BsonType.STRING, FIELD);
        out.putLittleEndian(text.length() + 1L, Integer.BYTES);
        out.put(text.getBytes(ISO_8859_1), 0, text.length());
        out.put(0);
        out.endDocument(start);
        return out.toBytes();
    }

    private static String textOf(Field string) {
        int text = string.valueStart() + Integer.BYTES;
        return new String(string.bytes(), text, string.end() - 1 - text, ISO_8859_1);
    }
}
