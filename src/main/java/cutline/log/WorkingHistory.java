package cutline.log;

import com.google.common.collect.Range;
import com.mongodb.MongoException;
import cutline.base.ClusterTime;
import cutline.base.TemporaryFolder;
import cutline.base.Units;
import cutline.bson.Fields;
import cutline.job.HeldLease;
import cutline.mongo.MemberOplog;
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
        MemberOplog oplog = MemberOplog.of(source.get());
        BsonDocument own =
                Fields.of("$or", List.of(Fields.of("ui", collection), Fields.of("o.applyOps.ui", collection)));
        Deque<Range<ClusterTime>> pieces = new ArrayDeque<>();
        ClusterTime from = before;
        long bytes = 0;
        boolean isCreated = false;
        while (!isCreated) {
            ClusterTime until = from;
            from = ClusterTime.of(until.seconds() - SECONDS_AT_ONCE, 0)
                    .max(oplog.committed().oldest().map(MemberOplog::timeOf).orElse(ClusterTime.MAX));
            if (!from.isBefore(until)) {
                return givenUp(collection, "the oplog no longer reaches back to its start");
            }
            Range<ClusterTime> piece = Range.closedOpen(from, until);
            for (BsonDocument found : oplog.remaining(piece, own, MEASURE)) {
                pieces.addFirst(piece);
                bytes += found.getNumber("bytes").longValue();
                isCreated = found.getBoolean("created").getValue();
            }
            heldLease.progressed();
        }
        if (bytes > TemporaryFolder.freeBytes() / ROOM_FACTOR) {
            return givenUp(collection, TemporaryFolder.path() + " has no room to sort " + Units.bytes(bytes));
        }
        if (read(oplog, pieces, own, out) != bytes) {
            throw new MongoException("the oplog dropped entries of collection " + collection + " while they were read");
        }
        return true;
    }

    /** Returns the bytes of the entries. */
    private long read(
            MemberOplog oplog, Iterable<Range<ClusterTime>> pieces, BsonDocument match, Consumer<Version> out) {
        LongAdder bytes = new LongAdder();
        try (OplogDecoder decoder = new OplogDecoder(ClusterTime.MIN)) {
            for (Range<ClusterTime> piece : pieces) {
                oplog.remaining(piece, match, List.of(), entry -> {
                    decoder.accept(entry, out);
                    bytes.add(entry.length);
                    heldLease.progressed();
                });
            }
        }
        return bytes.sum();
    }

    private boolean givenUp(UUID collection, String reason) {
        heldLease.post("if the output in collection " + collection
                + " was left out for an exclusion, it is missing until the next backup: " + reason);
        return false;
    }
}
