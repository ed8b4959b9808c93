package cutline.filebuild.sort;

import java.util.Arrays;

/** Writes one run, whose entries come in order. */
final class SpillWriter {
    static final int CHUNK_BYTES = 16 << 10;
    static final int CHUNK_HEADER_BYTES = 2 * Integer.BYTES;

    private static final int WRITE_BYTES = 256 << 10;

    private final SpillFile file;
    private final boolean unique;
    private final long start;
    private final long entryBytes;
    private final ChunkMarks marks = new ChunkMarks();
    private byte[] out;
    private long written;
    private int chunkAt;
    private int used;
    private int largestChunk;

    /** With {@code unique} the marks have no record ids, so that a cut at one never parts entries with equal fields. */
    SpillWriter(SpillFile file, long entryBytes, boolean unique) {
        long mostBytes = entryBytes + CHUNK_HEADER_BYTES * (entryBytes / (CHUNK_BYTES - CHUNK_HEADER_BYTES) + 1);
        this.file = file;
        this.unique = unique;
        this.start = file.reserve(mostBytes);
        this.entryBytes = entryBytes;
        this.out = new byte[(int) Math.min(mostBytes, WRITE_BYTES + 2 * CHUNK_BYTES) + CHUNK_HEADER_BYTES];
    }

    void add(byte[] bytes, int entry, int size) {
        if (used == chunkAt) {
            int keyLength = unique ? PackedEntry.fieldsLength(bytes, entry) : PackedEntry.keyLength(bytes, entry);
            marks.add(start + written + chunkAt, bytes, PackedEntry.keyAt(bytes, entry), keyLength);
            used += CHUNK_HEADER_BYTES;
        }
        if (used + size > out.length) {
            out = Arrays.copyOf(out, used + size);
        }
        System.arraycopy(bytes, entry, out, used, size);
        used += size;
        if (used - chunkAt >= CHUNK_BYTES) {
            endChunk();
            if (used >= WRITE_BYTES) {
                flush();
            }
        }
    }

    SpilledRun finish() {
        if (used > chunkAt) {
            endChunk();
        }
        flush();
        byte[] bytes = marks.toBytes();
        long marksAt = file.reserve(bytes.length);
        file.write(bytes, bytes.length, marksAt);
        int checksum = SpillFile.checksum(bytes, 0, bytes.length);
        return new SpilledRun(start, start + written, entryBytes, largestChunk, marksAt, bytes.length, checksum);
    }

    private void endChunk() {
        int body = chunkAt + CHUNK_HEADER_BYTES;
        PackedEntry.putInt(out, chunkAt, used - body);
        PackedEntry.putInt(out, chunkAt + Integer.BYTES, SpillFile.checksum(out, body, used - body));
        largestChunk = Math.max(largestChunk, used - chunkAt);
        chunkAt = used;
    }

    private void flush() {
        file.write(out, used, start + written);
        written += used;
        used = 0;
        chunkAt = 0;
    }
}
