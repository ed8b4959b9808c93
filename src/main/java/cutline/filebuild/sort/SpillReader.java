package cutline.filebuild.sort;

/** Steps through the entries in some whole chunks of one run, and checks each chunk's checksum. */
final class SpillReader {
    private final SpillFile file;
    private final long end;
    private final byte[] bytes;
    private long position;
    private int filled;
    private int chunkEnd;
    private int entry;
    private int entryEnd;

    /** {@code bufferBytes} is enough for any of the chunks. */
    SpillReader(SpillFile file, long start, long end, int bufferBytes) {
        this.file = file;
        this.position = start;
        this.end = end;
        this.bytes = new byte[(int) Math.min(bufferBytes, end - start) + PackedEntry.SLACK];
    }

    /** Moves to the next entry, if there is one. */
    boolean next() {
        if (entryEnd == chunkEnd && !nextChunk()) {
            return false;
        }
        entry = entryEnd;
        entryEnd += PackedEntry.size(bytes, entry);
        return true;
    }

    byte[] bytes() {
        return bytes;
    }

    int entry() {
        return entry;
    }

    private boolean nextChunk() {
        if (chunkEnd == filled && position == end) {
            return false;
        }
        if (!holdsChunk()) {
            refill();
            if (!holdsChunk()) {
                throw file.damaged();
            }
        }
        int length = PackedEntry.intAt(bytes, chunkEnd);
        int checksum = PackedEntry.intAt(bytes, chunkEnd + Integer.BYTES);
        entryEnd = chunkEnd + SpillWriter.CHUNK_HEADER_BYTES;
        chunkEnd = entryEnd + length;
        if (SpillFile.checksum(bytes, entryEnd, length) != checksum) {
            throw file.damaged();
        }
        return true;
    }

    private boolean holdsChunk() {
        int room = filled - chunkEnd - SpillWriter.CHUNK_HEADER_BYTES;
        int length = room > 0 ? PackedEntry.intAt(bytes, chunkEnd) : 0;
        return length > 0 && length <= room;
    }

    private void refill() {
        int kept = filled - chunkEnd;
        System.arraycopy(bytes, chunkEnd, bytes, 0, kept);
        int length = (int) Math.min(bytes.length - PackedEntry.SLACK - kept, end - position);
        file.read(bytes, kept, length, position);
        position += length;
        filled = kept + length;
        chunkEnd = 0;
    }
}
