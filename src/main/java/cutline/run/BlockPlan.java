package cutline.run;

import com.google.common.collect.Comparators;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;

/**
 * The blocks that a {@link Front} has yet to reach in one run, grouped into requests. A front has one of these for every
 * layer, so they are packed into about 20 bytes a block, and unpacked one request at a time.
 */
final class BlockPlan {
    private final Input packed;
    private final int bytes;
    private byte[] previousKey = {};

    private BlockPlan(String object, byte[] packed) {
        this.packed = new Input(object, packed, 0, packed.length);
        this.bytes = packed.length;
    }

    /** @param numbers of the wanted blocks, ascending */
    static BlockPlan of(RunIndex index, List<Integer> numbers, int requestBytes) {
        ByteOutput out = new ByteOutput(numbers.size() * Long.BYTES);
        Iterator<Integer> wanted = numbers.iterator();
        Key lowest = index.run().firstKey();
        byte[] previous = {};
        for (Extent extent :
                Extent.coalesce(numbers.stream().map(index.blocks()::get).toList(), requestBytes)) {
            out.varint(extent.blocks().size());
            long end = 0;
            for (Block block : extent.blocks()) {
                int number = wanted.next();
                lowest = Comparators.max(lowest, index.lowestKeyOf(number));
                out.varint(block.offset() - end);
                out.varint(block.storedBytes());
                out.varint(block.rawBytes());
                out.varint(Integer.toUnsignedLong(block.checksum()));
                previous = pack(lowest, previous, out);
                previous = pack(index.lastKeys().get(number), previous, out);
                end = block.end();
            }
        }
        return new BlockPlan(index.run().object(), Arrays.copyOf(out.array(), out.size()));
    }

    /** What it holds in memory. */
    int bytes() {
        return bytes;
    }

    boolean hasNext() {
        return packed.remaining() > 0;
    }

    /** The blocks of the next request, which {@code requests} makes. */
    List<PlannedBlock> next(Function<Extent, ReadAhead.Request> requests) {
        List<Block> blocks = new ArrayList<>();
        List<Key> bounds = new ArrayList<>();
        for (long left = packed.varint(); left > 0; left--) {
            long offset = (blocks.isEmpty() ? 0 : blocks.getLast().end()) + packed.varint();
            blocks.add(new Block(offset, (int) packed.varint(), (int) packed.varint(), (int) packed.varint()));
            bounds.add(unpackKey());
            bounds.add(unpackKey());
        }
        if (!hasNext()) {
            packed.release();
        }
        ReadAhead.Request request = requests.apply(new Extent(blocks));
        Iterator<Key> bound = bounds.iterator();
        return blocks.stream()
                .map(block -> new PlannedBlock(block, bound.next(), bound.next(), request))
                .toList();
    }

    private static byte[] pack(Key key, byte[] previous, ByteOutput out) {
        int mismatch = Arrays.mismatch(previous, key.bytes());
        int shared = mismatch < 0 ? previous.length : mismatch;
        out.varint(shared);
        out.string(key.bytes(), shared, key.bytes().length - shared);
        return key.bytes();
    }

    private Key unpackKey() {
        int shared = (int) packed.varint();
        int rest = (int) packed.varint();
        if (shared < previousKey.length || rest > 0) {
            previousKey = Arrays.copyOf(previousKey, shared + rest);
            System.arraycopy(packed.array(), packed.skip(rest), previousKey, shared, rest);
        }
        return new Key(previousKey);
    }
}
