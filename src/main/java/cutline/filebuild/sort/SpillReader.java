package cutline.filebuild.sort;

/** Steps through the entries in some whole chunks of one run, and checks each chunk's checksum. */
final class SpillReader {
    /** A prefix up to this long is moved as whole words, with the dead bytes before it. So that many lie before the first chunk. */
    private static final int SHORT_PREFIX = 3 * Long.BYTES;

    private static final int ANY_HAS_MORE = 0x8080_8080;

    private static final int CACHE_LINE = 64;
    private static final int FETCHED_AHEAD = 8 * CACHE_LINE;

    /** Nothing reads it. It keeps the compiler from leaving out {@link #fetchAhead}. */
    private final int[] fetched = new int[1];

    private final SpillFile file;
    private final long end;
    private final byte[] bytes;
    private long position;
    private int filled = SHORT_PREFIX;
    private int chunkEnd = SHORT_PREFIX;
    private int entryEnd = SHORT_PREFIX;
    private int keyAt;
    private int shared;
    private int keyLength;
    private int idLength;
    private int valueLength;

    /** {@code bufferBytes} is enough for any of the chunks. */
    SpillReader(SpillFile file, long start, long end, int bufferBytes) {
        this.file = file;
        this.position = start;
        this.end = end;
        this.bytes = new byte[SHORT_PREFIX + (int) Math.min(bufferBytes, end - start) + PackedEntry.SLACK];
    }

    /** Moves to the next entry, if there is one. It makes that whole where it lies, over the one before. */
    boolean next() {
        boolean beginsChunk = entryEnd == chunkEnd;
        if (beginsChunk && !nextChunk()) {
            return false;
        }
        int before = entryEnd;
        readLengths();
        if (beginsChunk) {
            keyAt = entryEnd;
        } else {
            movePrefix();
            keyAt = entryEnd - shared;
        }
        entryEnd = keyAt + keyLength + valueLength;
        if ((entryEnd ^ before) >= FETCHED_AHEAD) {
            fetchAhead();
        }
        return true;
    }

    byte[] bytes() {
        return bytes;
    }

    int keyAt() {
        return keyAt;
    }

    /** As {@link SpillWriter#add} was told. */
    int shared() {
        return shared;
    }

    int fieldsLength() {
        return keyLength - idLength;
    }

    int keyLength() {
        return keyLength;
    }

    int end() {
        return entryEnd;
    }

    /** A merge reads more runs at once than the processor follows. This way it waits for several lines together. */
    private void fetchAhead() {
        int sum = 0;
        for (int ahead = CACHE_LINE; ahead <= FETCHED_AHEAD + CACHE_LINE; ahead += CACHE_LINE) {
            sum += bytes[Math.min(entryEnd + ahead, filled)];
        }
        fetched[0] = sum;
    }

    private void readLengths() {
        int all = PackedEntry.intAt(bytes, entryEnd);
        if ((all & ANY_HAS_MORE) == 0) {
            shared = (byte) all;
            keyLength = shared + (byte) (all >> Byte.SIZE);
            idLength = (byte) (all >> (2 * Byte.SIZE));
            valueLength = all >> (3 * Byte.SIZE);
            entryEnd += Integer.BYTES;
        } else {
            shared = readVarint();
            keyLength = shared + readVarint();
            idLength = readVarint();
            valueLength = readVarint();
        }
    }

    private int readVarint() {
        int value = 0;
        for (int shift = 0; ; shift += SpillWriter.VARINT_BITS) {
            byte next = bytes[entryEnd++];
            value |= (next & (SpillWriter.MORE - 1)) << shift;
            if (next >= 0) {
                return value;
            }
        }
    }

    private void movePrefix() {
        if (shared > SHORT_PREFIX) {
            System.arraycopy(bytes, keyAt, bytes, entryEnd - shared, shared);
            return;
        }
        int from = keyAt + shared - SHORT_PREFIX;
        long first = PackedEntry.word(bytes, from);
        long second = PackedEntry.word(bytes, from + Long.BYTES);
        long third = PackedEntry.word(bytes, from + 2 * Long.BYTES);
        PackedEntry.putWord(bytes, entryEnd - 3 * Long.BYTES, first);
        PackedEntry.putWord(bytes, entryEnd - 2 * Long.BYTES, second);
        PackedEntry.putWord(bytes, entryEnd - Long.BYTES, third);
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
        System.arraycopy(bytes, chunkEnd, bytes, SHORT_PREFIX, kept);
        filled = SHORT_PREFIX + kept;
        int length = (int) Math.min(bytes.length - PackedEntry.SLACK - filled, end - position);
        file.read(bytes, filled, length, position);
        position += length;
        filled += length;
        chunkEnd = SHORT_PREFIX;
    }
}
