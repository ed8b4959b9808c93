package cutline.rebuild.seed;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import cutline.base.ClusterTime;
import cutline.base.DurableFiles;
import cutline.base.Io;
import cutline.wiredtiger.swap.LockedFolder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/** Cutline's subfolder of an empty member's data folder. A seed gets its place there by one rename, once it is complete. */
record SeedFolder(Path data) {
    Path scratch() {
        return own().resolve("build");
    }

    /** {@code built} is the data folder of a server that has stopped cleanly. */
    void keep(Path built) {
        Io.run(() -> {
            Files.move(built, seed(), StandardCopyOption.ATOMIC_MOVE);
            DurableFiles.write(complete(), new byte[0]);
        });
    }

    boolean isReady() {
        return Files.exists(complete());
    }

    /**
     * For a member that has stopped. It can be repeated after a crash at any point. A member that has become part of its
     * replica set in the meantime keeps what it has, as it may have acknowledged writes.
     */
    void putInPlace(LockedFolder locked) {
        boolean isUntouched = !locked.finish() && isReady() && Files.exists(seed().resolve("WiredTiger.wt"));
        if (isUntouched && locked.read().checkpointTime().equals(ClusterTime.MIN)) {
            locked.beginSeeding(own().resolve("swap"), seed());
            locked.finish();
        }
        discard();
    }

    void discard() {
        if (Files.exists(own())) {
            DurableFiles.delete(complete());
            Io.run(() -> MoreFiles.deleteRecursively(own(), RecursiveDeleteOption.ALLOW_INSECURE));
        }
    }

    private Path own() {
        return data.resolve("cutline.seed");
    }

    private Path seed() {
        return own().resolve("data");
    }

    private Path complete() {
        return own().resolve("complete");
    }
}
