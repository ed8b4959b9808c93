package cutline.wiredtiger;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.google.common.base.Suppliers;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Supplier;

/**
 * Keeps a large file a little longer than what has been written to it. A direct write that lengthens a file has that file
 * to itself on ext4 and XFS, so writes and read-backs would take turns at the disk. Thread-safe.
 */
final class Preallocation {
    static final long FROM_BYTES = 64 << 20;
    /** Half of what a build leaves free for its member. */
    private static final long MOST_AHEAD_BYTES = 128 << 20;

    private static final int WRITTEN_PER_AHEAD = 8;

    private final Path path;
    private final Supplier<Boolean> isInMemory = Suppliers.memoize(this::isOnTmpfs);
    private long allocatedTo;

    /** The file has {@code length} bytes so far. */
    Preallocation(Path path, long length) {
        this.path = path;
        this.allocatedTo = Math.max(length, FROM_BYTES);
    }

    synchronized void beforeWritingTo(long end) {
        if (end > allocatedTo && !isInMemory.get()) {
            long to = end + Math.min(end / WRITTEN_PER_AHEAD, MOST_AHEAD_BYTES);
            Linux.allocate(path, allocatedTo, to - allocatedTo);
            allocatedTo = to;
        }
    }

    /** There, to allocate is most of a write's work, and stops every writer meanwhile. */
    private boolean isOnTmpfs() {
        try {
            return Files.getFileStore(path).type().equals("tmpfs");
        } catch (IOException unlistedMount) {
            return false;
        }
    }

    /** Apart, so that small builds do not pay for linking. Java has no {@code fallocate}. */
    private static final class Linux {
        private static final int O_WRONLY = 1;
        private static final MethodHandle OPEN = function("open", ADDRESS, JAVA_INT);
        private static final MethodHandle FALLOCATE = function("fallocate", JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG);
        private static final MethodHandle CLOSE = function("close", JAVA_INT);

        /** A filesystem that refuses is only slower, and a full one fails the write. So the result is of no interest. */
        static void allocate(Path path, long offset, long length) {
            try (Arena arena = Arena.ofConfined()) {
                int file = (int) OPEN.invokeExact(arena.allocateFrom(path.toString()), O_WRONLY);
                if (file >= 0) {
                    int _ = (int) FALLOCATE.invokeExact(file, 0, offset, length);
                    int _ = (int) CLOSE.invokeExact(file);
                }
            } catch (Throwable e) {
                throw new IllegalStateException("cannot call fallocate", e);
            }
        }

        private static MethodHandle function(String name, MemoryLayout... arguments) {
            Linker linker = Linker.nativeLinker();
            return linker.downcallHandle(
                    linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(JAVA_INT, arguments));
        }
    }
}
