package cutline.image;

import com.mongodb.MongoCommandException;
import cutline.base.Clock;
import cutline.base.ClusterTime;
import cutline.bson.RawDocument;
import cutline.mongo.RawCursor;
import cutline.mongo.Release;
import cutline.mongo.ReplyBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.bson.BsonDocument;
import org.bson.BsonInt32;

/** Follows a {@link Walk} in pieces. Each piece is one cursor with its own snapshot, so no snapshot lives long. */
record Scanner(Snapshots snapshots, Retries retries, Release release, Clock clock) {
    private static final Duration PIECE = Duration.ofSeconds(1);
    /** A new cursor in {@code _id} order repeats a document, which must stay a small part of the piece. */
    private static final int LEAST_BATCHES_PER_PIECE = 16;

    /** For an index, and for a clustered collection. */
    private static final Set<Integer> MIN_NOT_BELOW_MAX = Set.of(51175, 6137401);

    /** Takes the batches of a scan. The walk has already moved past each. */
    interface Sink {
        /** The documents' bytes are overwritten by the next batch. */
        void accept(List<RawDocument> documents, ClusterTime time);

        /** Takes documents of a batch that is not yet all handed over, so the walk's progress must not be saved with them. */
        default void acceptPart(List<RawDocument> documents, ClusterTime time) {
            accept(documents, time);
        }

        default ReplyBuffer replies() {
            return new ReplyBuffer();
        }

        /** Runs {@code take}, which copies a reply of this size and passes it to {@link #accept}. */
        default void admit(int replyBytes, Runnable take) {
            take.run();
        }
    }

    /** Returns when the walk is done or the collection has been dropped. */
    void scan(CollectionToCopy source, Walk walk, BatchSize batchSize, Sink sink) {
        if (!readsAtSnapshot(source)) {
            new UntimedScan(this, source).scan(walk, batchSize, sink);
            return;
        }
        boolean exists = true;
        while (exists && !walk.isDone()) {
            exists = attempt(source, () -> readPiece(source, walk, batchSize, sink))
                    .isPresent();
        }
    }

    /** The first few results of a query, for planning. A dropped collection gives none. */
    List<byte[]> peek(CollectionToCopy source, BsonDocument query, int count) {
        BsonDocument limited =
                query.append("limit", new BsonInt32(count)).append("batchSize", new BsonInt32(count + 1));
        return attempt(
                        source,
                        () -> readsAtSnapshot(source) ? peekTimed(source, limited) : peekUntimed(source, limited))
                .orElse(List.of());
    }

    private boolean readsAtSnapshot(CollectionToCopy source) {
        return !source.capped() || release.readsCappedAtSnapshot();
    }

    /** Empty if the collection has been dropped. */
    <T> Optional<T> attempt(CollectionToCopy source, Supplier<T> read) {
        return retries.getUnless(() -> snapshots.isDropped(source), read);
    }

    private List<byte[]> peekTimed(CollectionToCopy source, BsonDocument query) {
        try (RawCursor cursor = snapshots.open(source, query, new ReplyBuffer())) {
            snapshots.timeOf(cursor);
            return cursor.batch();
        }
    }

    private List<byte[]> peekUntimed(CollectionToCopy source, BsonDocument query) {
        try (RawCursor cursor = snapshots.openUntimed(source, query)) {
            snapshots.now(); // What was not found has been deleted by now.
            return cursor.batch();
        }
    }

    private Walk readPiece(CollectionToCopy source, Walk walk, BatchSize batchSize, Sink sink) {
        BsonDocument query = walk.query();
        query.putAll(batchSize.option(walk));
        try (RawCursor cursor = snapshots.open(source, query, sink.replies())) {
            drain(cursor, walk, batchSize, sink);
        } catch (MongoCommandException e) {
            if (!MIN_NOT_BELOW_MAX.contains(e.getCode())) {
                throw e;
            }
            walk.advance(List.of(), new BsonDocument(), false);
        }
        return walk;
    }

    private void drain(RawCursor cursor, Walk walk, BatchSize batchSize, Sink sink) {
        ClusterTime time = snapshots.timeOf(cursor);
        Duration opened = clock.uptime();
        for (int batches = 1; ; batches++) {
            int replyBytes = RawDocument.of(cursor.reply()).length();
            sink.admit(replyBytes, () -> {
                List<RawDocument> batch = cursor.batchInPlace();
                batchSize.learn(batch.size(), replyBytes);
                sink.accept(walk.advance(batch, cursor.reply(), cursor.hasMore()), time);
            });
            boolean old =
                    batches >= LEAST_BATCHES_PER_PIECE && clock.since(opened).compareTo(PIECE) > 0;
            if (old || walk.isDone() || !cursor.hasMore()) {
                return;
            }
            cursor.advance(batchSize.option(walk));
        }
    }
}
