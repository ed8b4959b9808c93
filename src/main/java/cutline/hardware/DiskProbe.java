package cutline.hardware;

import cutline.base.Clock;
import cutline.base.Io;
import cutline.base.Parallel;
import cutline.wiredtiger.DirectFile;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/** Writes to a folder as a build does, past the page cache. Its file is small and has no name, so a crash leaves nothing. */
public final class DiskProbe {
    /** At most, but for the requests that are then under way. */
    public static final Duration TIME = Duration.ofSeconds(2);

    private static final String FILE = "cutline.probe";
    private static final int WRITE_BYTES = 1 << 20;
    private static final int ALIGNMENT = 4096;
    private static final int WRITERS = 4;
    private static final long FILE_BYTES = 64L << 20;
    /** A member with less needs it for itself. */
    private static final long LEAST_FREE_BYTES = 2L << 30;
    /** In each of the two passes. */
    private static final long MOST_BYTES = 1L << 30;

    private DiskProbe() {}

    /** Empty if the disk is nearly full. */
    public static Optional<DiskRates> measure(Path folder, Clock clock) {
        if (folder.toFile().getUsableSpace() < LEAST_FREE_BYTES) {
            return Optional.empty();
        }
        return Io.get(() -> {
            Path path = folder.resolve(FILE);
            try (DirectFile file = DirectFile.open(path, 0)) {
                Files.delete(path);
                long written = pass(file, false, clock);
                return Optional.of(new DiskRates(written, Math.min(written, pass(file, true, clock))));
            }
        });
    }

    /** Only the second half counts, as a volume lets a burst through first. */
    private static long pass(DirectFile file, boolean readsBack, Clock clock) throws IOException {
        TimedRequests requests = new TimedRequests();
        AtomicLong next = new AtomicLong();
        Duration start = clock.uptime();
        Duration deadline = start.plus(TIME.dividedBy(2));
        Parallel.forEach(WRITERS, IntStream.range(0, WRITERS).boxed().toList(), writer -> {
            try (Arena arena = Arena.ofConfined()) {
                ByteBuffer buffer = noise(arena, writer);
                Duration began;
                do {
                    began = clock.uptime();
                    long offset = next.getAndAdd(WRITE_BYTES) % FILE_BYTES;
                    Io.run(() -> file.write(buffer, offset));
                    if (readsBack) {
                        Io.run(() -> file.read(buffer, offset));
                    }
                    requests.add(began, clock.uptime(), WRITE_BYTES);
                } while (clock.uptime().compareTo(deadline) < 0 && next.get() < MOST_BYTES);
            }
        });
        Duration end = clock.uptime();
        file.sync();
        // Where the filesystem has no direct I/O, the sync is what takes the time.
        long synced =
                Math.round(1e9 * next.get() / Math.max(1, clock.since(start).toNanos()));
        return Math.min(synced, requests.bytesPerSecond(start.plus(end).dividedBy(2), end));
    }

    /** So that a filesystem cannot compress it. */
    private static ByteBuffer noise(Arena arena, long seed) {
        byte[] bytes = new byte[WRITE_BYTES];
        new SplittableRandom(seed).nextBytes(bytes);
        return arena.allocate(WRITE_BYTES, ALIGNMENT).asByteBuffer().put(bytes);
    }
}
