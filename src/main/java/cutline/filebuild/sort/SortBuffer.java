package cutline.filebuild.sort;

import java.util.Arrays;

/** Gathers one thread's entries for one sort, and spills them as a sorted run whenever it is full. It starts small. */
public final class SortBuffer {
    /** An entry's place in the buffer takes the low bits of a word, and five bytes of its key the others. */
    private static final int PLACE_BITS = 24;

    private static final int PLACE = (1 << PLACE_BITS) - 1;
    private static final int BYTES_A_PASS = (Long.SIZE - PLACE_BITS) / Byte.SIZE;
    private static final int FEW = 6;
    private static final int FIRST_ENTRIES = 64;
    private static final int FIRST_BYTES = 2048;
    private static final int GROWTH = 4;
    private static final int GATHERED = 128;
    private static final int FETCHED_AHEAD = 16;
    private static final int ARRAY_HEADROOM_BYTES = 64;

    private final ExternalSort sort;
    private final int mostBytes;
    private final int[] sizes = new int[GATHERED];
    private byte[] entries = new byte[FIRST_BYTES + PackedEntry.SLACK];
    private long[] order = new long[FIRST_ENTRIES];
    private int count;
    private int used;
    private long sum;

    /** A third of {@code memoryBytes} is for the entries' order. */
    SortBuffer(ExternalSort sort, long memoryBytes) {
        this.sort = sort;
        this.mostBytes = Math.max(FIRST_BYTES, fillingRegions((int) Math.min(memoryBytes * 2 / 3, PLACE + 1)));
    }

    /** Rounds down, so that the entries, and their order at half that size, waste none of the heap's regions of 1 MB. */
    private static int fillingRegions(int bytes) {
        return Math.max(bytes & -(2 << 20), Integer.highestOneBit(bytes)) - ARRAY_HEADROOM_BYTES;
    }

    /** The key is the first {@code keyLength} of {@code length} bytes, and any record id in it follows its fields. */
    public void add(byte[] bytes, int offset, int fieldsLength, int keyLength, int length) {
        if (used + PackedEntry.LONG_HEADER_BYTES + length + PackedEntry.SLACK > entries.length
                || count == order.length) {
            makeRoom(PackedEntry.LONG_HEADER_BYTES + length);
        }
        int entry = used;
        order[count++] = entry;
        used = PackedEntry.write(entries, entry, bytes, offset, fieldsLength, keyLength, length);
        // At once, as it may wait here for many seconds, and no digest would show that it had changed.
        sum += PackedEntry.hash(entries, entry, used - entry);
    }

    public void spill() {
        if (count == 0) {
            return;
        }
        sort(0, count, 0);
        SpillWriter run = sort.newRun(used);
        for (int from = 0; from < count; from += GATHERED) {
            gather(from, Math.min(count, from + GATHERED), run);
        }
        sort.spilled(run.finish(), sum);
        count = 0;
        used = 0;
        sum = 0;
        if (entries.length > mostBytes + PackedEntry.SLACK) {
            entries = new byte[FIRST_BYTES + PackedEntry.SLACK];
        }
    }

    /** The entries lie all over the buffer. Reading their sizes first lets the processor wait for many of them at once. */
    private void gather(int from, int to, SpillWriter run) {
        for (int i = from; i < to; i++) {
            sizes[i - from] = PackedEntry.size(entries, placeOf(i));
        }
        for (int i = from; i < to; i++) {
            run.add(entries, placeOf(i), sizes[i - from]);
        }
    }

    private void makeRoom(int size) {
        int mostEntries = mostBytes / (2 * Long.BYTES);
        if (used + size > mostBytes || count == mostEntries) {
            spill();
        }
        if (used + size + PackedEntry.SLACK > entries.length) {
            int grown = (int) Math.min((long) GROWTH * entries.length, mostBytes);
            entries = Arrays.copyOf(entries, Math.max(grown, used + size) + PackedEntry.SLACK);
        }
        if (count == order.length) {
            order = Arrays.copyOf(order, Math.min(GROWTH * count, mostEntries));
        }
    }

    /** These keys agree in their first {@code depth} bytes. It skips what more they share, and sorts by the next five. */
    private void sort(int from, int to, int depth) {
        if (to - from <= FEW) {
            insertionSort(from, to);
            return;
        }
        int differFrom = depth + sharedBytes(from, to, depth);
        boolean anyGoesOn = false;
        for (int i = from; i < to; i++) {
            int entry = placeOf(i);
            int left = PackedEntry.keyLength(entries, entry) - differFrom;
            anyGoesOn |= left > 0;
            order[i] =
                    (PackedEntry.head(entries, PackedEntry.keyAt(entries, entry) + differFrom, left) & ~PLACE) | entry;
        }
        if (!anyGoesOn) {
            sortByLength(from, to);
            return;
        }
        Arrays.sort(order, from, to);
        for (int start = from, end, fetched = from; start < to; start = end) {
            end = start + 1;
            while (end < to && order[end] >> PLACE_BITS == order[start] >> PLACE_BITS) {
                end++;
            }
            if (end - start > 1) {
                if (depth == 0 && end > fetched) {
                    fetched = fetch(Math.max(start, fetched), Math.min(to, end + FETCHED_AHEAD));
                }
                sort(start, end, differFrom + BYTES_A_PASS);
            }
        }
    }

    /** Brings entries into the cache, as {@link #gather} does. Returns {@code to}. */
    private int fetch(int from, int to) {
        for (int i = from; i < to; i++) {
            sizes[i % GATHERED] = entries[placeOf(i)] + entries[placeOf(i) + PackedEntry.SLACK];
        }
        return to;
    }

    private int sharedBytes(int from, int to, int depth) {
        int first = PackedEntry.keyAt(entries, placeOf(from)) + depth;
        int shared = PackedEntry.keyLength(entries, placeOf(from)) - depth;
        for (int i = from + 1; i < to && shared > 0; i++) {
            int key = PackedEntry.keyAt(entries, placeOf(i)) + depth;
            shared = Math.clamp(PackedEntry.keyLength(entries, placeOf(i)) - depth, 0, shared);
            int differs =
                    shared == 0 ? -1 : Arrays.mismatch(entries, first, first + shared, entries, key, key + shared);
            shared = differs < 0 ? shared : differs;
        }
        return Math.max(shared, 0);
    }

    /** For keys that are equal but for zeros at their ends. */
    private void sortByLength(int from, int to) {
        for (int i = from; i < to; i++) {
            order[i] = (long) PackedEntry.keyLength(entries, placeOf(i)) << PLACE_BITS | placeOf(i);
        }
        Arrays.sort(order, from, to);
    }

    private void insertionSort(int from, int to) {
        for (int i = from + 1; i < to; i++) {
            long moving = order[i];
            int at = i;
            for (;
                    at > from && PackedEntry.compare(entries, (int) moving & PLACE, entries, placeOf(at - 1)) < 0;
                    at--) {
                order[at] = order[at - 1];
            }
            order[at] = moving;
        }
    }

    private int placeOf(int position) {
        return (int) order[position] & PLACE;
    }
}
