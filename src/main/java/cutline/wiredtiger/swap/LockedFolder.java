package cutline.wiredtiger.swap;

import cutline.base.ClusterTime;
import cutline.base.Refused;
import cutline.wiredtiger.TableDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;

/**
 * A data folder on which no server runs or can start, until this is closed. A change is begun and then finished. Until
 * {@code begin} has raised the barrier the member is as it was; from then on only {@link #finish} is possible, by any
 * process. A {@code workFolder} lies within a subfolder named {@code cutline.*}, and its parent must exist.
 */
public final class LockedFolder implements AutoCloseable {
    private final Path path;
    private final MongodLock lock;
    private final StartBarrier barrier;

    LockedFolder(Path path, MongodLock lock, StartBarrier barrier) {
        this.path = path;
        this.lock = lock;
        this.barrier = barrier;
    }

    /** @throws Refused if the folder has no data, is in the middle of a change, or cannot be understood */
    public FolderState read() {
        lock.requireHeld();
        if (barrier.isUp()) {
            throw new Refused("a change of the files in " + path + " has begun, and must be finished first");
        }
        return FolderState.read(path);
    }

    /** Also in the middle of a swap, when only the tables that it does not replace can be read. */
    public FolderState readCatalog() {
        lock.requireHeld();
        return FolderState.read(path);
    }

    public void beginSwap(Path workFolder, List<Replacement> replacements) {
        beginSwap(workFolder, replacements, OplogTail.KEEP);
    }

    /** @throws Refused if a replacement does not suit the member's tables, or is damaged */
    public void beginSwap(Path workFolder, List<Replacement> replacements, OplogTail tail) {
        TableSwap swap = new TableSwap(path, read(), replacements, tail);
        try (TableDisk buffers = new TableDisk(1)) {
            replacements.forEach(replacement -> replacement.requireIntact(buffers));
        }
        begin(workFolder, swap);
    }

    /** The same, without reading the files, for those whose every block has been read lately. */
    public void beginSwapOfChecked(Path workFolder, List<Replacement> replacements, OplogTail tail) {
        begin(workFolder, new TableSwap(path, read(), replacements, tail));
    }

    /** A swap of no files, after which the server fetches its oplog again from {@code time}. See {@link OplogTail#FETCH_AGAIN}. */
    public void beginOplogCut(Path workFolder, ClusterTime time) {
        TableSwap swap = new TableSwap(path, read(), List.of(), OplogTail.KEEP);
        swap.cutOplogAfter(time);
        begin(workFolder, swap);
    }

    private void begin(Path workFolder, TableSwap swap) {
        try {
            Path work = barrier.createWorkFolder(workFolder);
            barrier.raise(work, swap.prepare(work), lock);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot prepare to swap files in " + path + ": " + e, e);
        }
    }

    /**
     * The server's files go into {@code workFolder}, so that it starts empty. Anything else in the folder stays. This
     * takes the place of a swap that has begun.
     */
    public void beginSetAside(Path workFolder) {
        FolderState state = readCatalog();
        try {
            Path work = barrier.createWorkFolder(workFolder);
            barrier.raise(work, SettingAside.prepare(path, state, work), lock);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot prepare to set aside the files in " + path + ": " + e, e);
        }
    }

    /** The server's files are replaced by those in {@code seed}, a stopped server's data folder within this one. */
    public void beginSeeding(Path workFolder, Path seed) {
        FolderState state = read();
        try {
            Path work = barrier.createWorkFolder(workFolder);
            barrier.raise(work, Seeding.prepare(path, state, seed, work), lock);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot prepare to replace the files in " + path + ": " + e, e);
        }
    }

    /**
     * Completes the change that has begun, and returns whether there was one.
     *
     * @throws UnfinishableChange if its files have been removed
     */
    public boolean finish() {
        try {
            return barrier.finish(lock);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot finish changing the files in " + path + ": " + e, e);
        }
    }

    @Override
    public void close() {
        lock.close();
    }
}
