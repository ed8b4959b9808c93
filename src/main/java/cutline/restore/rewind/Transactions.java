package cutline.restore.rewind;

import com.google.common.collect.Lists;
import com.mongodb.MongoException;
import com.mongodb.client.ClientSession;
import cutline.bson.Fields;
import cutline.bson.Ids;
import cutline.job.Hold;
import cutline.mongo.ErrorCodes;
import cutline.mongo.Server;
import cutline.restore.target.Endpoint;
import cutline.restore.target.InsertOptions;
import cutline.restore.target.Rejected;
import dev.failsafe.Failsafe;
import dev.failsafe.RetryPolicy;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import org.bson.BsonDocument;
import org.bson.RawBsonDocument;

/** Rewrites batches of documents on one shard, each in a transaction behind the {@link Fence}. A batch can be repeated. */
final class Transactions {

    /** Long enough for an election. A successor would have to survey the shard again first. */
    private static final RetryPolicy<Object> RETRY = RetryPolicy.builder()
            .handle(MongoException.class)
            .withBackoff(Duration.ofMillis(10), Duration.ofMillis(500))
            .withMaxAttempts(-1)
            .withMaxDuration(Duration.ofSeconds(15))
            .build();

    private final Fence fence;
    private final Endpoint group;
    private final Hold hold;
    private final Queue<Integer> freeLanes =
            new ConcurrentLinkedQueue<>(IntStream.range(0, Fence.LANES).boxed().toList());

    Transactions(Fence fence, Hold hold) {
        this.fence = fence;
        this.group = fence.group();
        this.hold = hold;
    }

    /** Deletes the batch's ids, and inserts the wanted documents. At most {@link Fence#LANES} threads may be in here. */
    void write(Kept collection, List<Finding> batch) {
        int lane = freeLanes.remove();
        try {
            write(lane, collection, batch);
        } finally {
            freeLanes.add(lane);
        }
    }

    private void write(int lane, Kept collection, List<Finding> batch) {
        try {
            Failsafe.with(RETRY)
                    .get(() -> hold.waiting(
                            () -> group.server().inSession(session -> commit(session, lane, collection, batch))));
        } catch (Rejected rejected) {
            if (rejected.code() == ErrorCodes.TOO_LARGE_FOR_CACHE && batch.size() > 1) {
                Lists.partition(batch, Math.ceilDiv(batch.size(), 2)).forEach(half -> write(lane, collection, half));
            } else if (rejected.code() == ErrorCodes.DUPLICATE_KEY) {
                // A client has taken a unique value since the survey. The next one finds both documents wrong.
                hold.post("left a batch for the next round: " + rejected.getMessage());
            } else {
                throw rejected;
            }
        }
    }

    /** A replacement would refuse some field names that an insert accepts. */
    private boolean commit(ClientSession session, int lane, Kept collection, List<Finding> batch) {
        Endpoint.startTransaction(session);
        if (group.writeIn(session, Server.ADMIN, fence.passage(lane)) != 1) {
            throw fence.lost();
        }
        String db = collection.name().db();
        group.writeIn(session, db, command("delete", collection, "deletes", deletes(collection, batch)));
        List<RawBsonDocument> documents = batch.stream()
                .filter(Finding::wanted)
                .map(finding -> new RawBsonDocument(finding.body()))
                .toList();
        if (!documents.isEmpty()) {
            BsonDocument insert = command("insert", collection, "documents", documents);
            insert.putAll(InsertOptions.asTheyWere(collection.then()));
            group.writeIn(session, db, insert);
        }
        session.commitTransaction();
        return true;
    }

    /** A clustered collection answers {@code $in} by scanning from the lowest id to the highest. */
    private static List<BsonDocument> deletes(Kept collection, List<Finding> batch) {
        List<byte[]> bodies = Lists.transform(batch, Finding::body);
        return Lists.partition(bodies, collection.isClustered() ? 1 : bodies.size()).stream()
                .map(some -> Fields.of("q", Fields.of("_id", Ids.among(some)), "limit", 0))
                .toList();
    }

    private BsonDocument command(String verb, Kept collection, String field, List<? extends BsonDocument> items) {
        return group.bypassing(
                Fields.of(verb, collection.name().collection(), field, items, "collectionUUID", collection.uuid()));
    }
}
