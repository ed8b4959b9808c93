package cutline.filebuild.sort;

import java.util.Arrays;

/** Lays out one run, whose entries come in order. */
final class SpillWriter {
    static final int CHUNK_BYTES = 16 << 10;
    static final int CHUNK_HEADER_BYTES = 2 * Integer.BYTES;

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
        this.out = new byte[(int) Math.min(mostBytes(entryBytes), mostHeldBytes) + CHUNK_HEADER_BYTES];
    }

    static SpillWriter holdingAll(int entryBytes, boolean unique) {
        return new SpillWriter(entryBytes, unique, Long.MAX_VALUE);
    }

    /** For a run that is too long for memory. Its user calls {@link #writeIfFull} after each entry. */
    static SpillWriter holdingSome(long entryBytes, boolean unique) {
        return new SpillWriter(entryBytes, unique, WRITE_BYTES + 2 * CHUNK_BYTES);
    }

    static long mostBytes(long entryBytes) {
        return entryBytes + CHUNK_HEADER_BYTES * (entryBytes / (CHUNK_BYTES - CHUNK_HEADER_BYTES) + 1);
    }

    void add(byte[] bytes, int entry, int size) {
        if (used == chunkAt) {
            int keyLength = unique ? PackedEntry.fieldsLength(bytes, entry) : PackedEntry.keyLength(bytes, entry);
            marks.add(written + chunkAt, bytes, PackedEntry.keyAt(bytes, entry), keyLength);
            used += CHUNK_HEADER_BYTES;
        }
        if (used + size > out.length) {
            out = Arrays.copyOf(out, used + size);
        }
        System.arraycopy(bytes, entry, out, used, size);
        used += size;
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

    private void endChunk() {
        int body = chunkAt + CHUNK_HEADER_BYTES;
        PackedEntry.putInt(out, chunkAt, used - body);
        PackedEntry.putInt(out, chunkAt + Integer.BYTES, SpillFile.checksum(out, body, used - body));
        largestChunk = Math.max(largestChunk, used - chunkAt);
        chunkAt = used;
    }
}
