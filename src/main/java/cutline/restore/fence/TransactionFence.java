package cutline.restore.fence;

import cutline.base.ClusterTime;
import cutline.base.Fenced;
import cutline.bson.Fields;
import cutline.mongo.Endpoint;
import cutline.mongo.ErrorCodes;
import cutline.mongo.Rejected;
import cutline.mongo.Server;
import cutline.mongo.Sessions;
import java.util.List;
import java.util.stream.IntStream;
import org.bson.BsonDocument;

/**
 * Documents on one shard that name the only worker whose transactions may commit there. Workers are ranked by their
 * round's horizon and then by token, so a later round or restore shuts out every worker of an earlier one. There is one
 * document for each transaction that may run at once. They are never deleted.
 */
public record TransactionFence(Endpoint group, ClusterTime horizon, long token) {
    public static final int LANES = 8;

    private static final String COLLECTION = "cutline.fence";
    private static final String HORIZON = "horizon";
    private static final String TOKEN = "token";

    /** For when no rewind follows that would seal the group. */
    public static void shutOutBefore(Endpoint group, ClusterTime horizon) {
        new TransactionFence(group, horizon, 0).seal();
    }

    /** Once it has returned, no earlier worker's transaction can commit. */
    public void seal() {
        // A stalled worker's transaction would hold the seal up. Ending a live one only makes it try again.
        Sessions.abortTransactions(group, Fields.of("appName", "cutline"));
        List<BsonDocument> claims =
                IntStream.range(0, LANES).mapToObj(this::claim).toList();
        // A lane that a later worker holds does not match, and so the upsert meets its id.
        BsonDocument command = Fields.of("update", COLLECTION, "updates", claims);
        if (!Rejected.unless(() -> group.configure(Server.ADMIN, command), ErrorCodes.DUPLICATE_KEY)) {
            throw lost();
        }
    }

    /** A transaction's first write. It must change the document, or a seal would not wait for the transaction. */
    public BsonDocument updateFor(int lane) {
        BsonDocument mine = Fields.of("_id", lane, HORIZON, horizon.bson(), TOKEN, token);
        BsonDocument update = Fields.of("q", mine, "u", Fields.of("$inc", Fields.of("batches", 1L)));
        return Fields.of("update", COLLECTION, "updates", List.of(update));
    }

    public Fenced lost() {
        return new Fenced("a newer worker has sealed this shard", token);
    }

    private BsonDocument claim(int lane) {
        List<BsonDocument> notLater = List.of(
                Fields.of(HORIZON, Fields.of("$lt", horizon.bson())),
                Fields.of(HORIZON, horizon.bson(), TOKEN, Fields.of("$lte", token)));
        BsonDocument change =
                Fields.of("$set", Fields.of(HORIZON, horizon.bson(), TOKEN, token), "$inc", Fields.of("seals", 1L));
        return Fields.of("q", Fields.of("_id", lane, "$or", notLater), "u", change, "upsert", true);
    }
}
