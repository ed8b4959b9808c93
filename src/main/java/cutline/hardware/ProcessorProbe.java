package cutline.hardware;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdDecompressCtx;
import cutline.base.Io;
import cutline.base.Parallel;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.xerial.snappy.Snappy;

/**
 * Times a build's two codecs. They are native code, so there is nothing to warm up. All cores run at once, as two virtual
 * ones may be halves of the same, and each counts its own processor time, so that waiting for a turn does not show.
 */
public final class ProcessorProbe {
    /** What a core of speed 1 does. See journal/measured-hardware.md. */
    private static final double USUAL_BYTES_PER_SECOND = 395e6;

    private static final int BLOCK_BYTES = 32 << 10;
    /** So many that a branch predictor cannot learn them. */
    private static final int BLOCKS = 32;

    private static final int ROUNDS = 24;
    private static final int WORDS = 2000;

    private ProcessorProbe() {}

    /** See {@link Hardware#coreSpeed}. It takes about a tenth of a second. */
    public static double speed(int cores) {
        SplittableRandom random = new SplittableRandom(1);
        List<String> words = Stream.generate(() -> Long.toString(random.nextLong() >>> random.nextInt(16, 48), 36))
                .limit(WORDS)
                .toList();
        List<byte[]> frames = Stream.generate(() -> Zstd.compress(block(words, random), 1))
                .limit(BLOCKS)
                .toList();
        long nanos = Parallel.map(cores, Collections.nCopies(cores, frames), ProcessorProbe::recode).stream()
                .mapToLong(Long::longValue)
                .sum();
        return 1e9 * cores * ROUNDS * BLOCKS * BLOCK_BYTES / Math.max(1, nanos) / USUAL_BYTES_PER_SECOND;
    }

    private static byte[] block(List<String> words, SplittableRandom random) {
        StringBuilder text = new StringBuilder();
        while (text.length() < BLOCK_BYTES) {
            text.append(words.get(random.nextInt(words.size()))).append(' ');
        }
        return text.substring(0, BLOCK_BYTES).getBytes(StandardCharsets.US_ASCII);
    }

    private static long recode(List<byte[]> frames) {
        ThreadMXBean threads = ManagementFactory.getThreadMXBean();
        byte[] block = new byte[BLOCK_BYTES];
        byte[] page = new byte[Snappy.maxCompressedLength(BLOCK_BYTES)];
        try (ZstdDecompressCtx zstd = new ZstdDecompressCtx()) {
            long start = threads.getCurrentThreadCpuTime();
            for (int round = 0; round < ROUNDS; round++) {
                for (byte[] frame : frames) {
                    zstd.decompressByteArray(block, 0, BLOCK_BYTES, frame, 0, frame.length);
                    Io.run(() -> Snappy.compress(block, 0, BLOCK_BYTES, page, 0));
                }
            }
            return threads.getCurrentThreadCpuTime() - start;
        }
    }
}
