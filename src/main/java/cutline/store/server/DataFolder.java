package cutline.store.server;

import com.google.common.base.Splitter;
import com.google.common.base.Utf8;
import com.google.common.util.concurrent.Striped;
import cutline.base.PrivateFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.locks.Lock;
import java.util.function.Predicate;
import org.eclipse.jetty.http.HttpStatus;

/** Buckets as folders and objects as files. A change is on disk before it is answered, and before it can be read. */
final class DataFolder {
    private static final String UPLOADS = ".uploads";
    private static final int MAX_NAME_BYTES = 255;
    private static final int MAX_KEY_BYTES = 1024;
    private static final int KEY_LOCKS = 4096;

    private final Path root;
    private final Path uploads;
    private final Striped<Lock> keyLocks = Striped.lock(KEY_LOCKS);
    /** Held while folders are made or removed, so that no file is put in one that is not yet durable or is going. */
    private final Object folders = new Object();

    DataFolder(Path directory) throws IOException {
        root = Files.createDirectories(directory, PrivateFiles.FOLDER).toRealPath();
        uploads = Files.createDirectories(root.resolve(UPLOADS), PrivateFiles.FOLDER);
    }

    void removeUnfinishedUploads() throws IOException {
        try (DirectoryStream<Path> unfinished = Files.newDirectoryStream(uploads)) {
            for (Path upload : unfinished) {
                Files.deleteIfExists(upload);
            }
        }
    }

    Path bucket(String name) {
        Path bucket = bucketPath(name);
        if (!Files.isDirectory(bucket)) {
            throw new S3Error(HttpStatus.NOT_FOUND_404, "NoSuchBucket", "there is no bucket " + name);
        }
        return bucket;
    }

    void createBucket(String name) throws IOException {
        synchronized (folders) {
            makeFolder(bucketPath(name));
        }
    }

    /** The only way from a client's text to a path. It never leaves {@code bucket}. */
    static Path resolve(Path bucket, String key) {
        if (Utf8.encodedLength(key) > MAX_KEY_BYTES) {
            throw S3Error.invalid("KeyTooLongError", "a key may have " + MAX_KEY_BYTES + " bytes");
        }
        Path path = bucket;
        for (String name : Splitter.on('/').split(key)) {
            path = child(path, name);
        }
        return path;
    }

    Path newUpload() {
        return uploads.resolve(UUID.randomUUID().toString());
    }

    /** Unlike the tests of {@link Files}, it takes no I/O error or lack of permission for absence. */
    static boolean is(Path path, Predicate<BasicFileAttributes> kind) throws IOException {
        try {
            return kind.test(Files.readAttributes(path, BasicFileAttributes.class));
        } catch (NoSuchFileException absent) {
            return false;
        } catch (FileSystemException e) {
            if (is(parent(path), BasicFileAttributes::isDirectory)) {
                throw e;
            }
            return false; // A folder of the key is itself a key.
        }
    }

    /** Gives a synced upload its name. Returns false if the name is taken and may not be replaced. */
    boolean publish(Path upload, Path file, boolean onlyIfAbsent) throws IOException {
        return locked(file, () -> {
            boolean placed = place(upload, file, onlyIfAbsent);
            sync(parent(file));
            return placed;
        });
    }

    FileChannel open(Path file) throws IOException {
        return locked(file, () -> {
            if (!is(file, BasicFileAttributes::isRegularFile)) {
                throw new S3Error(HttpStatus.NOT_FOUND_404, "NoSuchKey", "there is no such key");
            }
            return FileChannel.open(file, StandardOpenOption.READ, LinkOption.NOFOLLOW_LINKS);
        });
    }

    void delete(Path bucket, Path file) throws IOException {
        boolean deleted = locked(file, () -> {
            if (!is(file, BasicFileAttributes::isRegularFile)) {
                return false;
            }
            // Opened first, as another delete may remove the folder once it is empty.
            try (FileChannel folder = FileChannel.open(parent(file))) {
                Files.delete(file);
                folder.force(true);
            }
            return true;
        });
        if (deleted) {
            removeEmptyFolders(bucket, parent(file));
        }
    }

    private boolean place(Path upload, Path file, boolean onlyIfAbsent) throws IOException {
        synchronized (folders) {
            makeFolder(parent(file));
            if (Files.isDirectory(file)) {
                throw S3Error.invalid("InvalidArgument", "the key is a folder of other keys");
            }
            try {
                if (onlyIfAbsent) {
                    Files.createLink(file, upload);
                } else {
                    Files.move(upload, file, StandardCopyOption.ATOMIC_MOVE);
                }
                return true;
            } catch (FileAlreadyExistsException e) {
                return false;
            }
        }
    }

    private static void makeFolder(Path folder) throws IOException {
        if (Files.isDirectory(folder)) {
            return;
        }
        if (Files.exists(folder)) {
            throw S3Error.invalid("InvalidArgument", "a folder of the key is itself a key");
        }
        makeFolder(parent(folder));
        Files.createDirectory(folder, PrivateFiles.FOLDER);
        sync(parent(folder));
    }

    private void removeEmptyFolders(Path bucket, Path innermost) throws IOException {
        synchronized (folders) {
            try {
                for (Path folder = innermost;
                        !folder.equals(bucket) && Files.isDirectory(folder);
                        folder = parent(folder)) {
                    Files.delete(folder);
                }
            } catch (DirectoryNotEmptyException e) {
                // It holds other objects, and so do the folders above it.
            }
        }
    }

    private Path bucketPath(String name) {
        if (name.startsWith(".")) {
            throw S3Error.invalid("InvalidBucketName", "a bucket's name may not start with a dot");
        }
        return child(root, name);
    }

    private static Path child(Path folder, String name) {
        if (name.isEmpty() || name.equals(".") || name.equals("..") || Utf8.encodedLength(name) > MAX_NAME_BYTES) {
            throw S3Error.invalid("InvalidArgument", "'" + name + "' cannot be a file's name");
        }
        try {
            Path child = folder.resolve(name);
            if (Files.isSymbolicLink(child)) {
                throw S3Error.forbidden("AccessDenied", "symbolic links are not followed");
            }
            return child;
        } catch (InvalidPathException e) {
            throw S3Error.invalid("InvalidArgument", "the key cannot be a file's name: " + e.getReason());
        }
    }

    private <T> T locked(Path file, FileAction<T> action) throws IOException {
        Lock lock = keyLocks.get(file);
        lock.lock();
        try {
            return action.run();
        } finally {
            lock.unlock();
        }
    }

    private static Path parent(Path path) {
        return Objects.requireNonNull(path.getParent());
    }

    private static void sync(Path folder) throws IOException {
        try (FileChannel channel = FileChannel.open(folder)) {
            channel.force(true);
        }
    }

    private interface FileAction<T> {
        T run() throws IOException;
    }
}
