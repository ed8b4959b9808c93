package cutline.filebuild.sort;

import cutline.base.ShortBytes;
import java.util.Arrays;

/**
 * Lays out one run, whose entries come in order. Each has four varints: the bytes that its key shares with the one before, and the
 * lengths of the key's rest, of its record id and of its value. Then come that rest and the value. A chunk's first key is whole.
 */
final class SpillWriter {
    static final int CHUNK_BYTES = 16 << 10;
    static final int CHUNK_HEADER_BYTES = 2 * Integer.BYTES;

    static final int VARINT_BITS = 7;
    static final int MORE = 1 << VARINT_BITS;

    private static final int MOST_LENGTHS_BYTES = 20;
    /** Only a length of 128 or more takes a byte that a {@link PackedEntry} does not. */
    private static final int MOST_GROWTH_ONE_IN = 32;

    private static final int WRITE_BYTES = 256 << 10;

    private final boolean unique;
    private final long entryBytes;
    private final ChunkMarks marks = new ChunkMarks();
    private byte[] out;
    private long written;
    private int chunkAt;
    private int used;
    private int largestChunk;

    /** With {@code unique} the marks have no record ids, so that a cut at one never parts entries with equal fields. */
    private SpillWriter(long entryBytes, boolean unique, long mostHeldBytes) {
        this.unique = unique;
        this.entryBytes = entryBytes;
        this.out = new byte
                [(int) Math.min(mostBytes(entryBytes), mostHeldBytes) + CHUNK_HEADER_BYTES + MOST_LENGTHS_BYTES];
    }

    static SpillWriter holdingAll(int entryBytes, boolean unique) {
        return new SpillWriter(entryBytes, unique, Long.MAX_VALUE);
    }

    /** For a run that is too long for memory. Its user calls {@link #writeIfFull} after each entry. */
    static SpillWriter holdingSome(long entryBytes, boolean unique) {
        return new SpillWriter(entryBytes, unique, WRITE_BYTES + 2 * CHUNK_BYTES);
    }

    static long mostBytes(long entryBytes) {
        long laidOut = entryBytes + entryBytes / MOST_GROWTH_ONE_IN;
        return laidOut + CHUNK_HEADER_BYTES * (laidOut / (CHUNK_BYTES - CHUNK_HEADER_BYTES) + 1);
    }

    /** @param shared with the key before. It may be rounded down to a multiple of four */
    void add(byte[] bytes, int key, int fieldsLength, int keyLength, int length, int shared) {
        int omitted = shared;
        if (used == chunkAt) {
            marks.add(written + chunkAt, bytes, key, unique ? fieldsLength : keyLength);
            used += CHUNK_HEADER_BYTES;
            omitted = 0;
        }
        if (used + MOST_LENGTHS_BYTES + length - omitted > out.length) {
            out = Arrays.copyOf(out, used + MOST_LENGTHS_BYTES + length - omitted);
        }
        putLengths(shared, keyLength - shared, keyLength - fieldsLength, length - keyLength);
        ShortBytes.append(bytes, key + omitted, out, used, length - omitted);
        used += length - omitted;
        if (used - chunkAt >= CHUNK_BYTES) {
            endChunk();
        }
    }

    /** The run starts at {@code start} in the file. */
    void writeIfFull(SpillFile file, long start) {
        if (used == chunkAt && used >= WRITE_BYTES) {
            file.write(out, used, start + written);
            written += used;
            used = 0;
            chunkAt = 0;
        }
    }

    long written() {
        return written;
    }

    /** Its chunks are those that have not been {@link #written}. */
    SortedRun finish(long sum) {
        if (used > chunkAt) {
            endChunk();
        }
        byte[] bytes = marks.toBytes();
        return new SortedRun(
                out, used, entryBytes, largestChunk, bytes, SpillFile.checksum(bytes, 0, bytes.length), sum);
    }

    private void putLengths(int shared, int rest, int id, int value) {
        if ((shared | rest | id | value) < MORE) {
            PackedEntry.putInt(
                    out, used, shared | rest << Byte.SIZE | id << (2 * Byte.SIZE) | value << (3 * Byte.SIZE));
            used += Integer.BYTES;
            return;
        }
        for (int length : new int[] {shared, rest, id, value}) {
            int left = length;
            for (; left >= MORE; left >>>= VARINT_BITS) {
                out[used++] = (byte) (left | MORE);
            }
            out[used++] = (byte) left;
        }
    }

    private void endChunk() {
        int body = chunkAt + CHUNK_HEADER_BYTES;
        PackedEntry.putInt(out, chunkAt, used - body);
        PackedEntry.putInt(out, chunkAt + Integer.BYTES, SpillFile.checksum(out, body, used - body));
        largestChunk = Math.max(largestChunk, used - chunkAt);
        chunkAt = used;
    }
}
