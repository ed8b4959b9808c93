package cutline.undo.write;

import com.google.common.collect.Range;
import com.mongodb.MongoException;
import cutline.base.ClusterTime;
import cutline.bson.Fields;
import cutline.bson.RawDocument;
import cutline.mongo.Endpoint;
import cutline.mongo.MemberOplog;
import cutline.mongo.NoOp;
import cutline.mongo.OpenTransactions;
import cutline.mongo.OplogSince;
import cutline.oplog.ClientWrite;
import cutline.oplog.Namespaces;
import cutline.oplog.OplogDecoder;
import cutline.run.Version;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.bson.BsonDocument;
import org.jspecify.annotations.Nullable;

/**
 * What clients write to one collection on one shard, read from its primary's oplog on request. It does not wait for a
 * majority, as the undo's transactions do not. Threads may share it.
 */
final class ShardOplog implements AutoCloseable {
    private static final String UNDO_FENCE = "admin." + Namespaces.UNDO_FENCE;

    /** The decoder needs every entry of a transaction that has several. */
    private static final List<String> OF_LONG_TRANSACTIONS =
            List.of("o.partialTxn", "o.prepare", "o.count", "o.commitTransaction", "o.abortTransaction");

    private final Endpoint primary;
    private final UUID collection;
    private final OplogDecoder decoder;
    private final AtomicLong readsBegun = new AtomicLong();
    private long lastReadDone;
    private boolean resumed;

    /** Of the last entry read. Until there is one, the time of the first to read, and no term. */
    private ClusterTime position;

    private @Nullable Long term;
    private volatile ClusterTime settled = ClusterTime.MIN;

    /** @param start from {@link #start}, asked before {@code horizon}. Only writes after that are given to {@code out} */
    ShardOplog(Endpoint primary, UUID collection, ClusterTime start, ClusterTime horizon, Consumer<ClientWrite> out) {
        this.primary = primary;
        this.collection = collection;
        this.position = start;
        this.decoder = OplogDecoder.ofClientWrites(horizon, write -> {
            Version version = write.version();
            if (version.time().isAfter(horizon) && version.key().collection().equals(collection)) {
                out.accept(write);
            }
        });
    }

    /** Where to begin so as to see the whole of every transaction that commits from now on. */
    static ClusterTime start(Endpoint primary) {
        return Endpoint.retrying(() -> {
            ClusterTime now = NoOp.write(primary.server());
            // A prepare takes its time before it is written. The server shows the no-op only once all before it are.
            if (!OplogSince.hasEntryAt(primary, now)) {
                throw primaryChanged();
            }
            return OpenTransactions.oldestStart(primary.server()).map(now::min).orElse(now);
        });
    }

    /** Gives out every write that committed before the call. */
    void catchUp() {
        long begunBefore = readsBegun.get();
        synchronized (this) {
            if (lastReadDone <= begunBefore) {
                long number = readsBegun.incrementAndGet();
                read();
                lastReadDone = number;
            }
        }
    }

    /** Every write that takes effect at or before this time has been given out. */
    ClusterTime settled() {
        return settled;
    }

    @Override
    public synchronized void close() {
        decoder.close();
    }

    /** The no-op comes after every commit so far, and the server shows it only once all before it can be read. */
    private void read() {
        ClusterTime end = NoOp.write(primary.server());
        resumed = false;
        if (end.isBefore(position)) {
            throw lost();
        }
        MemberOplog.of(primary).remaining(Range.closed(position, end), filter(end), List.of(), this::accept);
        if (!resumed) {
            throw lost();
        }
        if (!position.equals(end)) {
            throw primaryChanged();
        }
        settled = decoder.settled();
    }

    private BsonDocument filter(ClusterTime end) {
        List<BsonDocument> wanted = new ArrayList<>(List.of(
                Fields.of("ts", Fields.of("$in", List.of(position.bson(), end.bson()))),
                Fields.of("ui", collection, "op", Fields.of("$in", List.of("i", "u", "d"))),
                Fields.of("o.applyOps.ui", collection, "o.applyOps.ns", Fields.of("$ne", UNDO_FENCE))));
        OF_LONG_TRANSACTIONS.forEach(path -> wanted.add(Fields.of("op", "c", path, Fields.of("$exists", true))));
        return Fields.of("$or", wanted);
    }

    private void accept(byte[] bytes) {
        RawDocument entry = RawDocument.of(bytes);
        ClusterTime time = new ClusterTime(entry.require("ts").longValue());
        long itsTerm = entry.require("t").longValue();
        if (!resumed && (!time.equals(position) || (term != null && term != itsTerm))) {
            throw lost();
        }
        if (resumed || term == null) {
            decoder.accept(bytes, _ -> {});
        }
        resumed = true;
        position = time;
        term = itsTerm;
    }

    private static MongoException primaryChanged() {
        return new MongoException("the primary changed while its oplog was read");
    }

    private static LiveHistory.Lost lost() {
        return new LiveHistory.Lost("a shard has rolled back or dropped the last oplog entry that was read");
    }
}
