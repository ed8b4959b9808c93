package cutline.archive;

import com.google.common.hash.Hashing;
import cutline.base.ClusterTime;
import cutline.bson.Field;
import cutline.bson.RawDocument;

/**
 * Where a log's holder resumes.
 *
 * @param time with {@code term} and {@code hash}, identifies the last oplog entry that was read
 * @param replayFrom the first entry of the oldest transaction undecided at that point, or else {@code time}
 */
public record LogPosition(ClusterTime time, long term, long hash, ClusterTime replayFrom) {
    public static LogPosition of(byte[] entry) {
        RawDocument fields = RawDocument.of(entry);
        ClusterTime time = new ClusterTime(fields.require("ts").longValue());
        // A replica set's very first entry has no term.
        Field term = fields.find("t");
        return new LogPosition(
                time,
                term == null ? -1 : term.longValue(),
                Hashing.farmHashFingerprint64().hashBytes(entry).asLong(),
                time);
    }

    public LogPosition replayingFrom(ClusterTime first) {
        return new LogPosition(time, term, hash, first);
    }

    public boolean isSameEntry(LogPosition other) {
        return time.equals(other.time) && term == other.term && hash == other.hash;
    }
}
