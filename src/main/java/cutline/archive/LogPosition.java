package cutline.archive;

import com.google.common.hash.Hashing;
import cutline.base.ClusterTime;
import cutline.bson.BsonOutput;
import cutline.bson.Field;
import cutline.bson.RawDocument;
import cutline.oplog.Decision;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where a log's holder resumes.
 *
 * @param time with {@code term} and {@code hash}, identifies the last oplog entry that was read
 * @param replayFrom the first entry of the oldest transaction undecided at that point, or else {@code time}
 * @param decidedEarly transactions that are stored as their coordinators decided, and whose deciding entries come after
 *     {@code time}; null if there are none. A holder that lacks this ends the epoch at the first such commit.
 */
public record LogPosition(
        ClusterTime time,
        long term,
        long hash,
        ClusterTime replayFrom,
        @Nullable List<Decision> decidedEarly) {
    public LogPosition(ClusterTime time, long term, long hash, ClusterTime replayFrom) {
        this(time, term, hash, replayFrom, null);
    }

    public static LogPosition of(byte[] entry) {
        RawDocument fields = RawDocument.of(entry);
        ClusterTime time = new ClusterTime(fields.require("ts").longValue());
        return new LogPosition(time, termOf(entry), hashOf(entry), time);
    }

    /** A rebuilt member's first entry was inserted, and so has an id in front that the other members' copies lack. */
    private static long hashOf(byte[] entry) {
        Field first = RawDocument.of(entry).first();
        if (!first.name().equals("_id")) {
            return Hashing.farmHashFingerprint64().hashBytes(entry).asLong();
        }
        BsonOutput rest = new BsonOutput(entry.length);
        int start = rest.startDocument();
        rest.put(entry, first.end(), entry.length - 1);
        rest.endDocument(start);
        return hashOf(rest.toBytes());
    }

    /** A replica set's very first entry has none, which gives -1. */
    public static long termOf(byte[] entry) {
        Field term = RawDocument.of(entry).find("t");
        return term == null ? -1 : term.longValue();
    }

    public LogPosition replayingFrom(ClusterTime first, List<Decision> early) {
        return new LogPosition(time, term, hash, first, early.isEmpty() ? null : early);
    }

    public boolean isSameEntry(LogPosition other) {
        return time.equals(other.time) && term == other.term && hash == other.hash;
    }
}
