package cutline.filebuild.sort;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The entries of one key range, in order, merged from its runs by a loser tree. Each run shows sixteen bytes of its key
 * as two numbers, so only a tie looks at the keys themselves. An entry is good until the next call of {@link #next}.
 */
public final class SortedEntries {
    private final @Nullable SpillReader[] runs;
    private final byte[] from;
    private final byte @Nullable [] to;
    private final long[] high;
    private final long[] low;
    private final int[] losers;
    /** Every key in the range starts with this many bytes of {@code from}. */
    private final int shared;

    private final long toHigh;
    private int winner = -1;
    private byte[] bytes = new byte[0];
    private int entry;
    private long sum;

    /** {@code runs} may also hold entries outside the range. There is at least one run. */
    SortedEntries(List<SpillReader> runs, byte[] from, byte @Nullable [] to) {
        this.runs = runs.toArray(SpillReader[]::new);
        this.from = from;
        this.to = to;
        this.high = new long[runs.size()];
        this.low = new long[runs.size()];
        this.losers = new int[runs.size()];
        this.shared = to == null ? 0 : Arrays.mismatch(from, to);
        this.toHigh = to == null
                ? Long.MAX_VALUE
                : PackedEntry.head(Arrays.copyOf(to, to.length + PackedEntry.SLACK), 0, to.length);
    }

    public boolean next() {
        if (winner < 0) {
            start();
        } else {
            advance(winner);
            replay();
        }
        SpillReader run = runs[winner];
        if (run == null) {
            return false;
        }
        bytes = run.bytes();
        entry = run.entry();
        sum += PackedEntry.hash(bytes, entry, PackedEntry.size(bytes, entry));
        return true;
    }

    public byte[] bytes() {
        return bytes;
    }

    public int keyAt() {
        return PackedEntry.keyAt(bytes, entry);
    }

    /** Of the key without its record id. */
    public int fieldsLength() {
        return PackedEntry.fieldsLength(bytes, entry);
    }

    public int keyLength() {
        return PackedEntry.keyLength(bytes, entry);
    }

    /** Where the value, which follows the key, ends. */
    public int end() {
        return entry + PackedEntry.size(bytes, entry);
    }

    int entry() {
        return entry;
    }

    long sum() {
        return sum;
    }

    private void start() {
        for (int i = 0; i < runs.length; i++) {
            SpillReader run;
            do {
                advance(i);
                run = runs[i];
            } while (run != null && PackedEntry.isBefore(run.bytes(), run.entry(), from));
        }
        winner = play(1);
    }

    private void advance(int number) {
        SpillReader run = runs[number];
        if (run != null && run.next()) {
            byte[] in = run.bytes();
            int key = PackedEntry.keyAt(in, run.entry());
            int length = PackedEntry.keyLength(in, run.entry());
            if (to == null || PackedEntry.head(in, key, length) < toHigh || PackedEntry.isBefore(in, run.entry(), to)) {
                high[number] = PackedEntry.head(in, key + shared, length - shared);
                low[number] = PackedEntry.head(in, key + shared + Long.BYTES, length - shared - Long.BYTES);
                return;
            }
        }
        runs[number] = null;
        high[number] = Long.MAX_VALUE;
        low[number] = Long.MAX_VALUE;
    }

    private int play(int node) {
        if (node >= runs.length) {
            return node - runs.length;
        }
        int left = play(2 * node);
        int right = play(2 * node + 1);
        boolean leftWins = isBefore(left, right);
        losers[node] = leftWins ? right : left;
        return leftWins ? left : right;
    }

    private void replay() {
        int best = winner;
        for (int node = (best + runs.length) >>> 1; node > 0; node >>>= 1) {
            int other = losers[node];
            // Without a branch, since the outcome cannot be predicted.
            int swap = (best ^ other) & (isBefore(other, best) ? -1 : 0);
            losers[node] = other ^ swap;
            best ^= swap;
        }
        winner = best;
    }

    private boolean isBefore(int one, int other) {
        if (high[one] != high[other]) {
            return high[one] < high[other];
        }
        return low[one] != low[other] ? low[one] < low[other] : isBeforeOnTie(runs[one], runs[other]);
    }

    private static boolean isBeforeOnTie(@Nullable SpillReader one, @Nullable SpillReader other) {
        if (one == null || other == null) {
            return other == null;
        }
        return PackedEntry.compare(one.bytes(), one.entry(), other.bytes(), other.entry()) < 0;
    }
}
