package cutline.wiredtiger.swap;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import cutline.base.Failure;
import cutline.base.Refused;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Optional;

/** The server's own lock on its folder. That is a {@code flock}, which Java's file locks do not exclude. */
final class MongodLock implements AutoCloseable {
    private static final int EXCLUSIVE_WITHOUT_WAITING = 2 | 4;
    /** To read and write, and closed in any program that this process starts. */
    private static final String OPEN_MODE = "r+e";

    private static final MethodHandle FOPEN = libc("fopen", FunctionDescriptor.of(ADDRESS, ADDRESS, ADDRESS));
    private static final MethodHandle FILENO = libc("fileno", FunctionDescriptor.of(JAVA_INT, ADDRESS));
    private static final MethodHandle FLOCK = libc("flock", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT));
    private static final MethodHandle FCLOSE = libc("fclose", FunctionDescriptor.of(JAVA_INT, ADDRESS));

    private final Path path;
    private final Object inode;
    private final MemorySegment stream;
    private boolean closed;

    private MongodLock(Path path, Object inode, MemorySegment stream) {
        this.path = path;
        this.inode = inode;
        this.stream = stream;
    }

    /** It never creates the file, which might then belong to another user than the server. */
    static Optional<MongodLock> tryAcquire(Path dataFolder) {
        Path path = dataFolder.resolve("mongod.lock");
        Optional<Object> inode = inodeOf(path);
        if (inode.isEmpty()) {
            return Optional.empty();
        }
        MemorySegment stream;
        try (Arena arena = Arena.ofConfined()) {
            stream = (MemorySegment) call(FOPEN, arena.allocateFrom(path.toString()), arena.allocateFrom(OPEN_MODE));
        }
        if (stream.address() == 0) {
            if (Files.exists(path) && !Files.isWritable(path)) {
                throw new Failure("cannot open " + path + "; run the agent as the user that runs mongod");
            }
            return Optional.empty();
        }
        MongodLock lock = new MongodLock(path, inode.get(), stream);
        if (call(FLOCK, call(FILENO, stream), EXCLUSIVE_WITHOUT_WAITING).equals(0) && lock.isHeld()) {
            return Optional.of(lock);
        }
        lock.close();
        return Optional.empty();
    }

    /** If the folder is emptied while we hold the lock, a server can start on it with a new lock file. */
    void requireHeld() {
        if (!isHeld()) {
            throw new Refused(path + " was released, deleted or replaced, so a server may be running");
        }
    }

    @Override
    public void close() {
        if (!closed) {
            closed = true;
            call(FCLOSE, stream);
        }
    }

    private boolean isHeld() {
        return !closed && inodeOf(path).equals(Optional.of(inode));
    }

    private static Optional<Object> inodeOf(Path path) {
        try {
            return Optional.of(
                    Files.readAttributes(path, BasicFileAttributes.class).fileKey());
        } catch (NoSuchFileException _) {
            return Optional.empty();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static MethodHandle libc(String function, FunctionDescriptor signature) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(function), signature);
    }

    private static Object call(MethodHandle function, Object... arguments) {
        try {
            return function.invokeWithArguments(arguments);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call the C library", e);
        }
    }
}
