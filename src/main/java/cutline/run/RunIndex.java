package cutline.run;

import cutline.base.ClusterTime;
import cutline.base.Damaged;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The end of a run: its summary, its blocks with the last key of each, its key filter, and a footer that makes the
 * object readable on its own.
 *
 * @param shortened whether one of {@code lastKeys} is only the {@linkplain Key#ceiling ceiling} of a long key
 */
record RunIndex(RunRef run, List<Block> blocks, List<Key> lastKeys, KeyFilter filter, boolean shortened) {
    private static final int FORMAT_VERSION = 1;
    /** Release 0.1.0 would pass over blocks of such a run, so it is made to refuse it. */
    private static final int SHORTENED_VERSION = 2;

    private static final int MAGIC = 0x4352_554E; // CRUN
    private static final int FOOTER_BYTES = 4 * Integer.BYTES;

    /** Everything that follows the blocks. The run's object name and stored size are not part of it. */
    byte[] encode() {
        ByteOutput out = new ByteOutput(filter.bits().length);
        out.varint(run.versions());
        out.varint(run.rawBytes());
        out.varint(run.oldest().value());
        out.varint(run.newest().value());
        out.string(run.firstKey().bytes());
        out.varint(blocks.size());
        for (int i = 0; i < blocks.size(); i++) {
            out.varint(blocks.get(i).storedBytes());
            out.varint(blocks.get(i).rawBytes());
            out.varint(Integer.toUnsignedLong(blocks.get(i).checksum()));
            out.string(lastKeys.get(i).bytes());
        }
        out.string(filter.bits());
        return ByteBuffer.allocate(out.size() + FOOTER_BYTES)
                .put(out.array(), 0, out.size())
                .putInt(out.size())
                .putInt(Block.checksum(out.array(), 0, out.size()))
                .putInt(shortened ? SHORTENED_VERSION : FORMAT_VERSION)
                .putInt(MAGIC)
                .array();
    }

    /** Reads the index from the end of a run, and checks that it is the run that {@code expected} names. */
    static RunIndex decode(RunRef expected, byte[] tail) {
        RunIndex index = decode(expected.object(), tail);
        if (!index.run.equals(expected)) {
            throw new Damaged(expected.object(), "it is not the run that was stored under this name");
        }
        return index;
    }

    static RunIndex decode(String object, byte[] tail) {
        Input in = checkFooter(object, tail);
        int tailBytes = in.remaining() + FOOTER_BYTES;
        long versions = in.varint();
        long rawBytes = in.varint();
        ClusterTime oldest = new ClusterTime(in.varint());
        ClusterTime newest = new ClusterTime(in.varint());
        Key firstKey = in.key();
        List<Block> blocks = new ArrayList<>();
        List<Key> lastKeys = new ArrayList<>();
        long offset = 0;
        int largest = 0;
        boolean shortened = versionOf(tail) == SHORTENED_VERSION || firstKey.isLong();
        for (int left = in.atMost(in.remaining()); left > 0; left--) {
            Block block =
                    new Block(offset, in.atMost(2 * Block.MAX_BYTES), in.atMost(Block.MAX_BYTES), (int) in.varint());
            blocks.add(block);
            Key last = in.key();
            shortened |= last.isLong();
            lastKeys.add(last.ceiling());
            offset = block.end();
            largest = Math.max(largest, block.rawBytes());
        }
        KeyFilter filter = new KeyFilter(in.string());
        in.require(!blocks.isEmpty() && filter.bits().length > 0 && in.remaining() == 0, "its index is malformed");
        RunRef run = new RunRef(
                object,
                offset + tailBytes,
                offset,
                versions,
                rawBytes,
                largest,
                firstKey,
                lastKeys.getLast(),
                oldest,
                newest);
        return new RunIndex(run, blocks, lastKeys, filter, shortened);
    }

    RunIndex withoutFilter() {
        return new RunIndex(run, blocks, lastKeys, KeyFilter.PASSES_ALL, shortened);
    }

    /** The first block that may hold {@code key} or a later one; the number of blocks if there is none. */
    int firstBlockReaching(Key key) {
        int low = 0;
        int high = lastKeys.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (lastKeys.get(middle).compareTo(key) < 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /** No key of the block is before this. A ceiling is above its key only in its last byte. */
    Key lowestKeyOf(int block) {
        if (block == 0) {
            return run.firstKey();
        }
        Key before = lastKeys.get(block - 1);
        return shortened
                ? new Key(Arrays.copyOf(before.bytes(), Math.max(Key.UUID_BYTES, before.bytes().length - 1)))
                : before;
    }

    /** The number of blocks that may hold a key before {@code end}. Long keys that start alike can fill many. */
    int blocksBefore(Key end) {
        return Math.min(
                blocks.size(), firstBlockReaching(shortened ? end.ceiling().next() : end) + 1);
    }

    private static int versionOf(byte[] tail) {
        return ByteBuffer.wrap(tail).getInt(tail.length - 2 * Integer.BYTES);
    }

    private static Input checkFooter(String object, byte[] tail) {
        int end = tail.length - FOOTER_BYTES;
        if (end < 0 || ByteBuffer.wrap(tail).getInt(tail.length - Integer.BYTES) != MAGIC) {
            throw new Damaged(object, "it is cut short, or is not a run");
        }
        ByteBuffer footer = ByteBuffer.wrap(tail, end, FOOTER_BYTES);
        int length = footer.getInt();
        int checksum = footer.getInt();
        int version = versionOf(tail);
        if (version != FORMAT_VERSION && version != SHORTENED_VERSION) {
            throw new Damaged(object, "it has format version " + version + ", which is unknown to this release");
        }
        if (length < 0 || length > end || Block.checksum(tail, end - length, length) != checksum) {
            throw new Damaged(object, "its index fails its checksum");
        }
        return new Input(object, tail, end - length, end);
    }
}
