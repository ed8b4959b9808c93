package cutline.restore.staging;

import cutline.base.ClusterTime;
import cutline.bson.Fields;
import cutline.bson.Fingerprint;
import cutline.mongo.Endpoint;
import cutline.mongo.OpenTransactions;
import cutline.past.Name;
import java.util.UUID;
import java.util.function.Supplier;
import org.bson.BsonDocument;
import org.bson.BsonInt64;

/**
 * Reads a whole staging collection in storage order. {@code dbHash} would block writes to the live database meanwhile.
 *
 * @param ordered whether the documents' order counts
 */
record ReadBack(Endpoint group, Name name, UUID uuid, boolean ordered) {
    private static final long READ_BYTES = 4 << 20;

    /** What it holds, with all that was written up to {@code since}. {@code expected} gives only its size. */
    Fingerprint find(Fingerprint expected, ClusterTime since) {
        return withoutElection(group, () -> read(expected, since));
    }

    /** An election can undo a commit that was waited for, and so hide that transaction from {@code reads}. */
    static <T> T withoutElection(Endpoint group, Supplier<T> reads) {
        Barrier barrier = new Barrier(group);
        T found = reads.get();
        barrier.requireNoElection();
        return found;
    }

    /** Like {@link #find}, but it counts only within {@link #withoutElection}. */
    Fingerprint read(Fingerprint expected, ClusterTime since) {
        long batchSize = Math.max(1, READ_BYTES / Math.max(1, expected.bytes() / Math.max(1, expected.documents())));
        BsonDocument find = findAll().append("batchSize", new BsonInt64(batchSize));
        if (batchSize > expected.documents()) {
            find.putAll(after(since)); // Its first batch meets every document.
        } else if (OpenTransactions.oldestPrepare(group.server()).isPresent()) {
            awaitPreparedWrites(expected, since);
        }
        return Fingerprint.of(visitor -> group.scan(name.db(), find, visitor), ordered);
    }

    /**
     * A transaction's writes are logged when it is prepared, and seen only when it commits. Only a cursor's first batch waits
     * for that, so this one skips over the whole collection.
     */
    private void awaitPreparedWrites(Fingerprint expected, ClusterTime since) {
        BsonDocument find = findAll();
        find.putAll(Fields.of("skip", expected.documents(), "limit", 1));
        find.putAll(after(since));
        group.all(name.db(), find);
    }

    private static BsonDocument after(ClusterTime since) {
        return Fields.of("readConcern", Fields.of("level", "local", "afterClusterTime", since.bson()));
    }

    private BsonDocument findAll() {
        return Fields.of("find", name.collection(), "collectionUUID", uuid, "hint", Fields.of("$natural", 1));
    }
}
