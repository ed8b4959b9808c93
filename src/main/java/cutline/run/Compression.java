package cutline.run;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import cutline.base.Damaged;
import java.util.Arrays;
import java.util.Deque;
import java.util.Objects;
import java.util.concurrent.ConcurrentLinkedDeque;

/** Zstandard frames. Contexts hold native memory and are slow to make, so they are lent out for one block at a time. */
final class Compression {
    private static final int SCRATCH_BYTES = 4 * Block.TARGET_BYTES;
    private static final Deque<Compressor> COMPRESSORS = new ConcurrentLinkedDeque<>();
    private static final Deque<ZstdDecompressCtx> DECOMPRESSORS = new ConcurrentLinkedDeque<>();

    private Compression() {}

    static byte[] compress(byte[] raw, int length, Packing packing) {
        Compressor compressor = Objects.requireNonNullElseGet(COMPRESSORS.poll(), Compressor::new);
        try {
            compressor.context.setLevel(packing.level);
            int bound = (int) Zstd.compressBound(length);
            byte[] frame = bound <= SCRATCH_BYTES ? compressor.scratch : new byte[bound];
            return Arrays.copyOf(frame, compressor.context.compressByteArray(frame, 0, bound, raw, 0, length));
        } finally {
            COMPRESSORS.push(compressor);
        }
    }

    static void decompress(String object, byte[] stored, int offset, int length, byte[] raw, int rawLength) {
        ZstdDecompressCtx context = Objects.requireNonNullElseGet(DECOMPRESSORS.poll(), ZstdDecompressCtx::new);
        try {
            if (context.decompressByteArray(raw, 0, rawLength, stored, offset, length) != rawLength) {
                throw new Damaged(object, "a block is shorter than its index says");
            }
        } catch (ZstdException e) {
            throw new Damaged(object, "a block cannot be decompressed", e);
        } finally {
            DECOMPRESSORS.push(context);
        }
    }

    private static final class Compressor {
        final ZstdCompressCtx context = new ZstdCompressCtx();
        final byte[] scratch = new byte[SCRATCH_BYTES];
    }
}
