package cutline.rebuild;

import cutline.archive.Group;
import cutline.archive.LogPosition;
import cutline.base.ClusterTime;
import cutline.bson.Fields;
import cutline.bson.RawDocument;
import java.util.List;
import java.util.stream.IntStream;
import org.bson.BsonDateTime;
import org.bson.BsonDocument;
import org.bson.BsonObjectId;
import org.bson.types.ObjectId;

/**
 * The one entry with which every member's oplog starts, and with which the stored log ends. So members that were built apart
 * are one replica set, and the log's next holder finds its place.
 */
public record Anchor(ClusterTime time, long term) {
    /** Routers ignore a primary whose term is below the last they saw, and the lost seconds may have held elections. */
    private static final long TERMS_SKIPPED = 1000;

    public static Anchor after(LogPosition last, ClusterTime now) {
        return new Anchor(now.max(last.time().next()), last.term() + TERMS_SKIPPED);
    }

    Anchor next() {
        return new Anchor(time.next(), term);
    }

    /** The moment that a shard's members build. See {@link LogMend}. */
    public Anchor previous() {
        return new Anchor(time.previous(), term);
    }

    /** Whether a rebuild put the log there, and no member's entry has followed. */
    static boolean isAt(LogPosition position) {
        return new Anchor(position.time(), position.term()).position().isSameEntry(position);
    }

    /** It has an id, as the server would add one that differs on each member. */
    public byte[] entry() {
        BsonDocument entry = Fields.of("_id", new BsonObjectId(new ObjectId(new byte[12])), "op", "n", "ns", "");
        entry.putAll(Fields.of("o", Fields.of("msg", "rebuilt by Cutline"), "ts", time.bson(), "t", term, "v", 2L));
        return RawDocument.of(
                        entry.append("wall", new BsonDateTime(time.instant().toEpochMilli())))
                .copy();
    }

    /** The configuration that goes with it. With its old id, it is the same group to the store. */
    public BsonDocument replicaSet(Group group, List<String> hosts, int version) {
        List<BsonDocument> members = IntStream.range(0, hosts.size())
                .mapToObj(id -> Fields.of("_id", id, "host", hosts.get(id)))
                .toList();
        BsonDocument replicaSet = Fields.of("_id", group.name(), "version", version, "term", term);
        replicaSet.putAll(Fields.of("protocolVersion", 1L, "members", members));
        return replicaSet.append("settings", Fields.of("replicaSetId", new BsonObjectId(new ObjectId(group.id()))));
    }

    LogPosition position() {
        return LogPosition.of(entry());
    }
}
