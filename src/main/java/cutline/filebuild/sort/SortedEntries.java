package cutline.filebuild.sort;

import cutline.base.ShortBytes;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The entries of one key range, in order, merged from its runs by a loser tree. An entry is good until the next call of
 * {@link #next}.
 *
 * <p>The tree holds offset-value codes. A key is read as symbols of four bytes, and its code says at which symbol it first
 * differs from the key that beat it, and what that symbol is. So only a tie looks at the keys, however much they share.
 */
public final class SortedEntries {
    private static final int SYMBOL_BYTES = Integer.BYTES;
    /** A symbol's length follows its bytes, so that a key sorts before one that goes on with zeros. */
    private static final int LENGTH_BITS = 3;

    private static final int SYMBOL_BITS = Integer.SIZE + LENGTH_BITS;
    private static final long EXHAUSTED = Long.MAX_VALUE;

    private final SpillReader[] runs;
    private final byte[] from;
    private final byte @Nullable [] to;
    private final int[] losers;
    private final long[] codes;

    private boolean hasBegun;
    private int winner;
    private long winnerCode;
    private SpillReader run;
    /** A key that shares more than this with the one before it is in the range too. */
    private int sharedWithEnd = Integer.MAX_VALUE;

    private long sum;

    /** {@code runs} may also hold entries outside the range. There is at least one run. */
    SortedEntries(List<SpillReader> runs, byte[] from, byte @Nullable [] to) {
        this.runs = runs.toArray(SpillReader[]::new);
        this.from = from;
        this.to = to;
        this.losers = new int[runs.size()];
        this.codes = new long[runs.size()];
        this.run = runs.getFirst();
    }

    public boolean next() {
        if (!hasBegun) {
            hasBegun = true;
            play(1);
        } else if (winnerCode != EXHAUSTED) {
            replay(run.next() ? codeOf(run, run.shared()) : EXHAUSTED);
        }
        run = runs[winner];
        if (winnerCode == EXHAUSTED || (to != null && shared() <= sharedWithEnd && !isBeforeEnd(to))) {
            winnerCode = EXHAUSTED;
            return false;
        }
        sum += PackedEntry.hash(bytes(), keyAt(), fieldsLength(), keyLength(), end() - keyAt());
        return true;
    }

    public byte[] bytes() {
        return run.bytes();
    }

    public int keyAt() {
        return run.keyAt();
    }

    /** Of the key without its record id. */
    public int fieldsLength() {
        return run.fieldsLength();
    }

    public int keyLength() {
        return run.keyLength();
    }

    /** Where the value, which follows the key, ends. */
    public int end() {
        return run.end();
    }

    /** The bytes that its key shares with the one before, in whole symbols. */
    int shared() {
        return offsetOf(winnerCode);
    }

    long sum() {
        return sum;
    }

    private boolean isBeforeEnd(byte[] end) {
        sharedWithEnd = Arrays.mismatch(bytes(), keyAt(), keyAt() + keyLength(), end, 0, end.length);
        return isBefore(run, end);
    }

    /** Finds the first winner below {@code node}. */
    private void play(int node) {
        if (node >= runs.length) {
            winner = node - runs.length;
            winnerCode = skipToRange(runs[winner]) ? codeOf(runs[winner], 0) : EXHAUSTED;
            return;
        }
        play(2 * node);
        losers[node] = winner;
        codes[node] = winnerCode;
        play(2 * node + 1);
        if (codes[node] == winnerCode) {
            winner = breakTie(node, winner, winnerCode);
        } else if (codes[node] < winnerCode) {
            int left = losers[node];
            long leftCode = codes[node];
            losers[node] = winner;
            codes[node] = winnerCode;
            winner = left;
            winnerCode = leftCode;
        }
    }

    private boolean skipToRange(SpillReader reader) {
        while (reader.next()) {
            if (!isBefore(reader, from)) {
                return true;
            }
        }
        return false;
    }

    /** Every code on the winner's way up is relative to the entry that has just left, as is that of its successor. */
    private void replay(long successorCode) {
        int best = winner;
        long code = successorCode;
        for (int node = (best + runs.length) >>> 1; node > 0; node >>>= 1) {
            long other = codes[node];
            if (other == code) {
                best = breakTie(node, best, code);
            } else {
                // Without a branch, since the outcome cannot be predicted.
                long isSwapped = (other - code) >> (Long.SIZE - 1);
                long codeSwap = (code ^ other) & isSwapped;
                int runSwap = (best ^ losers[node]) & (int) isSwapped;
                codes[node] = other ^ codeSwap;
                losers[node] ^= runSwap;
                code ^= codeSwap;
                best ^= runSwap;
            }
        }
        winner = best;
        winnerCode = code;
    }

    /** Leaves the loser at {@code node} with a new code, and returns the winner. */
    private int breakTie(int node, int comer, long code) {
        if (code == EXHAUSTED) {
            return comer;
        }
        int holder = losers[node];
        SpillReader one = runs[comer];
        SpillReader other = runs[holder];
        int known = offsetOf(code);
        int most = Math.min(one.keyLength(), other.keyLength()) - known;
        int shared =
                known + ShortBytes.shared(one.bytes(), one.keyAt() + known, other.bytes(), other.keyAt() + known, most);
        long comerCode = codeOf(one, shared);
        long holderCode = codeOf(other, shared);
        int swap = (comer ^ holder) & (int) ((holderCode - comerCode) >> (Long.SIZE - 1));
        losers[node] = holder ^ swap;
        codes[node] = Math.max(comerCode, holderCode);
        return comer ^ swap;
    }

    /** Codes are never negative, so their differences cannot overflow. */
    private static long codeOf(SpillReader reader, int shared) {
        int symbol = shared / SYMBOL_BYTES;
        int length = Math.min(reader.keyLength() - symbol * SYMBOL_BYTES, SYMBOL_BYTES);
        long bytes = PackedEntry.word(reader.bytes(), reader.keyAt() + symbol * SYMBOL_BYTES) >>> Integer.SIZE;
        long kept = bytes & (-1L << (Integer.SIZE - Byte.SIZE * length));
        return EXHAUSTED - 1 - ((symbol + 1L) << SYMBOL_BITS) + (kept << LENGTH_BITS | length);
    }

    private static int offsetOf(long code) {
        return (int) ((EXHAUSTED - 2 - code) >>> SYMBOL_BITS) * SYMBOL_BYTES;
    }

    private static boolean isBefore(SpillReader reader, byte[] bound) {
        int key = reader.keyAt();
        return Arrays.compareUnsigned(reader.bytes(), key, key + reader.keyLength(), bound, 0, bound.length) < 0;
    }
}
