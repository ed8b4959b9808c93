package cutline.index;

import cutline.bson.BsonOutput;
import java.util.Arrays;
import java.util.zip.CRC32C;

/**
 * The entries that one document's arrays make in one index, so that each key is stored once. Equal values of
 * different types, such as 1 and 1.0, make one key, and only one's type bits survive.
 */
final class DistinctKeys {
    private static final int MOST_BYTES = 64 << 20;
    private static final int USUAL_KEYS = 64;
    private static final int USUAL_BYTES = 4096;
    private static final int EMPTY = 0;

    private final CRC32C crc = new CRC32C();
    private BsonOutput kept = new BsonOutput(USUAL_BYTES);

    /** Entries are numbered from 1. Entry n lies in {@link #kept} between {@code ends[n - 1]} and {@code ends[n]}. */
    private int[] ends = new int[USUAL_KEYS];

    private int[] hashes = new int[USUAL_KEYS];
    private int[] fieldsEnds = new int[USUAL_KEYS];
    private int entries;

    /** The first entry with each key. Open addressing, at most half full. */
    private int[] slots = new int[2 * USUAL_KEYS];

    /** The entry of each key that was made, with its repeats. */
    private int[] made = new int[USUAL_KEYS];

    private int madeCount;
    /** The entry that the index gets for each distinct key. */
    private int[] chosen = new int[USUAL_KEYS];

    private int distinct;

    void clear() {
        if (kept.size() > MOST_BYTES / 64) {
            kept = new BsonOutput(USUAL_BYTES);
        }
        if (entries > distinct) {
            Arrays.fill(slots, EMPTY);
        } else {
            for (int entry = 1; entry <= entries; entry++) {
                slots[slotHolding(entry, hashes[entry])] = EMPTY;
            }
        }
        kept.clear();
        entries = 0;
        distinct = 0;
        madeCount = 0;
    }

    void add(IndexEntry entry) {
        crc.reset();
        crc.update(entry.bytes(), 0, entry.fieldsEnd());
        int hash = (int) crc.getValue();
        if (entries + 1 == ends.length) {
            grow();
        }
        if (madeCount == made.length) {
            made = Arrays.copyOf(made, 2 * madeCount);
        }
        made[madeCount++] = numberOf(entry, hash);
    }

    /** After the last key. Returns whether it took the {@link ServerSort} to choose between equal ones. */
    boolean choose() {
        if (entries == distinct || madeCount < ServerSort.UNSTABLE_FROM) {
            return false;
        }
        ServerSort.sort(made, madeCount, this::compare);
        for (int each = 0, key = 0; each < madeCount; each++) {
            if (each == 0 || compare(made[each - 1], made[each]) != 0) {
                chosen[key++] = made[each];
            }
        }
        return true;
    }

    int count() {
        return distinct;
    }

    /** Puts the entry of one of the {@link #count} keys in {@code out}. Returns where its fields end. */
    int copy(int key, BsonOutput out) {
        int entry = chosen[key];
        out.clear();
        out.put(kept.array(), ends[entry - 1], ends[entry]);
        return fieldsEnds[entry];
    }

    private int numberOf(IndexEntry entry, int hash) {
        int slot = hash & (slots.length - 1);
        for (; slots[slot] != EMPTY; slot = next(slot)) {
            int earlier = slots[slot];
            if (hashes[earlier] == hash) {
                int differsAt =
                        Arrays.mismatch(kept.array(), ends[earlier - 1], ends[earlier], entry.bytes(), 0, entry.end());
                if (differsAt < 0) {
                    return earlier;
                }
                if (differsAt >= entry.recordIdEnd()) {
                    return keep(entry, hash);
                }
            }
        }
        slots[slot] = keep(entry, hash);
        chosen[distinct++] = entries;
        return entries;
    }

    private int keep(IndexEntry entry, int hash) {
        if (kept.size() + entry.end() > MOST_BYTES) {
            throw new NotWritable("more than 64 MiB of keys");
        }
        kept.put(entry.bytes(), 0, entry.end());
        entries++;
        ends[entries] = kept.size();
        hashes[entries] = hash;
        fieldsEnds[entries] = entry.fieldsEnd();
        return entries;
    }

    private int compare(int entry, int other) {
        int from = ends[entry - 1];
        int otherFrom = ends[other - 1];
        return Arrays.compareUnsigned(
                kept.array(), from, from + fieldsEnds[entry], kept.array(), otherFrom, otherFrom + fieldsEnds[other]);
    }

    private void grow() {
        ends = Arrays.copyOf(ends, 2 * ends.length);
        hashes = Arrays.copyOf(hashes, ends.length);
        fieldsEnds = Arrays.copyOf(fieldsEnds, ends.length);
        chosen = Arrays.copyOf(chosen, ends.length);
        slots = new int[2 * ends.length];
        for (int key = 0; key < distinct; key++) {
            slots[slotHolding(EMPTY, hashes[chosen[key]])] = chosen[key];
        }
    }

    private int slotHolding(int entry, int hash) {
        int slot = hash & (slots.length - 1);
        while (slots[slot] != entry) {
            slot = next(slot);
        }
        return slot;
    }

    private int next(int slot) {
        return (slot + 1) & (slots.length - 1);
    }
}
