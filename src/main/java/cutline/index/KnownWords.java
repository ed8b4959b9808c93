package cutline.index;

import com.google.common.base.Ascii;
import com.google.common.base.Suppliers;
import cutline.bson.RawDocument;
import java.util.Arrays;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What a server has said of characters and words, by language. Cutline has no stemmer, stop words or Unicode tables of its
 * own, as none in Java gives the server's terms. Threads share this without locks: a lost write only costs a question.
 */
public final class KnownWords {
    /** Characters from here on are rare, and left to the server. */
    static final int CHARACTERS = 0x20000;

    private static final int BYTES_A_WORD = 128;
    private static final int MOST_WORDS = 1 << 22;
    /** A word may lie in any of this many neighbouring slots. */
    private static final int WAYS = 4;

    /** A bit for each letter, of either case, in which an English stemmer's suffix can end. */
    private static final int LAST_OF_SUFFIXES =
            "cdegilmnrsty".chars().map(letter -> 1 << letter).sum();

    private static final int LOWER_CASE_BIT = 0x20;

    private final Supplier<@Nullable Word[]> slots;
    /** The hashes of words that have been met once. */
    private final Supplier<int[]> sightings;

    private final Map<String, Language> languages = new ConcurrentHashMap<>();

    enum Letter {
        IN_WORD,
        ENDS_WORD
    }

    /** Its fields are final, so a thread that sees it at all sees it whole. */
    static final class Word {
        private final Language language;
        private final byte[] text;
        private final int hash;
        private final int length;
        private final long head;
        /** Null for a stop word. */
        final byte @Nullable [] term;

        final int termHash;

        Word(Language language, byte[] text, byte @Nullable [] term) {
            this.language = language;
            this.text = text;
            this.length = text.length;
            this.head = head(text, 0, length);
            this.hash = hash(language.seed + head, text, 0, length);
            this.term = Arrays.equals(text, term) ? text : term;
            this.termHash = term == null ? 0 : hash(head(term, 0, term.length), term, 0, term.length);
        }

        boolean is(Language in, byte[] bytes, int from, int to) {
            return head == head(bytes, from, to)
                    && length == to - from
                    && language.equals(in)
                    && (length <= Long.BYTES || Arrays.equals(text, 0, length, bytes, from, to));
        }
    }

    /** One language's part of what is known. */
    static final class Language {
        final String name;
        /** Null where the server has not been asked. */
        final @Nullable Letter[] letters = new Letter[CHARACTERS];

        private final int seed;
        private final boolean isEnglishOrNone;
        private final @Nullable Word[] slots;
        private final int[] sightings;

        private Language(String name, @Nullable Word[] slots, int[] sightings) {
            this.sightings = sightings;
            this.name = name;
            this.seed = name.hashCode();
            this.isEnglishOrNone = Set.of("english", "en", "none").contains(name);
            this.slots = slots;
        }

        @Nullable
        Word find(byte[] bytes, int from, int to) {
            if (isEnglishOrNone && isCode(bytes, from, to)) {
                byte[] term = Arrays.copyOfRange(bytes, from, to);
                for (int at = 0; at < term.length; at++) {
                    term[at] = (byte) Ascii.toLowerCase((char) term[at]);
                }
                return new Word(this, term, term);
            }
            int hash = hash(seed + head(bytes, from, to), bytes, from, to);
            for (int way = 0; way < WAYS; way++) {
                Word word = slots[(hash + way) & (slots.length - 1)];
                if (word != null && word.is(this, bytes, from, to)) {
                    return word;
                }
            }
            return null;
        }

        /** The word that most likely is this one. It has not been looked at, so a loop over many waits for memory only once. */
        @Nullable
        Word likeliest(byte[] bytes, int from, int to) {
            return slots[hash(seed + head(bytes, from, to), bytes, from, to) & (slots.length - 1)];
        }

        /** Notes that the word has been met. Returns whether it had been lately. */
        boolean meetsAgain(Word word) {
            int slot = word.hash & (sightings.length - 1);
            boolean wasMet = sightings[slot] == word.hash;
            sightings[slot] = word.hash;
            return wasMet;
        }

        /** If need be, another word makes room. A common one is soon back. */
        void add(Word word) {
            int way = IntStream.range(0, WAYS)
                    .filter(each -> slots[(word.hash + each) & (slots.length - 1)] == null)
                    .findFirst()
                    .orElse((word.hash >>> (Integer.SIZE - Byte.SIZE)) % WAYS);
            slots[(word.hash + way) & (slots.length - 1)] = word;
        }
    }

    /** It takes no memory until a text index uses it. */
    public KnownWords(long memoryBytes) {
        int capacity = Integer.highestOneBit(Math.clamp(memoryBytes / BYTES_A_WORD, WAYS, MOST_WORDS));
        slots = Suppliers.memoize(() -> new Word[capacity]);
        sightings = Suppliers.memoize(() -> new int[capacity]);
    }

    Language in(String language) {
        return languages.computeIfAbsent(
                Ascii.toLowerCase(language), name -> new Language(name, slots.get(), sightings.get()));
    }

    /**
     * Whether it is ASCII letters and digits with at least one digit, and ends as no English suffix does. No stop word is like
     * that and no stemmer changes it, so most tracking numbers, hashes and ids need no question.
     */
    private static boolean isCode(byte[] bytes, int from, int to) {
        if (bytes[to - 1] >= 'A' && (LAST_OF_SUFFIXES >>> bytes[to - 1] & 1) != 0) {
            return false;
        }
        boolean hasDigit = false;
        for (int at = from; at < to; at++) {
            boolean isDigit = bytes[at] >= '0' && bytes[at] <= '9';
            if (!isDigit && !Ascii.isLowerCase((char) (bytes[at] | LOWER_CASE_BIT))) {
                return false;
            }
            hasDigit |= isDigit;
        }
        return hasDigit;
    }

    /** The first eight bytes, which are all that most words have. */
    private static long head(byte[] bytes, int from, int to) {
        if (from + Long.BYTES > bytes.length) {
            return RawDocument.int64(Arrays.copyOf(Arrays.copyOfRange(bytes, from, to), Long.BYTES), 0);
        }
        return RawDocument.int64(bytes, from) & (-1L >>> (Long.SIZE - Byte.SIZE * Math.min(to - from, Long.BYTES)));
    }

    private static int hash(long seededHead, byte[] bytes, int from, int to) {
        long hash = seededHead ^ (seededHead >>> Integer.SIZE);
        for (int at = from + Long.BYTES; at < to; at++) {
            hash = hash * 131 + bytes[at];
        }
        return (int) ((hash * 0x9E37_79B9_7F4A_7C15L) >>> Integer.SIZE);
    }
}
