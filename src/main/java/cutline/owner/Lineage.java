package cutline.owner;

import cutline.archive.LogPosition;
import cutline.base.Clock;
import cutline.bson.Fields;
import cutline.mongo.RawCursor;
import cutline.mongo.Server;
import java.time.Duration;
import java.util.Optional;
import org.bson.BsonDocument;

/** Whether a member's oplog holds one entry. If it does, all that came before that entry is the member's own past. */
public enum Lineage {
    HOLDS,
    /** The oplog passes that time without it, so the entry is from another timeline. */
    LACKS,
    NOT_YET,
    /** The oplog no longer reaches back that far. */
    DROPPED;

    private static final String COMMITTED = "majority";
    private static final int LIMIT_MS = 5_000;
    private static final Duration POLL = Duration.ofMillis(100);

    /** Whether the entry is, or may be, in the member's past. */
    boolean allowsDescent() {
        return this == HOLDS || this == DROPPED;
    }

    /** It goes by the majority-committed oplog, so {@link #LACKS} is never taken back. */
    public static Lineage of(Server member, LogPosition entry) {
        Optional<LogPosition> found = firstFrom(member, entry, COMMITTED);
        if (found.isEmpty()) {
            return NOT_YET;
        }
        if (found.get().isSameEntry(entry)) {
            return HOLDS;
        }
        return end(member, 1).time().isAfter(entry.time()) ? DROPPED : LACKS;
    }

    /** Never {@link #NOT_YET}. The wait is no progress, so a peer's agent takes over if it lasts. */
    public static Lineage await(Server member, LogPosition entry, Clock clock) {
        while (true) {
            Lineage found = of(member, entry);
            if (found != NOT_YET) {
                return found;
            }
            clock.sleep(POLL);
        }
    }

    /** For a member whose group may have no majority. */
    public static boolean isHeldBy(Server member, LogPosition entry) {
        return firstFrom(member, entry, "local").filter(entry::isSameEntry).isPresent();
    }

    /** The member's newest majority-committed entry. */
    public static LogPosition newest(Server member) {
        return end(member, -1);
    }

    private static Optional<LogPosition> firstFrom(Server member, LogPosition entry, String level) {
        return first(member, Fields.of("ts", Fields.of("$gte", entry.time().bson())), 1, level);
    }

    private static LogPosition end(Server member, int direction) {
        return first(member, new BsonDocument(), direction, COMMITTED).orElseThrow();
    }

    private static Optional<LogPosition> first(Server member, BsonDocument filter, int direction, String level) {
        BsonDocument find = BsonDocument.parse(
                        "{find: 'oplog.rs', sort: {$natural: %d}, limit: 1, maxTimeMS: %d, readConcern: {level: '%s'}}"
                                .formatted(direction, LIMIT_MS, level))
                .append("filter", filter);
        try (RawCursor cursor = member.open("local", find)) {
            return cursor.batch().stream().findFirst().map(LogPosition::of);
        }
    }
}
