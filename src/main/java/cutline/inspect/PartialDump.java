package cutline.inspect;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import cutline.base.Io;
import cutline.base.PrivateFiles;
import cutline.base.Refused;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Objects;
import java.util.Set;

/**
 * The hidden folder that an export fills. A dump that was cut short would load without complaint, so its databases stay a
 * level down, where {@code mongorestore} does not look, until all are whole. A signal removes it, and after a kill the
 * next export does.
 */
final class PartialDump implements AutoCloseable {
    private final Path folder;
    private final Path root;
    private final Path lockFile;
    private final FileChannel lock;
    private final Thread onSignal = new Thread(this::removeOnSignal);
    private boolean removed;

    PartialDump(Path folder) throws IOException {
        this.folder = folder;
        this.root = folder.resolve(".partial");
        this.lockFile = root.resolve(".lock");
        if (!MoreFiles.listFiles(createFolders(folder)).stream()
                .allMatch(each -> each.equals(root) && Files.isDirectory(each, LinkOption.NOFOLLOW_LINKS))) {
            throw new Refused(folder + " is not empty; choose a new folder");
        }
        createFolders(root);
        lock = FileChannel.open(
                lockFile, Set.of(StandardOpenOption.CREATE, StandardOpenOption.WRITE), PrivateFiles.FILE);
        if (isTaken(lock)) {
            lock.close();
            throw new Refused("another export is writing into " + folder + "; choose a new folder");
        }
        for (Path left : MoreFiles.listFiles(root)) {
            if (!left.equals(lockFile)) {
                MoreFiles.deleteRecursively(left, RecursiveDeleteOption.ALLOW_INSECURE);
            }
        }
        Runtime.getRuntime().addShutdownHook(onSignal);
    }

    Path root() {
        return root;
    }

    synchronized Path create(Path file) throws IOException {
        requireNotRemoved();
        createFolders(Objects.requireNonNull(file.getParent()));
        return Files.createFile(file, PrivateFiles.FILE);
    }

    synchronized void publish() throws IOException {
        requireNotRemoved();
        for (Path database : MoreFiles.listFiles(root)) {
            if (!database.equals(lockFile)) {
                Files.move(database, folder.resolve(database.getFileName()));
            }
        }
    }

    @Override
    public void close() throws IOException {
        remove();
        try {
            Runtime.getRuntime().removeShutdownHook(onSignal);
        } catch (IllegalStateException shuttingDown) {
            // The hook is running, and finds nothing left to do.
        }
    }

    private void removeOnSignal() {
        Io.run(() -> remove());
    }

    /** The lock goes first, as NFS cannot remove the folder of an open file. */
    private synchronized void remove() throws IOException {
        if (!removed) {
            removed = true;
            lock.close();
            MoreFiles.deleteRecursively(root, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }

    private void requireNotRemoved() throws IOException {
        if (removed) {
            throw new IOException("the export was interrupted");
        }
    }

    private static boolean isTaken(FileChannel lock) {
        try {
            return lock.tryLock() == null;
        } catch (OverlappingFileLockException byThisProcess) {
            return true;
        } catch (IOException fileSystemHasNoLocks) {
            return false;
        }
    }

    private static Path createFolders(Path folder) throws IOException {
        return Files.createDirectories(folder, PrivateFiles.FOLDER);
    }
}
