package cutline.store;

import cutline.base.Parallel;
import cutline.base.PrivateFiles;
import cutline.base.Refused;
import cutline.store.StoreUnavailable.Kind;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** A local or shared folder. Without its {@link #MARK} it gives no answer, so a path that is not mounted is never an empty store. */
final class FolderStore implements ObjectStore {
    /** A folder, which also holds the unfinished uploads. */
    static final String MARK = ".cutline";

    private static final Duration CALL_TIMEOUT = Duration.ofMinutes(2);
    private static final Duration UPLOADS_ABANDONED_AFTER = Duration.ofDays(1);
    /** Each thread keeps a native buffer as large as its largest read or write. */
    private static final int SLICE_BYTES = 256 << 10;

    private static final int SHARED_FOLDER_MODE = 02770;
    private static final int SHARED_FILE_MODE = 0660;

    private final StoreAddress address;
    private final Path root;
    private final ObjectFiles files;
    /** A call to a mount that hangs would otherwise keep its virtual thread's carrier from all others. */
    private final ExecutorService threads = Executors.newCachedThreadPool(
            Thread.ofPlatform().name("folder-store").daemon().factory());

    private final Semaphore turns = new Semaphore(SIDE_BY_SIDE_CALLS);
    private volatile boolean fitForWrites;

    FolderStore(StoreAddress address) {
        this.address = address;
        this.root = address.folder();
        this.files = new ObjectFiles(root.resolve(MARK), this::createFolder, this::grant);
    }

    /** Makes a store of the folder, which must exist. Returns false if it was one. */
    boolean mark() {
        try {
            if (!ObjectFiles.is(root, BasicFileAttributes::isDirectory)) {
                throw new Refused("there is no folder " + root + ". Mount it, or create it.");
            }
            boolean isNew = !ObjectFiles.is(resolve(MARK), BasicFileAttributes::isDirectory);
            files.makeFolder(resolve(MARK));
            return isNew;
        } catch (IOException e) {
            throw explain("begin a store", e);
        }
    }

    /** The mark stays if another process has an upload in it. */
    void tryUnmark() {
        boolean _ = resolve(MARK).toFile().delete();
    }

    @Override
    public boolean putIfAbsent(String key, byte[] bytes) {
        String action = "write the object '" + key + "'";
        return change(action, () -> {
            prepareToWrite(action);
            return files.put(resolve(key), true, out -> {
                for (int done = 0; done < bytes.length; ) {
                    done += out.write(slice(bytes, done));
                }
            });
        });
    }

    @Override
    public Optional<byte[]> get(String key) {
        return read(key, 0, Integer.MAX_VALUE);
    }

    @Override
    public byte[] getRange(String key, long offset, int length) {
        return read(key, offset, length).orElseThrow(() -> new MissingObject(key));
    }

    @Override
    public List<Listed> list(String prefix, int limit) {
        return listAfter(prefix, "", limit);
    }

    @Override
    public List<Listed> listAfter(String prefix, String key, int limit) {
        return call("list " + prefix + "*", () -> {
            if (prefix.contains("/")) {
                Path _ = resolve(prefix.substring(0, prefix.lastIndexOf('/')));
            }
            // Besides the mark, there are a filer's .snapshot, and the .nfs names of deleted files that are still open.
            FolderListing listing =
                    new FolderListing(root, prefix, key, name -> name.startsWith(".") || name.equals("lost+found"));
            List<Listed> found = new ArrayList<>();
            for (Listed next; found.size() < limit && (next = listing.nextObject()) != null; ) {
                found.add(next);
            }
            return found;
        });
    }

    @Override
    public void delete(String key) {
        change("delete the object '" + key + "'", () -> {
            ObjectFiles.delete(root, resolve(key));
            return key;
        });
    }

    @Override
    public void close() {
        threads.shutdown();
    }

    private Optional<byte[]> read(String key, long offset, int length) {
        return call("read the object '" + key + "'", () -> {
            Optional<FileChannel> file = ObjectFiles.open(resolve(key));
            if (file.isEmpty()) {
                return Optional.empty();
            }
            try (FileChannel in = file.get()) {
                byte[] bytes = new byte[Math.clamp(in.size() - offset, 0, length)];
                for (int done = 0; done < bytes.length; ) {
                    int count = in.read(slice(bytes, done), offset + done);
                    if (count < 0) {
                        throw new EOFException("the file shrank while it was being read");
                    }
                    done += count;
                }
                return Optional.of(bytes);
            }
        });
    }

    private static ByteBuffer slice(byte[] bytes, int from) {
        return ByteBuffer.wrap(bytes, from, Math.min(SLICE_BYTES, bytes.length - from));
    }

    private void prepareToWrite(String action) throws IOException {
        if (fitForWrites) {
            return;
        }
        List<String> mounts = Files.exists(NfsMount.TABLE) ? Files.readAllLines(NfsMount.TABLE) : List.of();
        Optional<Path> caching = NfsMount.thatCaches(root.toRealPath(), mounts);
        if (caching.isPresent()) {
            throw new StoreUnavailable(
                    address.cannot(
                            action,
                            "this host would see the writes of others late. Mount " + caching.get() + " with "
                                    + NfsMount.NEEDED + "."),
                    null);
        }
        files.removeUploadsFromBefore(Instant.now().minus(UPLOADS_ABANDONED_AFTER));
        fitForWrites = true;
    }

    /** What root writes goes to the folder's owner. A folder that is set up for a group shares all that is in it. */
    private void grant(Path made) throws IOException {
        if (attribute(made, "uid") == FileSystemUser.ROOT && attribute(root, "uid") != FileSystemUser.ROOT) {
            Files.setAttribute(made, "unix:uid", attribute(root, "uid"), LinkOption.NOFOLLOW_LINKS);
        }
        int mode = Files.isDirectory(made) ? SHARED_FOLDER_MODE : SHARED_FILE_MODE;
        if (hasMode(root, SHARED_FOLDER_MODE) && !hasMode(made, mode)) {
            Files.setAttribute(made, "unix:mode", mode, LinkOption.NOFOLLOW_LINKS);
        }
    }

    private void createFolder(Path folder) throws IOException {
        if (hasMode(root, SHARED_FOLDER_MODE)) {
            GroupFolders.create(folder);
        } else {
            Files.createDirectory(folder, PrivateFiles.FOLDER);
        }
    }

    private static boolean hasMode(Path path, int bits) throws IOException {
        return (attribute(path, "mode") & bits) == bits;
    }

    private static int attribute(Path path, String name) throws IOException {
        return (int) Files.getAttribute(path, "unix:" + name);
    }

    /** The only way from a key to a path. */
    private Path resolve(String key) {
        Path file = ObjectFiles.resolve(root, key);
        if (ObjectFiles.crossesLink(root, file)) {
            throw new StoreUnavailable(
                    address.cannot(
                            "use '" + key + "'",
                            "a symbolic link is on the way, and none is followed. Put the real folder or file there."),
                    null);
        }
        return file;
    }

    private <T> T change(String action, Callable<T> work) {
        return call(action, () -> FileSystemUser.asOwnerOf(root, work));
    }

    private <T> T call(String action, Callable<T> work) {
        Future<T> result = threads.submit(() -> {
            turns.acquire();
            try {
                requireMark(action);
                T answer = work.call();
                requireMark(action);
                return answer;
            } finally {
                turns.release();
            }
        });
        try {
            return result.get(CALL_TIMEOUT.toSeconds(), TimeUnit.SECONDS);
        } catch (ExecutionException e) {
            throw e.getCause() instanceof IOException failed ? explain(action, failed) : Parallel.thrownBy(e);
        } catch (TimeoutException e) {
            throw new StoreUnavailable(address.cannot(action, "no answer (timed out). Check its file server."), e);
        } catch (InterruptedException e) {
            throw Parallel.cancelled();
        } finally {
            result.cancel(true);
        }
    }

    private void requireMark(String action) throws IOException {
        if (!ObjectFiles.is(resolve(MARK), BasicFileAttributes::isDirectory)) {
            throw new StoreUnavailable(
                    address.cannot(
                            action,
                            "this host has no store there, as " + MARK
                                    + " is missing. Check the path, and that the folder is mounted."),
                    null);
        }
    }

    private StoreUnavailable explain(String action, IOException e) {
        return e instanceof AccessDeniedException
                ? new StoreUnavailable(
                        address.cannot(
                                action, "this user may not use " + e.getMessage() + ". See docs/store-kinds.md."),
                        e)
                : new StoreUnavailable(
                        Kind.PASSING,
                        address.cannot(
                                action,
                                "the file system gave an error (" + e.getMessage()
                                        + "). It must be writable, and have room and hard links."),
                        e);
    }
}
