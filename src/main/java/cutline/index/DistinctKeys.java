package cutline.index;

import cutline.bson.BsonOutput;
import java.util.Arrays;
import java.util.zip.CRC32C;

/**
 * The entries that one document's array has made so far in one index, so that each key is stored once. Equal values of
 * different types, such as 1 and 1.0, make one key, and only one's type bits survive.
 */
final class DistinctKeys {
    /** The server sorts a document's keys and keeps the first of equal ones. Its sort is stable only below this many. */
    private static final int UNSTABLE_FROM = 24;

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

    /** Open addressing, at most half full. */
    private int[] slots = new int[2 * USUAL_KEYS];

    private int distinct;
    private int made;
    private boolean typesDiffer;

    void clear() {
        if (kept.size() > MOST_BYTES / 64) {
            kept = new BsonOutput(USUAL_BYTES);
        }
        for (int entry = 1; entry <= distinct; entry++) {
            slots[slotHolding(entry, hashes[entry])] = EMPTY;
        }
        kept.clear();
        distinct = 0;
        made = 0;
        typesDiffer = false;
    }

    /** Whether no earlier entry had this one's key. */
    boolean add(IndexEntry entry) {
        made++;
        crc.reset();
        crc.update(entry.bytes(), 0, entry.fieldsEnd());
        int hash = (int) crc.getValue();
        boolean isNew = !matchesEarlier(entry, hash);
        if (isNew) {
            keep(entry, hash);
        }
        return isNew;
    }

    /** Whether only the server knows which of two equal keys it keeps. */
    boolean isInDoubt() {
        return typesDiffer && made >= UNSTABLE_FROM;
    }

    static NotWritable doubt() {
        return new NotWritable("a long array with equal values of different types, such as 1 and 1.0");
    }

    int count() {
        return distinct;
    }

    /** Puts the entry of that number, counted from 1, in {@code out}. Returns where its fields end. */
    int copy(int entry, BsonOutput out) {
        out.clear();
        out.put(kept.array(), ends[entry - 1], ends[entry]);
        return fieldsEnds[entry];
    }

    private boolean matchesEarlier(IndexEntry entry, int hash) {
        for (int slot = hash & (slots.length - 1); slots[slot] != EMPTY; slot = next(slot)) {
            int earlier = slots[slot];
            if (hashes[earlier] == hash) {
                int differsAt =
                        Arrays.mismatch(kept.array(), ends[earlier - 1], ends[earlier], entry.bytes(), 0, entry.end());
                if (differsAt < 0 || differsAt >= entry.recordIdEnd()) {
                    typesDiffer |= differsAt >= 0;
                    return true;
                }
            }
        }
        return false;
    }

    private void keep(IndexEntry entry, int hash) {
        if (kept.size() + entry.end() > MOST_BYTES) {
            throw new NotWritable("more than 64 MiB of keys");
        }
        if (distinct + 1 == ends.length) {
            grow();
        }
        kept.put(entry.bytes(), 0, entry.end());
        distinct++;
        ends[distinct] = kept.size();
        hashes[distinct] = hash;
        fieldsEnds[distinct] = entry.fieldsEnd();
        slots[slotHolding(EMPTY, hash)] = distinct;
    }

    private void grow() {
        ends = Arrays.copyOf(ends, 2 * ends.length);
        hashes = Arrays.copyOf(hashes, ends.length);
        fieldsEnds = Arrays.copyOf(fieldsEnds, ends.length);
        slots = new int[2 * ends.length];
        for (int entry = 1; entry <= distinct; entry++) {
            slots[slotHolding(EMPTY, hashes[entry])] = entry;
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
