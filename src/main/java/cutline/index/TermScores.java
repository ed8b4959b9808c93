package cutline.index;

import com.google.common.base.Ascii;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.ObjDoubleConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The terms of one document, each with the score that a text index stores beside it. The order of the arithmetic decides its last bit. */
final class TermScores {
    private static final int USUAL_SLOTS = 512;
    private static final double FOR_A_WHOLE_STRING = 1.1;

    private final List<Term> ofDocument = new ArrayList<>();
    private final List<Term> ofString = new ArrayList<>();
    /** Open addressing, at most half full. */
    private @Nullable Term[] slots = new Term[USUAL_SLOTS];

    private final Term[] reused =
            Stream.generate(Term::new).limit(USUAL_SLOTS / 2).toArray(Term[]::new);
    private int wordsInString;

    private static final class Term {
        private byte[] text = {};
        private int hash;
        private int slot;
        private int count;
        private double frequency;
        private double next = 1;
        private double score;
    }

    void clear() {
        if (slots.length > USUAL_SLOTS) {
            slots = new Term[USUAL_SLOTS];
        } else {
            ofDocument.forEach(term -> slots[term.slot] = null);
        }
        ofDocument.clear();
        ofString.clear();
        wordsInString = 0;
    }

    /** Each repeat of a term within a string counts half as much as the one before. */
    void add(byte[] text, int hash) {
        int slot = slotOf(text, hash);
        Term term = slots[slot];
        if (term == null) {
            term = ofDocument.size() < reused.length ? reused[ofDocument.size()] : new Term();
            term.text = text;
            term.hash = hash;
            term.slot = slot;
            term.score = 0;
            term.count = 0;
            slots[slot] = term;
            ofDocument.add(term);
            if (2 * ofDocument.size() > slots.length) {
                slots = new Term[2 * slots.length];
                ofDocument.forEach(each -> slots[slotOf(each.text, each.hash)] = each);
            }
        }
        if (term.count++ == 0) {
            ofString.add(term);
            term.frequency = 0;
            term.next = 1;
        }
        term.frequency += term.next;
        term.next /= 2;
        wordsInString++;
    }

    /** The terms since the last call were those of this text. */
    void endString(byte[] bytes, int from, int to, double weight) {
        for (Term term : ofString) {
            double share = 0.5 * term.count / wordsInString + 0.5;
            term.score +=
                    weight * term.frequency * share * (isWhole(term.text, bytes, from, to) ? FOR_A_WHOLE_STRING : 1);
            term.count = 0;
        }
        ofString.clear();
        wordsInString = 0;
    }

    int count() {
        return ofDocument.size();
    }

    void forEach(ObjDoubleConsumer<byte[]> action) {
        for (Term term : ofDocument) {
            action.accept(term.text, term.score);
        }
    }

    private int slotOf(byte[] text, int hash) {
        for (int slot = hash & (slots.length - 1); ; slot = (slot + 1) & (slots.length - 1)) {
            Term there = slots[slot];
            if (there == null || (there.hash == hash && Arrays.equals(there.text, text))) {
                return slot;
            }
        }
    }

    private static boolean isWhole(byte[] term, byte[] bytes, int from, int to) {
        return term.length == to - from
                && IntStream.range(0, term.length)
                        .allMatch(
                                at -> Ascii.toLowerCase((char) term[at]) == Ascii.toLowerCase((char) bytes[from + at]));
    }
}
