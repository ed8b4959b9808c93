package cutline.store;

import com.google.common.base.Splitter;
import com.google.common.base.Utf8;
import cutline.base.PrivateFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Instant;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Predicate;

/**
 * Objects as files, for {@link FolderStore} and the directory server. Many processes may share them. An upload is synced under a
 * name of its own, and then linked to its key: {@code link} never replaces a name, on NFS too. A change is on disk before it is
 * answered, and before it can be read.
 */
public final class ObjectFiles {
    private static final int MAX_NAME_BYTES = 255;
    /** Each is lost only to a delete that removes the key's folder in that very moment. */
    private static final int TRIES_TO_PLACE = 100;

    public interface Step<T> {
        void accept(T value) throws IOException;
    }

    private final Path uploads;
    private final Step<Path> create;
    private final Step<Path> grant;
    /** Written while folders are made, so that no file is put in one that is not yet durable. */
    private final ReadWriteLock folders = new ReentrantReadWriteLock();

    /**
     * @param uploads a folder on the objects' file system. Nothing can be written unless it is there
     * @param create makes one folder
     * @param grant is given each new folder, and each new file, which only its owner can read so far
     */
    public ObjectFiles(Path uploads, Step<Path> create, Step<Path> grant) {
        this.create = create;
        this.uploads = uploads;
        this.grant = grant;
    }

    /** All of which are for their owner alone. */
    public ObjectFiles(Path uploads) {
        this(uploads, folder -> Files.createDirectory(folder, PrivateFiles.FOLDER), _ -> {});
    }

    /** Throws {@link IllegalArgumentException} for a key that would leave {@code root}, or that no file can have. */
    public static Path resolve(Path root, String key) {
        Path path = root;
        for (String name : Splitter.on('/').split(key)) {
            if (name.isEmpty() || name.equals(".") || name.equals("..") || Utf8.encodedLength(name) > MAX_NAME_BYTES) {
                throw new IllegalArgumentException("'" + name + "' cannot be a file's name");
            }
            path = path.resolve(name);
        }
        return path;
    }

    /** Whether the way from {@code root}, which may itself be one, down to {@code file} has a symbolic link. */
    public static boolean crossesLink(Path root, Path file) {
        return !file.equals(root) && (crossesLink(root, parent(file)) || Files.isSymbolicLink(file));
    }

    /** Unlike the tests of {@link Files}, it takes no I/O error or lack of permission for absence. */
    public static boolean is(Path path, Predicate<BasicFileAttributes> kind) throws IOException {
        try {
            return kind.test(Files.readAttributes(path, BasicFileAttributes.class));
        } catch (NoSuchFileException absent) {
            return false;
        } catch (FileSystemException e) {
            if (isUnderAFile(path)) {
                return false;
            }
            throw e;
        }
    }

    /** Returns false if the name is taken and may not be replaced. */
    public boolean put(Path file, boolean onlyIfAbsent, Step<FileChannel> content) throws IOException {
        Path upload = uploads.resolve(UUID.randomUUID().toString());
        try {
            try (FileChannel out = FileChannel.open(
                    upload, Set.of(StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE), PrivateFiles.FILE)) {
                grant.accept(upload);
                content.accept(out);
                out.force(true);
            }
            boolean placed = place(upload, file, onlyIfAbsent);
            sync(parent(file));
            return placed;
        } finally {
            Files.deleteIfExists(upload);
        }
    }

    public static Optional<FileChannel> open(Path file) throws IOException {
        try {
            if (!is(file, BasicFileAttributes::isRegularFile)) {
                return Optional.empty();
            }
            // While it still has its upload's name, its writer may not have synced the folder.
            if ((int) Files.getAttribute(file, "unix:nlink") > 1) {
                sync(parent(file));
            }
            return Optional.of(FileChannel.open(file, StandardOpenOption.READ, LinkOption.NOFOLLOW_LINKS));
        } catch (NoSuchFileException justDeleted) {
            return Optional.empty();
        }
    }

    /** It also removes the folders below {@code root} that this leaves empty. */
    public static void delete(Path root, Path file) throws IOException {
        if (!is(file, BasicFileAttributes::isRegularFile)) {
            return;
        }
        // Opened first, as another delete may remove the folder once it is empty.
        try (FileChannel folder = FileChannel.open(parent(file))) {
            Files.deleteIfExists(file);
            folder.force(true);
            for (Path emptied = parent(file); !emptied.equals(root); emptied = parent(emptied)) {
                Files.delete(emptied);
            }
        } catch (DirectoryNotEmptyException | NoSuchFileException e) {
            // The folder holds other objects, or another delete has removed it.
        }
    }

    public void removeUploadsFromBefore(Instant time) throws IOException {
        try (DirectoryStream<Path> unfinished = Files.newDirectoryStream(uploads)) {
            for (Path upload : unfinished) {
                if (is(upload, file -> file.lastModifiedTime().toInstant().isBefore(time))) {
                    Files.deleteIfExists(upload);
                }
            }
        }
    }

    /** With the folders above it. It may exist already. */
    public void makeFolder(Path folder) throws IOException {
        folders.writeLock().lock();
        try {
            if (!is(folder, BasicFileAttributes::isDirectory)) {
                makeFolder(parent(folder));
                createFolder(folder);
                sync(parent(folder));
            }
        } finally {
            folders.writeLock().unlock();
        }
    }

    private void createFolder(Path folder) throws IOException {
        try {
            create.accept(folder);
            grant.accept(folder);
        } catch (FileAlreadyExistsException e) {
            // Another process has made it.
        }
    }

    private boolean place(Path upload, Path file, boolean onlyIfAbsent) throws IOException {
        for (int tries = 1; ; tries++) {
            try {
                if (tries > 1) {
                    makeFolder(parent(file));
                }
                return name(upload, file, onlyIfAbsent);
            } catch (NoSuchFileException noFolder) {
                if (tries == TRIES_TO_PLACE || !Files.exists(upload)) {
                    throw noFolder;
                }
            }
        }
    }

    private boolean name(Path upload, Path file, boolean onlyIfAbsent) throws IOException {
        folders.readLock().lock();
        try {
            if (onlyIfAbsent) {
                Files.createLink(file, upload);
            } else {
                Files.move(upload, file, StandardCopyOption.ATOMIC_MOVE);
            }
            return true;
        } catch (FileSystemException e) {
            if (Files.isDirectory(file) || isUnderAFile(file)) {
                throw new IllegalArgumentException("one key may not be a folder of another", e);
            }
            if (e instanceof FileAlreadyExistsException) {
                return false;
            }
            throw e;
        } finally {
            folders.readLock().unlock();
        }
    }

    private static boolean isUnderAFile(Path path) {
        Path above = path.getParent();
        return above != null && !Files.isDirectory(above) && (Files.isRegularFile(above) || isUnderAFile(above));
    }

    private static Path parent(Path path) {
        return Objects.requireNonNull(path.getParent());
    }

    private static void sync(Path folder) throws IOException {
        try (FileChannel channel = FileChannel.open(folder)) {
            channel.force(true);
        } catch (NoSuchFileException e) {
            // A later delete has emptied it.
        }
    }
}
