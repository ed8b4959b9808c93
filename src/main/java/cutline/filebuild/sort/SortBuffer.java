package cutline.filebuild.sort;

import cutline.base.ShortBytes;
import java.util.Arrays;
import java.util.function.Consumer;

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
    private static final int USUAL_ENTRY_BYTES = 32;
    private static final int ARRAY_HEADROOM_BYTES = 64;

    private final boolean unique;
    private final Consumer<SortedRun> runs;
    private final int mostBytes;
    private final int[] sizes = new int[GATHERED];
    /** Nothing reads it. It keeps the compiler from leaving out the reads that fill the processor's cache. */
    private final int[] fetched = new int[GATHERED];

    private byte[] entries = new byte[FIRST_BYTES + PackedEntry.SLACK];
    private long[] order = new long[FIRST_ENTRIES];
    private int count;
    private int used;
    private long sum;

    /**
     * @param memoryBytes a third of it is for the entries' order. A run takes another two thirds while it is made
     * @param unique as for its {@link ExternalSort}
     */
    public SortBuffer(long memoryBytes, boolean unique, Consumer<SortedRun> runs) {
        this.unique = unique;
        this.runs = runs;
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
        sum += PackedEntry.hash(entries, used - length, fieldsLength, keyLength, length);
    }

    public void spill() {
        if (count == 0) {
            return;
        }
        sort(0, count, 0, new RadixSort());
        SpillWriter run = SpillWriter.holdingAll(used, unique);
        for (int from = 0; from < count; from += GATHERED) {
            gather(from, Math.min(count, from + GATHERED), run);
        }
        runs.accept(run.finish(sum));
        clear();
    }

    /**
     * In place of {@link #spill}, leaves its entries to a buffer of the same size that several threads share. If the two do not
     * fit in one, the fuller is spilled, while other threads go on.
     */
    public void handTo(SortBuffer shared) {
        synchronized (shared) {
            boolean fits = shared.used + used <= mostBytes && shared.count + count <= mostEntries();
            if (fits ? shared.used < used : shared.used > used) {
                swapWith(shared);
            }
            if (fits) {
                shared.append(this);
                clear();
            }
        }
        spill();
    }

    /** This new buffer takes the arrays that an empty one has grown, if they are for the same memory. Returns whether it did. */
    public boolean inherit(SortBuffer empty) {
        boolean fits = empty.mostBytes == mostBytes;
        if (fits) {
            swapWith(empty);
        }
        return fits;
    }

    private void append(SortBuffer other) {
        grow(other.used, other.count);
        System.arraycopy(other.entries, 0, entries, used, other.used);
        for (int i = 0; i < other.count; i++) {
            order[count + i] = used + other.order[i];
        }
        count += other.count;
        used += other.used;
        sum += other.sum;
    }

    private void swapWith(SortBuffer other) {
        Held mine = held();
        hold(other.held());
        other.hold(mine);
    }

    private record Held(byte[] entries, long[] order, int count, int used, long sum) {}

    private Held held() {
        return new Held(entries, order, count, used, sum);
    }

    private void hold(Held held) {
        entries = held.entries();
        order = held.order();
        count = held.count();
        used = held.used();
        sum = held.sum();
    }

    private void clear() {
        count = 0;
        used = 0;
        sum = 0;
        if (entries.length > mostBytes + PackedEntry.SLACK) {
            entries = new byte[FIRST_BYTES + PackedEntry.SLACK];
        }
    }

    /** The entries lie all over the buffer. Reading their sizes and ends first lets the processor wait for many of them at once. */
    private void gather(int from, int to, SpillWriter run) {
        for (int i = from; i < to; i++) {
            sizes[i - from] = PackedEntry.size(entries, placeOf(i));
        }
        for (int i = from; i < to; i++) {
            fetched[i - from] = entries[placeOf(i) + sizes[i - from] - 1];
        }
        for (int i = from; i < to; i++) {
            int entry = placeOf(i);
            int key = PackedEntry.keyAt(entries, entry);
            run.add(
                    entries,
                    key,
                    PackedEntry.fieldsLength(entries, entry),
                    PackedEntry.keyLength(entries, entry),
                    entry + sizes[i - from] - key,
                    i == 0 ? 0 : sharedBytes(i - 1, i + 1, 0));
        }
    }

    private void makeRoom(int size) {
        if (used + size > mostBytes || count == mostEntries()) {
            spill();
        }
        grow(size, 1);
    }

    private void grow(int moreBytes, int moreEntries) {
        if (used + moreBytes + PackedEntry.SLACK > entries.length) {
            int grown = (int) Math.min((long) GROWTH * entries.length, mostBytes);
            entries = Arrays.copyOf(entries, Math.max(grown, used + moreBytes) + PackedEntry.SLACK);
        }
        if (count + moreEntries > order.length) {
            order = Arrays.copyOf(order, Math.max(Math.min(GROWTH * order.length, mostEntries()), count + moreEntries));
        }
    }

    private int mostEntries() {
        return mostBytes / (2 * Long.BYTES);
    }

    /** These keys agree in their first {@code depth} bytes. It skips what more they share, and sorts by the next five. */
    private void sort(int from, int to, int depth, RadixSort radix) {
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
        radix.sort(order, from, to, PLACE_BITS);
        for (int start = from, end, fetchedTo = from; start < to; start = end) {
            end = start + 1;
            while (end < to && order[end] >> PLACE_BITS == order[start] >> PLACE_BITS) {
                end++;
            }
            if (end - start > 1) {
                if (depth == 0 && end > fetchedTo) {
                    fetchedTo = fetch(Math.max(start, fetchedTo), Math.min(to, end + FETCHED_AHEAD));
                }
                sort(start, end, differFrom + BYTES_A_PASS, radix);
            }
        }
    }

    /** Brings entries into the cache, as {@link #gather} does. Returns {@code to}. */
    private int fetch(int from, int to) {
        for (int i = from; i < to; i++) {
            int last = Math.min(placeOf(i) + USUAL_ENTRY_BYTES, used);
            fetched[i % GATHERED] = entries[placeOf(i)] + entries[last];
        }
        return to;
    }

    private int sharedBytes(int from, int to, int depth) {
        int first = PackedEntry.keyAt(entries, placeOf(from)) + depth;
        int shared = PackedEntry.keyLength(entries, placeOf(from)) - depth;
        for (int i = from + 1; i < to && shared > 0; i++) {
            int key = PackedEntry.keyAt(entries, placeOf(i)) + depth;
            shared = Math.clamp(PackedEntry.keyLength(entries, placeOf(i)) - depth, 0, shared);
            shared = shared == 0 ? 0 : ShortBytes.shared(entries, first, entries, key, shared);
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
            for (; at > from && PackedEntry.compare(entries, (int) moving & PLACE, placeOf(at - 1)) < 0; at--) {
                order[at] = order[at - 1];
            }
            order[at] = moving;
        }
    }

    private int placeOf(int position) {
        return (int) order[position] & PLACE;
    }
}
