package cutline.wiredtiger.swap;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;

import cutline.base.Lossless;
import cutline.base.PrivateFiles;
import cutline.base.Records;
import cutline.bson.Fields;
import cutline.wiredtiger.swap.FolderChange.FileMove;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AtomicMoveNotSupportedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.Set;
import org.bson.BsonDocument;

/**
 * Makes many renames one atomic change, through a crash or power loss. The server will not start while its
 * {@code storage.bson} names an unknown engine, so one rename of that file bars it, and another lets it in again.
 *
 * <pre>
 * down --raise: the change is saved, then storage.bson is replaced--> up
 * up --finish: the remaining moves are made and synced, then storage.bson is put back or removed--> down
 * </pre>
 */
final class StartBarrier {
    /** The server logs this as the reason why it exits. */
    static final String ENGINE = "cutline_is_swapping_files_so_start_its_agent";

    private static final String WORK_FIELD = "cutlineWorkFolder";
    private static final String CHANGE = "change.bson";
    private static final String BARRIER = "barrier.bson";

    private final Path data;
    private final Path storage;
    private final Runnable beforeEachChange;

    StartBarrier(Path data, Runnable beforeEachChange) {
        this.data = data;
        this.storage = data.resolve(ServerFiles.STORAGE);
        this.beforeEachChange = beforeEachChange;
    }

    boolean isUp() {
        return workFolder().isPresent();
    }

    /** Never its parents: if they are gone, the data folder has been emptied, and the change must fail. */
    Path createWorkFolder(Path wanted) throws IOException {
        Path work = wanted.toAbsolutePath().normalize();
        checkArgument(data.relativize(work).toString().startsWith("cutline."), "%s is not ours", work);
        if (!Files.isDirectory(work)) {
            Files.createDirectory(work, PrivateFiles.FOLDER);
        }
        return work;
    }

    void raise(Path work, FolderChange change, MongodLock lock) throws IOException {
        BsonDocument barrier = Fields.of("storage", Fields.of("engine", ENGINE), WORK_FIELD, data.relativize(work));
        write(work.resolve(CHANGE), Records.toBytes(change));
        write(work.resolve(ServerFiles.STORAGE), Files.readAllBytes(storage));
        write(work.resolve(BARRIER), Lossless.encode(barrier));
        syncFolders(work, change);
        rename(work.resolve(BARRIER), storage, lock);
        ServerFiles.sync(data);
    }

    boolean finish(MongodLock lock) throws IOException {
        Optional<Path> work = workFolder();
        if (work.isEmpty()) {
            return false;
        }
        if (!Files.exists(work.get().resolve(CHANGE))) {
            throw new UnfinishableChange(work.get().resolve(CHANGE));
        }
        // Whoever raised the barrier may have died before that was durable.
        ServerFiles.sync(data);
        FolderChange change = Records.fromBytes(Files.readAllBytes(work.get().resolve(CHANGE)), FolderChange.class);
        for (FileMove move : change.moves()) {
            complete(move, lock);
        }
        syncFolders(work.get(), change);
        if (change.leavesData()) {
            rename(work.get().resolve(ServerFiles.STORAGE), storage, lock);
        } else {
            beforeChange(lock);
            Files.delete(storage);
        }
        ServerFiles.sync(data);
        return true;
    }

    private void complete(FileMove move, MongodLock lock) throws IOException {
        Path from = data.resolve(move.from());
        Path to = data.resolve(move.to());
        if (!Files.exists(from)) {
            if (!Files.exists(to) || Files.size(to) != move.bytes()) {
                throw new UnfinishableChange(from);
            }
            return;
        }
        try {
            rename(from, to, lock);
        } catch (AtomicMoveNotSupportedException _) {
            // A journal that is being set aside often has a disk of its own.
            Files.copy(from, to, REPLACE_EXISTING);
            ServerFiles.sync(to);
            ServerFiles.sync(to.resolveSibling("."));
            beforeChange(lock);
            Files.delete(from);
        }
    }

    private Optional<Path> workFolder() {
        try {
            byte[] bytes = Files.readAllBytes(storage);
            // A server that is starting for the first time may not have filled it yet.
            return Lossless.text(bytes, 0, bytes.length).contains(ENGINE)
                    ? Optional.of(data.resolve(Fields.text(Lossless.decode(bytes, 0, bytes.length), WORK_FIELD)))
                    : Optional.empty();
        } catch (NoSuchFileException _) {
            return Optional.empty();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Every folder that the change touches, and those above them. */
    private void syncFolders(Path work, FolderChange change) throws IOException {
        Set<Path> folders = new LinkedHashSet<>();
        addParents(work.resolve(CHANGE), folders);
        for (FileMove move : change.moves()) {
            addParents(data.resolve(move.from()), folders);
            addParents(data.resolve(move.to()), folders);
        }
        for (Path folder : folders) {
            ServerFiles.sync(folder);
        }
    }

    private void addParents(Path file, Set<Path> folders) {
        for (Path folder = file.getParent(); folder != null && folder.startsWith(data); folder = folder.getParent()) {
            folders.add(folder);
        }
    }

    private void write(Path file, byte[] bytes) throws IOException {
        beforeEachChange.run();
        ServerFiles.makeLike(Files.write(file, bytes), storage);
    }

    private void rename(Path from, Path to, MongodLock lock) throws IOException {
        beforeChange(lock);
        Files.move(from, to, ATOMIC_MOVE);
    }

    private void beforeChange(MongodLock lock) {
        beforeEachChange.run();
        lock.requireHeld();
    }
}
