package cutline.wiredtiger;

import java.util.zip.CRC32C;

/** Makes a {@link TableSum}, on one thread. It is meant to notice accidents, and is no defence against forgery. */
public final class EntrySum implements EntryVisitor {
    private long entries;
    private long valueBytes;
    private long entryHash;
    private long valueHash;

    @Override
    public void add(byte[] key, int keyOffset, int keyLength, byte[] value, int valueOffset, int valueLength) {
        long ofValue = ofValue(value, valueOffset, valueLength);
        entries++;
        valueBytes += valueLength;
        entryHash += mix(hash(key, keyOffset, keyLength) + ofValue);
        valueHash += ofValue;
    }

    public TableSum total() {
        return new TableSum(entries, valueBytes, entryHash, valueHash);
    }

    /** What one value adds to {@link TableSum#valueHash}. Agents of different releases compare sums of these. */
    public static long ofValue(byte[] value, int offset, int length) {
        return length == 0 ? 0 : mix(hash(value, offset, length));
    }

    private static long hash(byte[] bytes, int offset, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, offset, length);
        return (long) length << Integer.SIZE | checksum.getValue();
    }

    /** A CRC is linear, so without this two errors could cancel. The constants are SplitMix64's. */
    private static long mix(long bits) {
        long mixed = (bits ^ bits >>> 30) * 0xbf58_476d_1ce4_e5b9L;
        mixed = (mixed ^ mixed >>> 27) * 0x94d0_49bb_1331_11ebL;
        return mixed ^ mixed >>> 31;
    }
}
