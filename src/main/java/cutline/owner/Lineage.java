package cutline.owner;

import cutline.archive.LogPosition;
import cutline.base.Clock;
import cutline.mongo.MemberOplog;
import cutline.mongo.Server;
import java.time.Duration;
import java.util.Optional;

/** Whether a member's oplog holds one entry. If it does, all that came before that entry is the member's own past. */
public enum Lineage {
    HOLDS,
    /** The oplog passes that time without it, so the entry is from another timeline. */
    LACKS,
    NOT_YET,
    /** The oplog no longer reaches back that far. */
    DROPPED;

    private static final int LIMIT_MS = 5_000;
    private static final Duration POLL = Duration.ofMillis(100);

    /** Whether the entry is, or may be, in the member's past. */
    boolean allowsDescent() {
        return this == HOLDS || this == DROPPED;
    }

    /** It goes by the majority-committed oplog, so {@link #LACKS} is never taken back. */
    public static Lineage of(Server member, LogPosition entry) {
        MemberOplog oplog = oplogOf(member).committed();
        Optional<LogPosition> found = oplog.firstFrom(entry.time()).map(LogPosition::of);
        if (found.isEmpty()) {
            return NOT_YET;
        }
        if (found.get().isSameEntry(entry)) {
            return HOLDS;
        }
        return MemberOplog.timeOf(oplog.oldest().orElseThrow()).isAfter(entry.time()) ? DROPPED : LACKS;
    }

    /** Never {@link #NOT_YET}. {@code meanwhile} is run between looks. */
    public static Lineage await(Server member, LogPosition entry, Clock clock, Runnable meanwhile) {
        while (true) {
            Lineage found = of(member, entry);
            if (found != NOT_YET) {
                return found;
            }
            meanwhile.run();
            clock.sleep(POLL);
        }
    }

    /** For a member whose group may have no majority. */
    public static boolean isHeldBy(Server member, LogPosition entry) {
        return oplogOf(member)
                .firstFrom(entry.time())
                .map(LogPosition::of)
                .filter(entry::isSameEntry)
                .isPresent();
    }

    /** The member's newest majority-committed entry. */
    public static LogPosition newest(Server member) {
        return LogPosition.of(oplogOf(member).committed().newest().orElseThrow());
    }

    private static MemberOplog oplogOf(Server member) {
        return MemberOplog.of(member).with("maxTimeMS", LIMIT_MS);
    }
}
