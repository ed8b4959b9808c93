package cutline.undo.write;

import com.mongodb.client.ClientSession;
import cutline.base.Fenced;
import cutline.base.Records;
import cutline.bson.Fields;
import cutline.control.Operation;
import cutline.mongo.Endpoint;
import cutline.mongo.ErrorCodes;
import cutline.mongo.Rejected;
import cutline.mongo.Server;
import cutline.oplog.Namespaces;
import cutline.run.Key;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.bson.BsonBoolean;
import org.bson.BsonDocument;

/**
 * One undo's documents in each group's {@code admin.cutline.undo}. Every transaction must update the document of its
 * worker and lane, which names the only token that may, and leaves a {@link Receipt}. The ids are
 * {@code UNDO/lane/WORKER/N} and {@code UNDO/receipt/WORKER/HIGHEST-KEY/RANDOM}.
 */
public record UndoFence(String undo, Pace pace) {
    private static final String COLLECTION = Namespaces.UNDO_FENCE;
    private static final String TOKEN = "token";
    private static final long CLOSED = Long.MAX_VALUE;

    /** Closed lanes stay this long, for a holder that is frozen. */
    private static final Duration CLOSED_FOR = Duration.ofDays(14);

    /** Sorts after every character of an id. */
    private static final String END = "~";

    /** Once it has returned, no transaction of this worker's earlier holders can commit in {@code group}. */
    public void seal(Endpoint group, int worker, long token) {
        // A lane that a later holder has does not match, and so the upsert meets its id.
        if (!Rejected.unless(() -> claim(group, List.of(worker), token), ErrorCodes.DUPLICATE_KEY)) {
            throw lost(token);
        }
    }

    /** Once it has returned, no transaction of {@code workers} can ever commit in {@code group}. */
    public void close(Endpoint group, List<Integer> workers) {
        claim(group, workers, CLOSED);
    }

    /** Makes the config group coordinate a router's transaction, as the first that it reaches. {@link IdleTransactions} looks there. */
    void approach(Endpoint router, ClientSession session, Lane lane) {
        BsonDocument own = Fields.of("_id", laneId(lane.worker(), lane.number()));
        router.firstBatchIn(session, Server.ADMIN, Fields.of("find", COLLECTION, "filter", own));
    }

    /** Throws {@link Fenced} if a later holder has sealed the group. */
    void pass(Endpoint endpoint, ClientSession session, Lane lane, List<DocumentPlan> plans) {
        Key highest = plans.stream()
                .map(plan -> plan.document().key())
                .max(Key::compareTo)
                .orElseThrow();
        String unique = UUID.randomUUID().toString();
        // The log's holder takes the undo's id from this field, which must therefore change.
        BsonDocument passage = Fields.of(
                "q", Fields.of("_id", laneId(lane.worker(), lane.number()), TOKEN, lane.token()),
                "u", Fields.of("$set", Fields.of(Namespaces.UNDO_FIELD, undo + "/" + unique)));
        BsonDocument receipt = Fields.of(
                "q", Fields.of("_id", receiptsOf(lane.worker()) + highest.floor() + "/" + unique),
                "u", Records.toDocument(Receipt.of(plans)),
                "upsert", true);
        BsonDocument update = Fields.of("update", COLLECTION, "updates", List.of(passage, receipt));
        if (endpoint.writeIn(session, Server.ADMIN, update) != 1) {
            throw lost(lane.token());
        }
    }

    /** At least those of one worker that name a key from {@code from} on. Seal first. */
    public void visitReceipts(Endpoint group, int worker, Key from, Consumer<Receipt> visitor) {
        visit(group, between(receiptsOf(worker) + from.floor(), receiptsOf(worker) + END), visitor);
    }

    /** Always in the same order. */
    public void visitReceipts(Endpoint group, Consumer<Receipt> visitor) {
        visit(group, allReceipts(), visitor);
    }

    /** Seal first. */
    public void visitPostponing(Endpoint group, Consumer<Receipt> visitor) {
        visit(group, allReceipts().append("postpones", BsonBoolean.TRUE), visitor);
    }

    /** Removes this undo's receipts, and all that is left of old undos. Ids start with their date. */
    public void discard(Endpoint group, Instant startedAt) {
        List<BsonDocument> deletes = List.of(
                Fields.of("q", allReceipts(), "limit", 0),
                Fields.of("q", between("", Operation.id(startedAt.minus(CLOSED_FOR), "")), "limit", 0));
        group.configure(Server.ADMIN, Fields.of("delete", COLLECTION, "deletes", deletes));
    }

    private void claim(Endpoint group, List<Integer> workers, long token) {
        IdleTransactions.abort(group);
        // It always changes the document, or it would not wait for a transaction that has passed.
        BsonDocument change = Fields.of("$set", Fields.of(TOKEN, token), "$inc", Fields.of("seals", 1L));
        List<BsonDocument> claims = workers.stream()
                .flatMap(worker -> IntStream.range(0, pace.lanes()).mapToObj(lane -> laneId(worker, lane)))
                .map(id -> Fields.of("_id", id, TOKEN, Fields.of("$lte", token)))
                .map(notLater -> Fields.of("q", notLater, "u", change, "upsert", true))
                .toList();
        group.configure(Server.ADMIN, Fields.of("update", COLLECTION, "updates", claims));
    }

    private static void visit(Endpoint group, BsonDocument filter, Consumer<Receipt> visitor) {
        BsonDocument find = Fields.of("find", COLLECTION, "filter", filter, "sort", Fields.of("_id", 1));
        group.scan(Server.ADMIN, find, bytes -> visitor.accept(Records.fromBytes(bytes, Receipt.class)));
    }

    private BsonDocument allReceipts() {
        return between(undo + "/receipt/", undo + "/receipt/" + END);
    }

    private static BsonDocument between(String from, String to) {
        return Fields.of("_id", Fields.of("$gte", from, "$lt", to));
    }

    private String receiptsOf(int worker) {
        return undo + "/receipt/" + worker + "/";
    }

    private String laneId(int worker, int lane) {
        return undo + "/lane/" + worker + "/" + lane;
    }

    private static Fenced lost(long token) {
        return new Fenced("a newer holder has sealed this part of the undo, or it has ended", token);
    }

    /** One of the transactions that a holder may run at once. */
    record Lane(int worker, long token, int number) {}
}
