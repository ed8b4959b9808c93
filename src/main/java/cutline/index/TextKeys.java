package cutline.index;

import com.google.common.base.Splitter;
import com.google.common.base.Utf8;
import com.google.common.collect.Iterables;
import cutline.base.Lossless;
import cutline.bson.BsonOutput;
import cutline.bson.Field;
import cutline.bson.Fields;
import cutline.bson.RawDocument;
import cutline.index.KnownWords.Language;
import cutline.index.KnownWords.Letter;
import cutline.index.KnownWords.Word;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.bson.BsonDocument;
import org.bson.BsonType;
import org.jspecify.annotations.Nullable;

/** The keys of a text index. It splits and scores the text, and asks a server only about characters and words that are new. */
final class TextKeys implements UsualKeys {
    /** The server shortens a long term, by a hash. */
    private static final int LONGEST_WORD = 64;
    /** A new word costs the server as much as listing ten words of a document, so text full of unique tokens goes there whole. */
    private static final int WORDS_FOR_A_NEW_ONE = 16;

    private static final int LEAST_NEW_WORDS = 256;
    /** The server finds a weight by the order of the paths, and misses some beside a character that sorts before the dot. */
    private static final Pattern PLAIN_PATH = Pattern.compile("[^\\x00-\\x2D]+");

    private final KeyServer server;
    private final KnownWords known;
    private final Language defaultLanguage;
    private final byte[] languageField;
    private final boolean readsAll;
    private final Weights weights = new Weights("");
    private final List<PlainPath> before;
    private final List<PlainPath> after;
    private final BsonOutput valuesBefore = new BsonOutput(0);
    private final BsonOutput valuesAfter = new BsonOutput(0);
    private final BsonOutput out = new BsonOutput(0);
    private final TermScores scores = new TermScores();
    private final Map<Language, NewWords> unknown = new LinkedHashMap<>();
    private int words;
    private int newWords;
    private boolean isCertain;

    /** One step of the indexed paths, and those below it. */
    private static final class Weights {
        private final byte[] name;
        private final List<Weights> below = new ArrayList<>();
        /** 0 unless a path ends here. */
        private double weight;

        Weights(String name) {
            this.name = Lossless.bytes(name);
        }

        void add(List<String> steps, double given) {
            if (steps.isEmpty()) {
                weight = given;
                return;
            }
            Weights fresh = new Weights(steps.getFirst());
            if (below.stream().noneMatch(each -> Arrays.equals(each.name, fresh.name))) {
                below.add(fresh);
            }
            Iterables.find(below, each -> Arrays.equals(each.name, fresh.name))
                    .add(steps.subList(1, steps.size()), given);
        }

        @Nullable
        Weights of(Field field) {
            for (Weights each : below) {
                if (field.isNamed(each.name)) {
                    return each;
                }
            }
            return null;
        }
    }

    private TextKeys(IndexSpec spec, BsonDocument definition, KeyServer server, KnownWords known) {
        this.server = server;
        this.known = known;
        defaultLanguage = known.in(Fields.text(definition, "default_language"));
        languageField = Lossless.bytes(Fields.text(definition, "language_override"));
        readsAll = definition.getDocument("weights").containsKey(IndexSpec.ANY_PATH);
        definition
                .getDocument("weights")
                .forEach((path, weight) -> weights.add(
                        Splitter.on('.').splitToList(path), weight.asNumber().doubleValue()));
        List<PlainPath> paths = PlainPath.allOf(spec.parts());
        before = paths.subList(0, spec.derivedPart());
        after = paths.subList(spec.derivedPart() + 2, paths.size());
    }

    static UsualKeys of(IndexSpec spec, BsonDocument definition, KeyServer server, KnownWords known) {
        boolean isPlain = definition.getDocument("weights").entrySet().stream()
                .allMatch(weight -> weight.getValue().isNumber()
                        && (weight.getKey().equals(IndexSpec.ANY_PATH)
                                ? weight.getValue().asNumber().doubleValue() == 1
                                : PLAIN_PATH.matcher(weight.getKey()).matches()));
        return isPlain ? new TextKeys(spec, definition, server, known) : NONE;
    }

    @Override
    public @Nullable List<RawDocument> of(RawDocument document) {
        valuesBefore.clear();
        valuesAfter.clear();
        scores.clear();
        isCertain = PlainPath.putAll(before, document, valuesBefore) && PlainPath.putAll(after, document, valuesAfter);
        visitFields(document, weights, defaultLanguage);
        if (!isCertain) {
            return null;
        }
        out.clear();
        scores.forEach(this::putKey);
        byte[] all = out.toBytes();
        List<RawDocument> keys = new ArrayList<>();
        for (int at = 0; at < all.length; at += RawDocument.int32(all, at)) {
            keys.add(new RawDocument(all, at));
        }
        return keys;
    }

    @Override
    public boolean learn() {
        boolean any = !unknown.isEmpty();
        unknown.values().forEach(each -> each.ask(server));
        unknown.clear();
        words = 0;
        newWords = 0;
        return any;
    }

    private void putKey(byte[] term, double score) {
        int start = out.startDocument();
        out.put(valuesBefore.array(), 0, valuesBefore.size());
        RawValues.startField(out, BsonType.STRING, "");
        out.putLittleEndian(term.length + 1L, Integer.BYTES);
        out.put(term, 0, term.length);
        out.put(0);
        RawValues.startField(out, BsonType.DOUBLE, "");
        out.putLittleEndian(Double.doubleToRawLongBits(score), Long.BYTES);
        out.put(valuesAfter.array(), 0, valuesAfter.size());
        out.endDocument(start);
    }

    /** A document may name its own language, which holds for all that is inside it. */
    private void visitFields(RawDocument document, @Nullable Weights here, Language outer) {
        Field named = document.find(languageField);
        if (named != null && (named.type() != BsonType.STRING || named.string().isEmpty())) {
            isCertain = false;
            return;
        }
        Language language = named == null ? outer : known.in(named.string());
        for (Field field : document) {
            isCertain &= field.valueStart() > field.start() + 2 && !RawValues.hasDottedName(field);
            Weights next = here == null ? null : here.of(field);
            if (readsAll ? !field.isNamed(languageField) : next != null) {
                visit(field, next, language);
            }
        }
    }

    private void visit(Field field, @Nullable Weights here, Language language) {
        double weight = here == null ? 0 : here.weight;
        if (field.type() == BsonType.STRING && (readsAll || weight > 0)) {
            split(field.bytes(), field.valueStart() + Integer.BYTES, field.end() - 1, language);
            scores.endString(
                    field.bytes(), field.valueStart() + Integer.BYTES, field.end() - 1, weight > 0 ? weight : 1);
        } else if (field.type() == BsonType.DOCUMENT && (readsAll || (here != null && !here.below.isEmpty()))) {
            visitFields(field.document(), here, language);
        } else if (field.type() == BsonType.ARRAY) {
            for (Field element : field.document()) {
                if (readsAll || element.type() != BsonType.ARRAY) {
                    visit(element, here, language);
                }
            }
        }
    }

    private void split(byte[] bytes, int from, int to, Language language) {
        if (!Utf8.isWellFormed(bytes, from, to - from)) {
            isCertain = false;
            return;
        }
        int start = from;
        for (int at = from; at < to; ) {
            int width = bytes[at] >= 0 ? 1 : Integer.numberOfLeadingZeros(~bytes[at]) - (Integer.SIZE - Byte.SIZE);
            int character = width == 1 ? bytes[at] : characterAt(bytes, at, width);
            if (character == 0 || character >= KnownWords.CHARACTERS) {
                isCertain = false;
                return;
            }
            Letter letter = language.letters[character];
            if (letter == null) {
                unknown.computeIfAbsent(language, NewWords::new).addCharacter(character);
                isCertain = false;
                start = at + width;
            } else if (letter == Letter.ENDS_WORD) {
                addWord(bytes, start, at, language);
                start = at + width;
            }
            at += width;
        }
        addWord(bytes, start, to, language);
    }

    /** Decodes UTF-8 in place, as a string for each character would cost more than all the rest. */
    private static int characterAt(byte[] bytes, int at, int width) {
        int character = bytes[at] & (0x7F >> width);
        for (int next = 1; next < width; next++) {
            character = (character << 6) | (bytes[at + next] & 0x3F);
        }
        return character;
    }

    private void addWord(byte[] bytes, int from, int to, Language language) {
        if (from == to) {
            return;
        }
        words++;
        Word word = language.find(bytes, from, to);
        if (word == null) {
            isCertain = false;
            if (to - from <= LONGEST_WORD
                    && newWords < LEAST_NEW_WORDS + words / WORDS_FOR_A_NEW_ONE
                    && unknown.computeIfAbsent(language, NewWords::new).addWord(bytes, from, to)) {
                newWords++;
            }
        } else if (word.term != null) {
            scores.add(word.term, word.termHash);
        }
    }
}
