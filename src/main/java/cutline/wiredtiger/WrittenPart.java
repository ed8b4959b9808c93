package cutline.wiredtiger;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * All that a table remembers of a finished key range: one page for every few megabytes.
 *
 * @param batches the lowest internal pages, in key order. The first one's separator is the part's first key
 */
record WrittenPart(List<Subtree> batches, byte[] lastKey) {
    byte[] firstKey() {
        return batches.getFirst().separator();
    }

    static byte[] encode(List<WrittenPart> parts) {
        int bound = 0;
        for (WrittenPart part : parts) {
            bound += 2 * PackedInts.MAX_BYTES + part.lastKey.length;
            bound += part.batches.stream().mapToInt(Subtree::bytesInParent).sum();
        }
        byte[] bytes = new byte[bound];
        int at = 0;
        for (WrittenPart part : parts) {
            at = PackedInts.put(bytes, at, part.batches.size());
            for (Subtree batch : part.batches) {
                at = batch.address().put(bytes, putKey(bytes, at, batch.separator()));
            }
            at = putKey(bytes, at, part.lastKey);
        }
        return Arrays.copyOf(bytes, at);
    }

    static List<WrittenPart> decode(byte[] bytes) {
        List<WrittenPart> parts = new ArrayList<>();
        PackedInts in = new PackedInts(bytes, 0);
        while (in.position < bytes.length) {
            List<Subtree> batches = new ArrayList<>();
            for (int left = in.nextLength(); left > 0; left--) {
                batches.add(new Subtree(readKey(in), BlockAddress.require(in)));
            }
            parts.add(new WrittenPart(List.copyOf(batches), readKey(in)));
        }
        return parts;
    }

    private static int putKey(byte[] bytes, int at, byte[] key) {
        int start = PackedInts.put(bytes, at, key.length);
        System.arraycopy(key, 0, bytes, start, key.length);
        return start + key.length;
    }

    private static byte[] readKey(PackedInts in) {
        int length = in.nextLength();
        in.position += length;
        return Arrays.copyOfRange(in.bytes, in.position - length, in.position);
    }
}
