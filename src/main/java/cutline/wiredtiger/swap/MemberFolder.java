package cutline.wiredtiger.swap;

import cutline.base.Refused;
import java.nio.file.Path;
import java.util.Optional;

/** A member's {@code dbPath}, whether or not a server is running on it. */
public final class MemberFolder {
    private final Path path;
    private final StartBarrier barrier;

    public MemberFolder(Path path) {
        this(path, () -> {});
    }

    /** {@code beforeEachChange} lets a test die at any step. */
    MemberFolder(Path path, Runnable beforeEachChange) {
        this.path = path.toAbsolutePath().normalize();
        this.barrier = new StartBarrier(this.path, beforeEachChange);
    }

    /** Whether a change has begun and not ended. The server then refuses to start, until {@link LockedFolder#finish}. */
    public boolean isBarrierUp() {
        return barrier.isUp();
    }

    /**
     * The last checkpoint of a server that may be running. Its next one can make any reading fail, but not go wrong, as
     * each page's address has its checksum.
     */
    public FolderState readUnlocked() {
        return FolderState.read(path);
    }

    /**
     * The newest checkpoint of one table, whether or not a server is running. The server overwrites none of its blocks
     * before this gives another. Empty if the table has been dropped.
     *
     * @throws Refused if that cannot be told just now
     */
    public Optional<String> checkpointOf(String file) {
        if (isBarrierUp()) {
            throw new Refused("the files in " + path + " are being changed");
        }
        return FolderState.newestConfig(path, file).map(config -> config.value("checkpoint"));
    }

    /** Empty if a server or another agent has the folder, or no server has ever used it. It does not wait. */
    public Optional<LockedFolder> tryLock() {
        return MongodLock.tryAcquire(path).map(lock -> new LockedFolder(path, lock, barrier));
    }
}
