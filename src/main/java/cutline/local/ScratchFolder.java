package cutline.local;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import cutline.base.Io;
import cutline.base.PrivateFiles;
import cutline.base.Refused;
import cutline.base.TemporaryFolder;
import cutline.base.Units;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CancellationException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The disk of one run, and the processes that write to it. Closing it ends those and deletes all that they wrote, and so
 * does a signal that ends this process. If it is killed, a shell deletes them. If that is gone too, the next run does.
 */
public final class ScratchFolder implements AutoCloseable {
    /** Nothing outside this subfolder is ever deleted. */
    private static final String OWN = "cutline.scratch";

    private static final String LOCK = "lock";
    private static final Set<String> EXPECTED = Set.of(OWN, "lost+found");

    /** Its input closes when this process dies. The pause is for the writers, which die of the same cause. */
    private static final String SWEEPER = """
            trap '' HUP INT TERM; read -r _; run=$1; shift
            for try in 1 2 3 4 5; do sleep 1; rm -rf "$run" && break; done
            rmdir "$@"
            """;

    /** This run's alone, so that a late sweep cannot touch the next run. */
    private final Path own;

    private final FileChannel lock;
    /** The folders above {@link #own} that go with it, innermost first. */
    private final List<Path> made;

    private final Process sweeper;

    private final Path usualTemporaryFolder = TemporaryFolder.path();
    private final Deque<Runnable> stops = new ArrayDeque<>();
    private final Thread onSignal = new Thread(this::interrupt);
    private volatile boolean interrupted;
    private boolean closed;

    private ScratchFolder(Path own, FileChannel lock, List<Path> made) throws IOException {
        this.own = own;
        this.lock = lock;
        this.made = made;
        List<String> command = new ArrayList<>(List.of("/bin/sh", "-c", SWEEPER, "sweeper", own.toString()));
        made.forEach(folder -> command.add(folder.toString()));
        this.sweeper = new ProcessBuilder(command)
                .redirectOutput(Redirect.DISCARD)
                .redirectErrorStream(true)
                .start();
    }

    /** @throws Refused if {@code given} holds anything else, is in use, or cannot be written */
    public static ScratchFolder claim(Path given) {
        Path folder = given.toAbsolutePath().normalize();
        Path runs = folder.resolve(OWN);
        List<Path> made = Stream.concat(
                        Stream.of(runs),
                        Stream.iterate(folder, path -> path != null && Files.notExists(path), Path::getParent))
                .toList();
        try {
            requireNothingElse(folder);
            Files.createDirectories(folder);
            Path own = Files.createDirectories(runs.resolve(UUID.randomUUID().toString()), PrivateFiles.FOLDER);
            FileChannel lock = FileChannel.open(own.resolve(LOCK), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
            lock.lock();
            ScratchFolder scratch = new ScratchFolder(own, lock, made);
            scratch.deleteOtherRuns();
            TemporaryFolder.prefer(own);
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

    /** The folder that the user named. */
    Path given() {
        return own.resolve("../..").normalize();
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
                deleteAll(own);
            }
        });
        sweeper.toHandle().destroyForcibly();
        // Each stays if another run has begun to use it.
        made.forEach(folder -> folder.toFile().delete());
    }

    /** Each run locks its own folder before it looks at the others, so two can never both go on. */
    private void deleteOtherRuns() throws IOException {
        for (Path run : MoreFiles.listFiles(given().resolve(OWN))) {
            if (run.equals(own)) {
                continue;
            }
            if (isLocked(run.resolve(LOCK))) {
                delete();
                throw new Refused(
                        Refused.Kind.CONFLICT,
                        "another run is using " + given() + "; wait for it to end, or give another --dir");
            }
            deleteAll(run);
        }
    }

    /** A sweeper may be deleting the same files. */
    private static void deleteAll(Path run) throws IOException {
        try {
            MoreFiles.deleteRecursively(run, RecursiveDeleteOption.ALLOW_INSECURE);
        } catch (IOException e) {
            if (Files.exists(run)) {
                MoreFiles.deleteRecursively(run, RecursiveDeleteOption.ALLOW_INSECURE);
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

    private static boolean isLocked(Path file) throws IOException {
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
            return channel.tryLock() == null;
        } catch (NoSuchFileException _) {
            return false;
        } catch (OverlappingFileLockException _) {
            return true; // That run is in this process.
        }
    }
}
