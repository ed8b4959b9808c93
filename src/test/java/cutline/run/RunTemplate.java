package cutline.run;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.ImmutableLongArray;
import cutline.store.ObjectStore;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;

/**
 * One stored run of one collection, from which the same run of any other can be read without compressing anything. Only a
 * block's first key spells the UUID out, so that goes into a frame of its own, as it is. The UUIDs all have one CRC, so no
 * block's checksum changes either. Only the index is stored for each collection.
 */
public final class RunTemplate {
    /** A block starts with the lengths of the shared prefix and of the rest of its first key. */
    private static final int HEAD_BYTES = 2 + Key.UUID_BYTES;

    private static final int HEAD_FRAME_BYTES = headFrame(new byte[HEAD_BYTES], uuid(0)).length;

    private final ObjectStore store;
    private final String object;
    private final RunRef original;
    private final List<Block> blocks = new ArrayList<>();
    private final List<Key> lastKeys;
    private final int indexBytes;

    /** Stores it under {@code object}, for the {@code collections}, which come from {@link #uuid}. Keys must be under 128 bytes. */
    public RunTemplate(ObjectStore store, String object, RunBytes run, List<UUID> collections) {
        this.store = store;
        this.object = object;
        RunIndex index = RunIndex.decode(object, run.bytes());
        this.original = index.run();
        this.lastKeys = index.lastKeys();
        ByteArrayOutputStream stored = new ByteArrayOutputStream();
        Set<Key> keys = new LinkedHashSet<>();
        for (Block block : index.blocks()) {
            byte[] raw = new byte[block.rawBytes()];
            block.decompress(object, run.bytes(), 0, raw).versions().forEachRemaining(each -> keys.add(each.key()));
            byte[] rest = Arrays.copyOfRange(raw, HEAD_BYTES, raw.length);
            byte[] frames =
                    Bytes.concat(headFrame(raw, uuid(0)), Compression.compress(rest, rest.length, Packing.QUICK));
            blocks.add(new Block(stored.size(), frames.length, raw.length, Block.checksum(frames, 0, frames.length)));
            stored.writeBytes(frames);
        }
        List<byte[]> ids = keys.stream().map(Key::id).toList();
        store.putIfAbsent(object, stored.toByteArray());
        collections.forEach(collection -> store.putIfAbsent(object + "-index/" + collection, index(collection, ids)));
        this.indexBytes = index(uuid(0), ids).length;
    }

    /** Any 12 bytes that are followed by their own CRC give the same CRC. */
    public static UUID uuid(int number) {
        ByteBuffer bytes =
                ByteBuffer.allocate(Key.UUID_BYTES).putInt(0x4000_0000 + number).putLong(0x5A17_4C3B_8E29_D06FL);
        bytes.putInt(Integer.reverseBytes(Block.checksum(bytes.array(), 0, bytes.position())));
        return new UUID(bytes.getLong(0), bytes.getLong(Long.BYTES));
    }

    public long storedBytes() {
        return blocks.getLast().end() + indexBytes;
    }

    public RunRef ref(String name, UUID collection) {
        return new RunRef(
                name,
                storedBytes(),
                blocks.getLast().end(),
                original.versions(),
                original.rawBytes(),
                original.largestBlock(),
                Key.of(collection, original.firstKey().id()),
                Key.of(collection, original.lastKey().id()),
                original.oldest(),
                original.newest());
    }

    /** From the start of a block or of the index, to the end of one. */
    public byte[] read(UUID collection, long offset, int length) {
        int ofBlocks = (int) Math.min(length, blocks.getLast().end() - offset);
        byte[] bytes = ofBlocks == 0 ? new byte[0] : store.getRange(object, offset, ofBlocks);
        byte[] uuid = Key.first(collection).bytes();
        for (Block block : blocks) {
            if (block.offset() >= offset && block.end() <= offset + ofBlocks) {
                System.arraycopy(
                        uuid, 0, bytes, (int) (block.offset() - offset) + HEAD_FRAME_BYTES - uuid.length, uuid.length);
            }
        }
        return ofBlocks == length ? bytes : Bytes.concat(bytes, store.require(object + "-index/" + collection));
    }

    private byte[] index(UUID collection, List<byte[]> ids) {
        ImmutableLongArray.Builder hashes = ImmutableLongArray.builder(1 + ids.size());
        hashes.add(KeyFilter.hash(Key.first(collection)));
        ids.forEach(id -> hashes.add(KeyFilter.hash(Key.of(collection, id))));
        List<Key> ends =
                lastKeys.stream().map(last -> Key.of(collection, last.id())).toList();
        return new RunIndex(ref(object, collection), blocks, ends, KeyFilter.of(hashes.build()), false).encode();
    }

    /** A zstd frame of one uncompressed block, which ends with the UUID. */
    private static byte[] headFrame(byte[] block, UUID collection) {
        return ByteBuffer.allocate(9 + HEAD_BYTES)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putInt(0xFD2F_B528)
                .put((byte) 0x20)
                .put((byte) HEAD_BYTES)
                .putShort((short) (HEAD_BYTES << 3 | 1))
                .put((byte) 0)
                .put(block, 0, 2)
                .put(Key.first(collection).bytes())
                .array();
    }
}
