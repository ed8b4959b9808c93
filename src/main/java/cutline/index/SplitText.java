package cutline.index;

import com.google.common.base.Utf8;
import cutline.index.KnownWords.Language;
import cutline.index.KnownWords.Letter;
import cutline.index.KnownWords.Word;
import cutline.index.NewWords.NewWord;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The words of some strings, one after another. A server is asked about all the new ones at once. */
final class SplitText {
    /** The server shortens a term of over 256 bytes, by a hash, and lower case can be half as long again. */
    private static final int LONGEST_WORD = 160;

    private static final int USUAL_WORDS = 256;
    private static final int LOOKED_UP_TOGETHER = 128;
    /** They bound the memory. Hardly anything but one text of megabytes reaches them. */
    private static final int MOST_WORDS = 1 << 19;

    private static final int MOST_GAPS = 1 << 16;

    private final KeyServer server;
    private final Map<Language, NewWords> unknown = new LinkedHashMap<>();
    private final List<Gap> gaps = new ArrayList<>();
    private Word[] words = new Word[USUAL_WORDS];
    private int count;

    /** Where the words start and end that have been split off and not yet looked up. */
    private final int[] starts = new int[LOOKED_UP_TOGETHER];

    private final int[] ends = new int[LOOKED_UP_TOGETHER];
    private final @Nullable Word[] likeliest = new Word[LOOKED_UP_TOGETHER];
    /** Nothing reads it. It keeps the compiler from leaving out the reads that fill the processor's cache. */
    private final int[] fetched = new int[LOOKED_UP_TOGETHER];

    private int waiting;

    private record Gap(int number, NewWord word) {}

    SplitText(KeyServer server) {
        this.server = server;
    }

    void clear() {
        unknown.clear();
        gaps.clear();
        count = 0;
    }

    int count() {
        return count;
    }

    /** After {@link #askAboutWords}. */
    Word word(int number) {
        return words[number];
    }

    /** Brings the terms of those words into the processor's cache. */
    void fetchTerms(int first, int end) {
        for (int number = first; number < end; number++) {
            byte[] term = words[number].term;
            fetched[number % LOOKED_UP_TOGETHER] = term == null ? 0 : term.length;
        }
    }

    /** Returns whether there were new ones. The strings must then be split again. */
    boolean askAboutCharacters() {
        boolean any = false;
        for (NewWords each : unknown.values()) {
            any |= each.askAboutCharacters();
        }
        return any;
    }

    void askAboutWords() {
        unknown.values().forEach(NewWords::ask);
        gaps.forEach(gap -> words[gap.number()] = gap.word().answer());
    }

    /** Returns false if only a server can split it. */
    boolean add(byte[] bytes, int from, int to, Language language) {
        if (!Utf8.isWellFormed(bytes, from, to - from)) {
            return false;
        }
        boolean isCertain = true;
        int start = from;
        waiting = 0;
        for (int at = from; at < to; ) {
            int width = bytes[at] >= 0 ? 1 : Integer.numberOfLeadingZeros(~bytes[at]) - (Integer.SIZE - Byte.SIZE);
            int character = width == 1 ? bytes[at] : characterAt(bytes, at, width);
            if (character == 0 || character >= KnownWords.CHARACTERS) {
                return false;
            }
            Letter letter = language.letters[character];
            if (letter != Letter.IN_WORD) {
                if (letter == null) {
                    unknownIn(language).addCharacter(character);
                } else {
                    isCertain &= addWord(bytes, start, at, language);
                }
                start = at + width;
            }
            at += width;
        }
        isCertain &= addWord(bytes, start, to, language);
        return lookUp(bytes, language) && isCertain;
    }

    /** Decodes UTF-8 in place, as a string for each character would cost more than all the rest. */
    private static int characterAt(byte[] bytes, int at, int width) {
        int character = bytes[at] & (0x7F >> width);
        for (int next = 1; next < width; next++) {
            character = (character << 6) | (bytes[at + next] & 0x3F);
        }
        return character;
    }

    private boolean addWord(byte[] bytes, int from, int to, Language language) {
        if (from == to || to - from > LONGEST_WORD) {
            return from == to;
        }
        starts[waiting] = from;
        ends[waiting++] = to;
        return waiting < LOOKED_UP_TOGETHER || lookUp(bytes, language);
    }

    /** Known words lie all over the memory. A loop for each step lets the processor wait for many of them at once. */
    private boolean lookUp(byte[] bytes, Language language) {
        int some = waiting;
        waiting = 0;
        if (count > MOST_WORDS || gaps.size() > MOST_GAPS) {
            return false;
        }
        if (count + some > words.length) {
            words = Arrays.copyOf(words, 2 * words.length);
        }
        for (int each = 0; each < some; each++) {
            likeliest[each] = language.likeliest(bytes, starts[each], ends[each]);
        }
        for (int each = 0; each < some; each++) {
            Word word = likeliest[each];
            fetched[each] = word == null ? 0 : word.termHash;
        }
        for (int each = 0; each < some; each++, count++) {
            Word word = likeliest[each];
            if (word == null || !word.is(language, bytes, starts[each], ends[each])) {
                word = language.find(bytes, starts[each], ends[each]);
            }
            if (word == null) {
                gaps.add(new Gap(count, unknownIn(language).addWord(bytes, starts[each], ends[each])));
            } else {
                words[count] = word;
            }
        }
        return true;
    }

    private NewWords unknownIn(Language language) {
        return unknown.computeIfAbsent(language, _ -> new NewWords(language, server));
    }
}
