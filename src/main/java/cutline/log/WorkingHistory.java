package cutline.log;

import com.mongodb.MongoException;
import cutline.base.ClusterTime;
import cutline.base.TemporaryFolder;
import cutline.base.Units;
import cutline.bson.Fields;
import cutline.bson.RawDocument;
import cutline.job.HeldLease;
import cutline.mongo.RawCursor;
import cutline.mongo.Server;
import cutline.oplog.OplogDecoder;
import cutline.run.Version;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.bson.BsonDocument;

/**
 * Reads one working collection's entries from the oplog again. No index helps, so it asks for a minute of the oplog at a time.
 *
 * @param source a member that has every entry read so far
 */
record WorkingHistory(Supplier<Server> source, HeldLease heldLease) implements KeptOutputs.History {
    private static final long SECONDS_AT_ONCE = 60;

    /** The slice is sorted on disk, and a merge holds it twice. The disk may be the server's too. */
    private static final int ROOM_FACTOR = 4;

    private static final BsonDocument MEASURE = BsonDocument.parse("""
            {$group: {_id: null, bytes: {$sum: {$bsonSize: '$$ROOT'}},
              created: {$max: {$and: [{$eq: ['$op', 'c']}, {$eq: [{$type: '$o.create'}, 'string']}]}}}}""");

    @Override
    public boolean replay(UUID collection, ClusterTime before, Consumer<Version> out) {
        Server member = source.get();
        Deque<BsonDocument> pieces = new ArrayDeque<>();
        ClusterTime from = before;
        long bytes = 0;
        boolean isCreated = false;
        while (!isCreated) {
            ClusterTime until = from;
            from = ClusterTime.of(until.seconds() - SECONDS_AT_ONCE, 0).max(oldest(member));
            if (!from.isBefore(until)) {
                return givenUp(collection, "the oplog no longer reaches back to its start");
            }
            BsonDocument piece = entriesOf(collection, from, until);
            for (BsonDocument found : measure(member, piece)) {
                pieces.addFirst(piece);
                bytes += found.getNumber("bytes").longValue();
                isCreated = found.getBoolean("created").getValue();
            }
            heldLease.progressed();
        }
        if (bytes > TemporaryFolder.freeBytes() / ROOM_FACTOR) {
            return givenUp(collection, TemporaryFolder.path() + " has no room to sort " + Units.bytes(bytes));
        }
        if (read(member, pieces, out) != bytes) {
            throw new MongoException("the oplog dropped entries of collection " + collection + " while they were read");
        }
        return true;
    }

    /** Returns the bytes of the entries. */
    private long read(Server member, Iterable<BsonDocument> pieces, Consumer<Version> out) {
        LongAdder bytes = new LongAdder();
        try (OplogDecoder decoder = new OplogDecoder(ClusterTime.MIN)) {
            for (BsonDocument piece : pieces) {
                try (RawCursor entries = member.open("local", Fields.of("find", "oplog.rs", "filter", piece))) {
                    entries.forEach(entry -> {
                        decoder.accept(entry, out);
                        bytes.add(entry.length);
                        heldLease.progressed();
                    });
                }
            }
        }
        return bytes.sum();
    }

    private static BsonDocument entriesOf(UUID collection, ClusterTime from, ClusterTime until) {
        return Fields.of(
                "ts", Fields.of("$gte", from.bson(), "$lt", until.bson()),
                "$or", List.of(Fields.of("ui", collection), Fields.of("o.applyOps.ui", collection)));
    }

    /** Empty if nothing matches. */
    private static List<BsonDocument> measure(Server member, BsonDocument filter) {
        List<BsonDocument> pipeline = List.of(Fields.of("$match", filter), MEASURE);
        try (RawCursor sums = member.open(
                "local", Fields.of("aggregate", "oplog.rs", "pipeline", pipeline, "cursor", new BsonDocument()))) {
            return sums.batchInPlace().stream().map(RawDocument::decode).toList();
        }
    }

    private static ClusterTime oldest(Server member) {
        return Oplog.firstEntryFrom(member, ClusterTime.MIN).orElse(ClusterTime.MAX);
    }

    private boolean givenUp(UUID collection, String reason) {
        heldLease.post("if the output in collection " + collection
                + " was left out for an exclusion, it is missing until the next backup: " + reason);
        return false;
    }
}
