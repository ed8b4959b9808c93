package cutline.base;

import cutline.work.Cause;
import cutline.work.Work;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Objects;

/** Small changes to a folder that are whole, and survive a power loss, when the call returns. No parent folder is created. */
public final class DurableFiles {
    private DurableFiles() {}

    /** A crash may leave a draft beside it, whose name ends in {@code .tmp}. */
    public static void write(Path file, byte[] bytes) {
        try {
            Path draft = Files.createTempFile(parentOf(file), file.getFileName() + ".", ".tmp");
            try {
                sync(Files.write(draft, bytes));
                Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
            } finally {
                Files.deleteIfExists(draft);
            }
            sync(parentOf(file));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** It may exist already. */
    public static void createFolder(Path folder) {
        try {
            Files.createDirectory(folder, PrivateFiles.FOLDER);
            sync(parentOf(folder));
        } catch (FileAlreadyExistsException _) {
            // As wanted.
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** It may be gone already. */
    public static void delete(Path file) {
        try {
            Files.deleteIfExists(file);
            sync(parentOf(file));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static Path parentOf(Path path) {
        return Objects.requireNonNull(path.toAbsolutePath().getParent());
    }

    private static void sync(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path);
                Work.Scope _ = Work.awaiting(Cause.DISK)) {
            channel.force(true);
        }
    }
}
