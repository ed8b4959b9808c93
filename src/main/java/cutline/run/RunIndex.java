package cutline.run;

import cutline.base.ClusterTime;
import cutline.base.Damaged;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The end of a run: its summary, its blocks with the last key of each, its key filter, and a footer that makes the
 * object readable on its own.
 */
record RunIndex(RunRef run, List<Block> blocks, List<Key> lastKeys, KeyFilter filter) {
    private static final int FORMAT_VERSION = 1;
    private static final int MAGIC = 0x4352_554E; // CRUN
    private static final int FOOTER_BYTES = 4 * Integer.BYTES;

    /** Everything that follows the blocks. The run's object name and stored size are not part of it. */
    byte[] encode() {
        Output out = new Output(filter.bits().length);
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
                .putInt(FORMAT_VERSION)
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
        for (int left = in.atMost(in.remaining()); left > 0; left--) {
            Block block =
                    new Block(offset, in.atMost(2 * Block.MAX_BYTES), in.atMost(Block.MAX_BYTES), (int) in.varint());
            blocks.add(block);
            lastKeys.add(in.key());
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
        return new RunIndex(run, blocks, lastKeys, filter);
    }

    /** The first block that may hold {@code key} or a later one; the number of blocks if there is none. */
    int firstBlockReaching(Key key) {
        return Selection.firstNotBefore(lastKeys, key);
    }

    private static Input checkFooter(String object, byte[] tail) {
        int end = tail.length - FOOTER_BYTES;
        if (end < 0 || ByteBuffer.wrap(tail).getInt(tail.length - Integer.BYTES) != MAGIC) {
            throw new Damaged(object, "it is cut short, or is not a run");
        }
        ByteBuffer footer = ByteBuffer.wrap(tail, end, FOOTER_BYTES);
        int length = footer.getInt();
        int checksum = footer.getInt();
        int version = footer.getInt();
        if (version != FORMAT_VERSION) {
            throw new Damaged(
                    object, "it has format version " + version + "; this release reads only " + FORMAT_VERSION);
        }
        if (length < 0 || length > end || Block.checksum(tail, end - length, length) != checksum) {
            throw new Damaged(object, "its index fails its checksum");
        }
        return new Input(object, tail, end - length, end);
    }
}
