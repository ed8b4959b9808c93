package cutline.cli;

import com.mongodb.MongoException;
import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.base.Refused;
import cutline.base.SystemClock;
import cutline.base.Units;
import cutline.bson.Fields;
import cutline.cli.output.Json;
import cutline.cli.output.Output;
import cutline.cli.output.ProgressLine;
import cutline.control.Operation;
import cutline.control.Result;
import cutline.mongo.AnnouncedResult;
import cutline.mongo.Cluster;
import cutline.mongo.Failovers;
import cutline.store.StoreAddress;
import cutline.store.Stores;
import java.util.Objects;
import java.util.Optional;
import org.bson.BsonDocument;
import org.bson.BsonString;
import org.jspecify.annotations.Nullable;

/** How {@code backup}, {@code restore} and {@code wait} end. Each method prints and returns the exit status. */
public final class Outcomes {
    private Outcomes() {}

    /** For {@code --no-wait}. {@code time} is a restore's target. */
    public static int running(Output output, String id, @Nullable ClusterTime time) {
        output.result(json(id, "running", time, null, 0, 0), "Started " + id + ". Follow it with: cutline wait " + id);
        return ExitStatus.DONE;
    }

    /** Shows progress until the operation ends. {@code store} is the cluster's own, if the caller has read it. */
    public static int await(Output output, Cluster cluster, String id, @Nullable StoreAddress store) {
        Optional<AnnouncedResult> announced = store == null && restoresUsers(cluster, id)
                ? Optional.of(AnnouncedResult.listen(cluster.config(), id))
                : Optional.empty();
        Result result;
        try (ProgressLine progress = output.progress()) {
            result = new Waiter(cluster.control(), Stores::open, new SystemClock(), progress, id).await(store);
        } catch (MongoException refusedLogin) {
            result = announced
                    .orElseThrow(() -> new UnknownOutcome(id, Errors.explain(refusedLogin)))
                    .await()
                    .orElseThrow(() -> new UnknownOutcome(id, "it has removed your login"));
        }
        result = withIdsIfAllowed(cluster, result);
        if (result.restore() != null) {
            RestoreReport report = RestoreReport.of(cluster.control(), result, result.restore());
            return ended(output, result, report.json(), result.done() ? report.text() : "");
        }
        if (result.kind() == Operation.Kind.REBUILD && result.done() && result.time() != null) {
            Optional<RebuildReport> report = RebuildReport.of(cluster.control(), id);
            return ended(
                    output,
                    result,
                    report.map(RebuildReport::json).orElseGet(BsonDocument::new),
                    report.map(RebuildReport::text)
                            .orElse("\n  To list the torn transactions, run 'cutline wait " + id
                                    + "' with the agents' login."));
        }
        UndoReport undo = result.kind() == Operation.Kind.UNDO ? undoReport(cluster, id) : UndoReport.NONE;
        return ended(output, result, undo.json(), undo.text());
    }

    private static Result withIdsIfAllowed(Cluster cluster, Result result) {
        try {
            return result.reworded(cluster.sealing()::openIdsIn);
        } catch (Failure | MongoException noKey) {
            return result.withoutIds();
        }
    }

    private static UndoReport undoReport(Cluster cluster, String id) {
        try {
            return Failovers.outlast(() -> UndoReport.of(cluster, id));
        } catch (MongoException e) {
            throw new UnknownOutcome(id, Errors.explain(e));
        }
    }

    /** Such a restore may remove the login that waits for it. */
    private static boolean restoresUsers(Cluster cluster, String id) {
        try {
            return cluster.control()
                    .operations()
                    .running()
                    .filter(running -> running.id().equals(id) && Fields.flag(running.request(), "users", false))
                    .isPresent();
        } catch (MongoException leftToTheWaiter) {
            return false;
        }
    }

    public static int ended(Output output, Result result) {
        return ended(output, result, new BsonDocument(), "");
    }

    private static int ended(Output output, Result result, BsonDocument moreJson, String moreText) {
        String text = describe(result);
        if (!result.done()) {
            output.note("cutline: " + text);
            text = "See what happened with: cutline events " + result.id();
        }
        BsonDocument json = json(result);
        json.putAll(moreJson);
        output.result(json, text + moreText);
        if (result.done()) {
            return ExitStatus.DONE;
        }
        return result.refused() ? ExitStatus.REFUSED : ExitStatus.FAILED;
    }

    static String describe(Result result) {
        boolean promotion = result.kind() == Operation.Kind.STANDBY && result.time() != null;
        String name = (promotion ? "the promotion of " : "") + result.kind().label() + " " + result.id();
        if (!result.done()) {
            return name + (result.refused() ? " was refused: " : " failed: ") + result.reason();
        }
        return name + " is done"
                + (result.time() == null ? "" : ", at " + result.time().describe())
                + (result.kind() == Operation.Kind.BACKUP ? amounts(result) : "")
                + (result.reason() == null ? "" : "\n  " + result.reason());
    }

    private static String amounts(Result result) {
        return "\n  read " + Units.bytes(result.bytesRead()) + ", stored " + Units.bytes(result.bytesStored());
    }

    static String state(Result result) {
        return result.done() ? "done" : result.refused() ? "refused" : "failed";
    }

    static BsonDocument json(Result result) {
        BsonDocument json = json(
                result.id(), state(result), result.time(), result.reason(), result.bytesRead(), result.bytesStored());
        return !result.done() && result.refused()
                ? addRefusal(json, Objects.requireNonNullElse(result.refusal(), Refused.Kind.OTHER))
                : json;
    }

    static BsonDocument addRefusal(BsonDocument json, Refused.Kind kind) {
        return json.append("refusal", new BsonString(Json.label(kind)));
    }

    static BsonDocument json(
            @Nullable String id,
            String state,
            @Nullable ClusterTime time,
            @Nullable String reason,
            long read,
            long stored) {
        return Json.object(
                "id", id, "state", state, "time", time, "reason", reason, "bytesRead", read, "bytesStored", stored);
    }
}
