package cutline.local;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import cutline.base.Io;
import cutline.base.PrivateFiles;
import cutline.base.Refused;
import cutline.base.TemporaryFolder;
import cutline.base.Units;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The disk of one run, and the processes that write to it. Closing it ends those and deletes all that they wrote, and so
 * does a signal that ends this process. What a killed run leaves is deleted by the next.
 */
public final class ScratchFolder implements AutoCloseable {
    /** Nothing outside this subfolder is ever deleted. */
    private static final String OWN = "cutline.scratch";

    private static final String LOCK = "lock";
    private static final Set<String> EXPECTED = Set.of(OWN, "lost+found");

    private final Path own;
    private final FileChannel lock;
    /** The folders that had to be made, innermost first. */
    private final List<Path> made;

    private final Path usualTemporaryFolder = TemporaryFolder.path();
    private final Deque<Runnable> stops = new ArrayDeque<>();
    private final Thread onSignal = new Thread(this::interrupt);
    private volatile boolean interrupted;
    private boolean closed;

    private ScratchFolder(Path own, FileChannel lock, List<Path> made) {
        this.own = own;
        this.lock = lock;
        this.made = made;
    }

    /** @throws Refused if {@code given} holds anything else, is in use, or cannot be written */
    public static ScratchFolder claim(Path given) {
        Path folder = given.toAbsolutePath().normalize();
        Path own = folder.resolve(OWN);
        List<Path> made = Stream.iterate(folder, path -> path != null && Files.notExists(path), Path::getParent)
                .toList();
        try {
            requireNothingElse(folder);
            Files.createDirectories(folder);
            Files.createDirectories(own, PrivateFiles.FOLDER);
            ScratchFolder scratch = new ScratchFolder(own, lock(own), made);
            scratch.empty();
            TemporaryFolder.prefer(folder);
            Runtime.getRuntime().addShutdownHook(scratch.onSignal);
            return scratch;
        } catch (IOException e) {
            throw new Refused("cannot write in " + folder + ": " + e);
        }
    }

    /** Whether a signal has ended the run. Any error since then says nothing about the store. */
    public boolean wasInterrupted() {
        return interrupted;
    }

    Path path() {
        return own;
    }

    long freeBytes() {
        return Io.get(() -> Files.getFileStore(own).getUsableSpace());
    }

    /** For whatever goes on writing here. {@code stop} returns once it no longer can, and may be called twice. */
    synchronized <T> T start(Supplier<T> start, Consumer<T> stop) {
        requireOpen();
        T started = start.get();
        stops.push(() -> stop.accept(started));
        return started;
    }

    /** For this process's own writes, which must not cross the deletion. */
    synchronized void write(Runnable write) {
        requireOpen();
        write.run();
    }

    @Override
    public void close() {
        delete();
        try {
            Runtime.getRuntime().removeShutdownHook(onSignal);
        } catch (IllegalStateException _) {
            // The process is ending already.
        }
    }

    private void requireOpen() {
        if (closed) {
            throw new CancellationException("interrupted");
        }
    }

    private void interrupt() {
        interrupted = true;
        delete();
    }

    private synchronized void delete() {
        if (closed) {
            return;
        }
        closed = true;
        stops.forEach(Runnable::run);
        TemporaryFolder.prefer(usualTemporaryFolder);
        Io.run(() -> {
            try (lock) {
                empty();
                Files.delete(own.resolve(LOCK));
            }
        });
        // Each stays if another run has begun to use it.
        Stream.concat(Stream.of(own), made.stream())
                .forEach(folder -> folder.toFile().delete());
    }

    private void empty() throws IOException {
        for (Path entry : MoreFiles.listFiles(own)) {
            if (!entry.endsWith(LOCK)) {
                MoreFiles.deleteRecursively(entry, RecursiveDeleteOption.ALLOW_INSECURE);
            }
        }
    }

    private static void requireNothingElse(Path folder) throws IOException {
        if (Files.notExists(folder)) {
            return;
        }
        if (!Files.isDirectory(folder)) {
            throw new Refused(folder + " is not a folder");
        }
        List<String> others = MoreFiles.listFiles(folder).stream()
                .filter(entry -> !EXPECTED.contains(entry.getFileName().toString())
                        || !Files.isDirectory(entry, LinkOption.NOFOLLOW_LINKS))
                .map(entry -> entry.getFileName().toString())
                .sorted()
                .toList();
        if (!others.isEmpty()) {
            throw new Refused(folder + " holds other things (" + Units.some(others)
                    + "); give --dir a folder that is empty, or does not exist yet");
        }
    }

    private static FileChannel lock(Path own) throws IOException {
        Path file = own.resolve(LOCK);
        FileChannel channel = FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        try {
            // A run that was just ending may have deleted the file since it was opened.
            if (channel.tryLock() != null && Files.exists(file)) {
                return channel;
            }
        } catch (OverlappingFileLockException _) {
            // That run is in this process.
        }
        channel.close();
        throw new Refused(
                Refused.Kind.CONFLICT,
                "another run is using " + own.getParent() + "; wait for it to end, or give another --dir");
    }
}
