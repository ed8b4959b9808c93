package cutline.restore.files.member;

import cutline.restore.files.member.MemberDisk.Locked;
import java.util.Optional;

/** The last way to bring a member back: its files are set aside, so that its next start is an initial sync. */
record FreshSync(MemberServer server, MemberDisk disk) {
    /** The caller holds the lock, so the member has no part in the write. */
    Optional<String> whyNot() {
        // From 8.0 on a member acknowledges writes before it applies them, so it may hold the only other copy of some.
        if (!server.commitWrite()) {
            return Optional.of("It may hold acknowledged writes, so it is synced afresh only once the other members"
                    + " can commit a write without it");
        }
        return whyLeftToOperator();
    }

    /** The part of {@link #whyNot} that can be told while the member runs. */
    Optional<String> whyLeftToOperator() {
        if (server.isDelayed()) {
            return Optional.of("Syncing it afresh would end its delayed copy; to do that, empty its data folder");
        }
        if (!disk.hasRoomForCopy()) {
            return Optional.of(
                    "Its disk has no room to sync afresh beside its old files; add some, or empty its data folder");
        }
        return Optional.empty();
    }

    /** The caller then has the member started. */
    void begin(Locked folder) {
        disk.noteStop(disk.run().orElse(""));
        folder.setAside();
    }
}
