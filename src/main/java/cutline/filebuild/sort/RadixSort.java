package cutline.filebuild.sort;

import java.util.Arrays;

/** Sorts words by their high bytes, a byte at a time. It holds as many again meanwhile. One thread may reuse an instance. */
final class RadixSort {
    private static final int DIGITS = 1 << Byte.SIZE;
    /** Fewer words do not pay for a pass over the counts. */
    private static final int LEAST_WORDS = 48;

    private final int[] starts = new int[DIGITS];
    private long[] spare = {};

    /** The words are signed. Those that agree from {@code lowestBit} up may come in any order. */
    void sort(long[] words, int from, int to, int lowestBit) {
        int count = to - from;
        if (count < LEAST_WORDS) {
            Arrays.sort(words, from, to);
            return;
        }
        if (spare.length < count) {
            spare = new long[count];
        }
        long differing = 0;
        for (int i = from; i < to; i++) {
            differing |= words[i] ^ words[from];
        }
        boolean isInSpare = false;
        for (int shift = lowestBit; shift < Long.SIZE; shift += Byte.SIZE) {
            if ((differing >>> shift & (DIGITS - 1)) != 0) {
                if (isInSpare) {
                    distribute(spare, 0, words, from, count, shift);
                } else {
                    distribute(words, from, spare, 0, count, shift);
                }
                isInSpare = !isInSpare;
            }
        }
        if (isInSpare) {
            System.arraycopy(spare, 0, words, from, count);
        }
    }

    private void distribute(long[] source, int from, long[] target, int to, int count, int shift) {
        Arrays.fill(starts, 0);
        for (int i = from; i < from + count; i++) {
            starts[digit(source[i], shift)]++;
        }
        for (int digit = 0, start = to; digit < DIGITS; digit++) {
            int words = starts[digit];
            starts[digit] = start;
            start += words;
        }
        for (int i = from; i < from + count; i++) {
            target[starts[digit(source[i], shift)]++] = source[i];
        }
    }

    private static int digit(long word, int shift) {
        return (int) ((word ^ Long.MIN_VALUE) >>> shift) & (DIGITS - 1);
    }
}
