package cutline.rebuild.seed;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import cutline.base.Clock;
import cutline.base.ClusterTime;
import cutline.base.DurableFiles;
import cutline.base.Io;
import cutline.restore.files.member.LocalMemberDisk;
import cutline.restore.files.member.MemberDisk;
import cutline.restore.files.member.SwappedFilesCheck;
import cutline.wiredtiger.swap.LockedFolder;
import cutline.wiredtiger.swap.SwappedTable;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;

/** Cutline's subfolder of an empty member's data folder. A seed gets its place there by one rename, once it is complete. */
record SeedFolder(Path data) {
    Path scratch() {
        return own().resolve("build");
    }

    /** The build's own. Unlike the scratch folder, it outlasts the agent. */
    Path files() {
        return own().resolve("files");
    }

    /** For {@link PeerTables}. It outlasts the agent too. */
    Path tables() {
        DurableFiles.createFolder(own());
        return own().resolve("tables");
    }

    /** Of an earlier try, only the saved progress stays. */
    void begin() {
        delete(seed());
        SwappedFilesCheck.dueIn(own()).forEach(DurableFiles::delete);
    }

    /**
     * @param built the data folder of a server that has stopped cleanly
     * @param unread its tables that have not been read back in full
     */
    void keep(Path built, List<SwappedTable> unread) {
        if (!unread.isEmpty()) {
            SwappedFilesCheck.noteDue(own(), unread);
        }
        Io.run(() -> {
            Files.move(built, seed(), StandardCopyOption.ATOMIC_MOVE);
            DurableFiles.write(complete(), new byte[0]);
        });
    }

    boolean isReady() {
        return Files.exists(complete());
    }

    boolean hasUnreadFiles() {
        return !SwappedFilesCheck.dueIn(own()).isEmpty();
    }

    MemberDisk.RunningCheck readAgain(Clock clock) {
        return SwappedFilesCheck.ofStopped(seed(), own(), clock);
    }

    /**
     * For a member that has stopped. It can be repeated after a crash at any point. A member that has become part of its
     * replica set in the meantime keeps what it has, as it may have acknowledged writes.
     */
    void putInPlace(LockedFolder locked) {
        boolean isUntouched = !locked.finish() && isReady() && Files.exists(seed().resolve("WiredTiger.wt"));
        if (isUntouched && locked.read().checkpointTime().equals(ClusterTime.MIN)) {
            leaveReadingToMember();
            locked.beginSeeding(own().resolve("swap"), seed());
            locked.finish();
        }
        discard();
    }

    void discard() {
        if (Files.exists(own())) {
            DurableFiles.delete(complete());
            delete(own());
        }
    }

    /** Its agent goes on with it as after a restore by files. */
    private void leaveReadingToMember() {
        Path side = data.resolve(LocalMemberDisk.SIDE_FOLDER);
        for (Path list : SwappedFilesCheck.dueIn(own())) {
            DurableFiles.createFolder(side);
            DurableFiles.write(side.resolve(list.getFileName()), Io.get(() -> Files.readAllBytes(list)));
        }
    }

    private static void delete(Path folder) {
        if (Files.exists(folder)) {
            Io.run(() -> MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE));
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
