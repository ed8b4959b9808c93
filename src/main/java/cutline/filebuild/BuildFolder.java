package cutline.filebuild;

import cutline.base.DurableFiles;
import cutline.base.PrivateFiles;
import cutline.base.Records;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/** The folder of one build: its table and spill files, and the small records that say which of them count. */
record BuildFolder(Path path) {
    static final String RESULT = "built.bson";

    /** Tells every later process on this folder to build alone. */
    static final String DOUBTED = "doubted";

    private static final String LOCK = "build.lock";

    /** Makes the folder but none above it, and waits for any earlier process to let go of it. */
    FileChannel lock() throws IOException {
        try {
            Files.createDirectory(path, PrivateFiles.FOLDER);
        } catch (FileAlreadyExistsException _) {
            // It may hold saved progress.
        }
        FileChannel lock = FileChannel.open(
                path.resolve(LOCK), Set.of(StandardOpenOption.CREATE, StandardOpenOption.WRITE), PrivateFiles.FILE);
        lock.lock();
        return lock;
    }

    Path file(String name) {
        return path.resolve(name);
    }

    Optional<BuiltFiles> result() {
        return read(RESULT, BuiltFiles.class);
    }

    /** A damaged record counts as none, since all that it describes can be built again. */
    <T extends Record> Optional<T> read(String name, Class<T> type) {
        try {
            byte[] bytes = Files.readAllBytes(file(name));
            int length = bytes.length - Integer.BYTES;
            return length > 0 && ByteBuffer.wrap(bytes).getInt(length) == checksum(bytes, length)
                    ? Optional.of(Records.fromBytes(bytes, type))
                    : Optional.empty();
        } catch (NoSuchFileException _) {
            return Optional.empty();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Atomic and durable, and not before the names of the files that it describes. */
    void save(String name, Record value) {
        byte[] bytes = Records.toBytes(value);
        ByteBuffer whole = ByteBuffer.wrap(Arrays.copyOf(bytes, bytes.length + Integer.BYTES))
                .putInt(bytes.length, checksum(bytes, bytes.length));
        Path draft = file(name + ".new");
        Set<StandardOpenOption> anew =
                Set.of(StandardOpenOption.CREATE, StandardOpenOption.TRUNCATE_EXISTING, StandardOpenOption.WRITE);
        try (FileChannel out = FileChannel.open(draft, anew, PrivateFiles.FILE);
                FileChannel folder = FileChannel.open(path)) {
            while (whole.hasRemaining()) {
                out.write(whole);
            }
            out.force(false);
            folder.force(true);
            Files.move(draft, file(name), StandardCopyOption.ATOMIC_MOVE);
            folder.force(true);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    void keepOnly(Set<String> names) {
        try (Stream<Path> files = Files.list(path)) {
            for (Path file : files.toList()) {
                String name = file.getFileName().toString();
                if (!name.equals(LOCK) && !name.equals(DOUBTED) && !names.contains(name)) {
                    Files.delete(file);
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The process may be killed after any step. Its agent does so once the result is gone, and starts another. */
    void discardDoubted() {
        DurableFiles.write(file(DOUBTED), new byte[0]);
        DurableFiles.delete(file(SavedBuild.FILE));
        DurableFiles.delete(file(RESULT));
        keepOnly(Set.of());
    }

    boolean has(String name) {
        return Files.exists(file(name));
    }

    long bytesHeld() {
        return Stream.ofNullable(path.toFile().listFiles())
                .flatMap(Arrays::stream)
                .mapToLong(File::length)
                .sum();
    }

    boolean hasFree(long bytes) {
        return path.toFile().getUsableSpace() >= bytes;
    }

    /** The folder is on the member's own disk, and a server that finds that full stops. */
    void requireFree(long bytes) {
        if (!hasFree(bytes) && Files.isDirectory(path)) {
            throw new UncheckedIOException(new IOException(FullDisk.NO_SPACE));
        }
    }

    private static int checksum(byte[] bytes, int length) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, 0, length);
        return (int) crc.getValue();
    }
}
