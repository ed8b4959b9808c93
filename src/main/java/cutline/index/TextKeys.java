package cutline.index;

import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import cutline.base.Lossless;
import cutline.bson.Field;
import cutline.bson.Fields;
import cutline.bson.RawDocument;
import cutline.index.KnownWords.Language;
import cutline.index.KnownWords.Word;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import org.bson.BsonDocument;
import org.bson.BsonType;
import org.jspecify.annotations.Nullable;

/** The keys of a text index. It splits and scores the text, and asks a server only about characters and words that are new. */
final class TextKeys implements UsualKeys {
    /** The server finds a weight by the order of the paths, and misses some beside a character that sorts before the dot. */
    private static final Pattern PLAIN_PATH = Pattern.compile("[^\\x00-\\x2D]+");

    private final IndexSpec spec;
    private final KnownWords known;
    private final Language defaultLanguage;
    private final byte[] languageField;
    private final boolean readsAll;
    private final Weights weights = new Weights("");
    private final List<PlainPath> before;
    private final List<PlainPath> after;
    private final SplitText text;
    private final TermScores scores = new TermScores();
    private List<Indexed> strings = new ArrayList<>();
    private boolean isCertain;

    /** A string, and the numbers of its words in {@link #text}. */
    private record Indexed(Field string, double weight, int firstWord, int endOfWords) {}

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
        this.spec = spec;
        text = new SplitText(server);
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
    public List<@Nullable DocumentKeys> of(List<RawDocument> documents) {
        List<@Nullable DocumentKeys> keys = new ArrayList<>();
        do {
            keys.clear();
            text.clear();
            documents.forEach(document -> keys.add(split(document)));
        } while (text.askAboutCharacters());
        text.askAboutWords();
        return keys;
    }

    private @Nullable DocumentKeys split(RawDocument document) {
        RawDocument valuesBefore = PlainPath.valuesOf(before, document);
        RawDocument valuesAfter = PlainPath.valuesOf(after, document);
        if (valuesBefore == null || valuesAfter == null) {
            return null;
        }
        List<Indexed> own = new ArrayList<>();
        strings = own;
        isCertain = true;
        visitFields(document, weights, defaultLanguage);
        return isCertain ? (entries, index) -> emit(own, valuesBefore, valuesAfter, entries, index) : null;
    }

    private int emit(
            List<Indexed> all, RawDocument valuesBefore, RawDocument valuesAfter, EntryWriter entries, int index) {
        scores.clear();
        for (Indexed indexed : all) {
            text.fetchTerms(indexed.firstWord(), indexed.endOfWords());
            for (int number = indexed.firstWord(); number < indexed.endOfWords(); number++) {
                Word word = text.word(number);
                if (word.term != null) {
                    scores.add(word.term, word.termHash);
                }
            }
            Field string = indexed.string();
            scores.endString(string.bytes(), string.valueStart() + Integer.BYTES, string.end() - 1, indexed.weight());
        }
        scores.forEach((term, score) -> {
            KeyEncoder key = entries.startKey(null);
            if (!before.isEmpty()) {
                key.writeParts(valuesBefore, spec, 0);
            }
            key.writeName(term, term.length);
            key.writeDouble(Double.doubleToRawLongBits(score));
            if (!after.isEmpty()) {
                key.writeParts(valuesAfter, spec, before.size() + 2);
            }
            entries.emit(index, false);
        });
        return scores.count();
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
            int firstWord = text.count();
            isCertain &= text.add(field.bytes(), field.valueStart() + Integer.BYTES, field.end() - 1, language);
            strings.add(new Indexed(field, weight > 0 ? weight : 1, firstWord, text.count()));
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
}
