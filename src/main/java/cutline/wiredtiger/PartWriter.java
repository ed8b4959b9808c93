package cutline.wiredtiger;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import cutline.base.ShortBytes;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Writes parts of tables, one after another, on one thread: {@link #begin}, entries in rising key order, {@link #end}.
 * A table's parts may be written at once and in any order, but their key ranges must not overlap. After an exception,
 * the table can only be closed.
 */
public final class PartWriter implements EntryVisitor {
    /** A shorter shared prefix saves too little to repay the server's work in restoring it. */
    private static final int MIN_PREFIX = 4;
    /** The server finds a key fastest among neighbours with equal prefixes, so a prefix grows only by this much or more. */
    private static final int MIN_PREFIX_GROWTH = 10;

    /** Buffers that a huge entry has grown beyond this are let go at the end of its part. */
    private static final int MAX_KEPT_BYTES = 1 << 20;

    private static final int USUAL_KEY_BYTES = 64;
    private static final byte[] NONE = new byte[0];

    private final byte[] recordKey = new byte[PackedInts.MAX_BYTES];
    private byte[] page = NONE;
    private byte[] block = NONE;

    private @Nullable BatchSink table;
    private TableFormat format = TableFormat.INDEX;
    private LeafLimit limit = new LeafLimit(format.leafBytes());
    private @Nullable Batch batch;
    private byte[] lastKey = NONE;
    private int lastKeyLength;

    private byte[] separator = NONE;
    private EntrySum leafSum = new EntrySum();
    private int leafBytes;
    private int keys;
    private int values;
    private int lastPrefix;

    public void begin(BatchSink into) {
        checkState(table == null, "the last part has not ended");
        table = into;
        if (!into.format().equals(format)) {
            format = into.format();
            limit = new LeafLimit(format.leafBytes());
        }
        lastKeyLength = 0;
    }

    /** Adds a document to a collection whose records are numbered. */
    public void addRecord(long id, byte[] document, int offset, int length) {
        checkArgument(id > 0, "record ids begin at 1");
        add(recordKey, 0, PackedInts.put(recordKey, 0, id), document, offset, length);
    }

    /** A key cannot be empty. */
    @Override
    public void add(byte[] key, int keyOffset, int keyLength, byte[] value, int valueOffset, int valueLength) {
        int shared = Bytes.sharedIfAfter(lastKey, 0, lastKeyLength, key, keyOffset, keyLength);
        if (shared < 0) {
            throw new KeysOutOfOrder(
                    table().name(), Arrays.equals(lastKey, 0, lastKeyLength, key, keyOffset, keyOffset + keyLength));
        }
        int bound = keyLength + valueLength + 2 * Cells.MAX_OVERHEAD;
        if (keys == 0 || leafBytes + bound > limit.bytes()) {
            // What comes before a part is not known, so its first key is kept whole.
            beginLeaf(
                    Arrays.copyOfRange(key, keyOffset, keyOffset + (lastKeyLength == 0 ? keyLength : shared + 1)),
                    bound);
        } else if (format.sharesPrefixes()) {
            choosePrefix(shared);
        }
        leafBytes = Cells.putKey(page, leafBytes, key, keyOffset, keyLength, lastPrefix);
        keys++;
        if (valueLength > 0) {
            leafBytes = Cells.putValue(page, leafBytes, value, valueOffset, valueLength);
            values++;
        }
        leafSum.add(key, keyOffset, keyLength, value, valueOffset, valueLength);
        if (keyLength > lastKey.length) {
            lastKey = Bytes.withRoom(lastKey, Math.max(keyLength, USUAL_KEY_BYTES));
        }
        ShortBytes.append(key, keyOffset, lastKey, 0, keyLength);
        lastKeyLength = keyLength;
    }

    /** Returns before the part is on the disk. If writing it fails, a later call on its table throws. */
    public void end() {
        endLeaf();
        endBatch();
        table = null;
        if (page.length > MAX_KEPT_BYTES) {
            page = NONE;
            block = NONE;
            lastKey = NONE;
        }
    }

    private void choosePrefix(int shared) {
        int prefix = shared < MIN_PREFIX ? 0 : Math.min(shared, Cells.MAX_PREFIX);
        if (lastPrefix == 0 || prefix < lastPrefix || prefix >= lastPrefix + MIN_PREFIX_GROWTH) {
            lastPrefix = prefix;
        }
    }

    private void beginLeaf(byte[] itsSeparator, int firstEntryBytes) {
        endLeaf();
        page = Bytes.withRoom(page, Blocks.padded(Math.max(limit.bytes(), Blocks.HEADER_BYTES + firstEntryBytes)));
        separator = itsSeparator;
        leafBytes = Blocks.HEADER_BYTES;
        lastPrefix = 0;
    }

    private void endLeaf() {
        if (keys == 0) {
            return;
        }
        int flags = values == 0 ? Blocks.ALL_VALUES_EMPTY : values == keys ? Blocks.NO_VALUE_EMPTY : 0;
        Blocks.putHeader(page, leafBytes, Blocks.LEAF, flags, keys + values, Subtree.LEAF_GENERATION);
        block = Bytes.withRoom(block, Blocks.compressedBound(leafBytes));
        int compressed = Blocks.compress(page, leafBytes, format.compressor(), block);
        if (compressed > 0) {
            limit.observe(leafBytes, compressed);
        }
        int length = compressed == 0 ? leafBytes : compressed;
        Batch holder = batchWithRoomFor(Blocks.padded(length));
        holder.addLeaf(separator, compressed == 0 ? page : block, length, leafSum.total());
        holder.endsWith(Arrays.copyOf(lastKey, lastKeyLength));
        leafSum = new EntrySum();
        keys = 0;
        values = 0;
    }

    private Batch batchWithRoomFor(int leafSize) {
        if (batch == null || !batch.hasRoomFor(separator, leafSize)) {
            endBatch();
            batch = new Batch(table().disk(), separator, leafSize);
        }
        return batch;
    }

    private void endBatch() {
        if (batch != null) {
            table().add(batch);
            batch = null;
        }
    }

    private BatchSink table() {
        return Objects.requireNonNull(table, "no part has begun");
    }
}
