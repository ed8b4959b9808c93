package cutline.control;

import cutline.base.ClusterTime;
import cutline.base.Records;
import cutline.base.Refused;
import java.time.Duration;
import java.util.Optional;
import org.bson.BsonDocument;
import org.bson.json.JsonMode;
import org.bson.json.JsonWriterSettings;
import org.jspecify.annotations.Nullable;

/** The operation lock, and the results of the operations that have held it. */
public final class Operations {
    private static final Duration RESULTS_KEPT = Duration.ofDays(14);

    private final Rows<Operation> lock;
    private final Rows<Result> results;
    private final CappedTables cappedTables;

    Operations(Table table, CappedTables cappedTables) {
        this.lock = new Rows<>(table, "lock", Operation.class);
        this.results = new Rows<>(table, "result/", Result.class);
        this.cappedTables = cappedTables;
    }

    /**
     * Takes the lock, or is refused with the name of what holds it. Repeating a call is harmless: an operation that
     * finds its own result releases the lock without running.
     */
    public void start(Operation operation) {
        start(operation, "");
    }

    /** {@code what} says in the events what was asked for, and must quote no document. */
    public void start(Operation operation, String what) {
        while (lock.insert(Rows.ONLY, operation).isEmpty()) {
            Optional<Operation> other = running();
            if (other.isEmpty()) {
                continue;
            }
            if (other.get().id().equals(operation.id())) {
                break;
            }
            requireEnded(other.get());
            release(other.get().id());
        }
        cappedTables.ring("start " + operation.id());
        cappedTables.audit(
                operation.id(),
                operation.startedBy(),
                ("started " + operation.kind().label() + " " + what).strip(),
                null);
    }

    public Optional<Operation> running() {
        return lock.value(Rows.ONLY);
    }

    public boolean isRunning(String id) {
        return running().filter(operation -> operation.id().equals(id)).isPresent();
    }

    /** How long ago it took the lock or published a cut, on the database's clock. Zero unless it is running. */
    public Duration untouchedFor(String id) {
        return lock.get(Rows.ONLY)
                .filter(row -> row.value().id().equals(id))
                .map(Row::age)
                .orElse(Duration.ZERO);
    }

    public boolean hasEnded(String id) {
        return result(id).isPresent();
    }

    /** Refuses as {@link #start} would, without taking the lock. */
    public void requireIdle() {
        running().ifPresent(this::requireEnded);
    }

    public Optional<Result> result(String id) {
        return results.value(id);
    }

    public Rows<Result> results() {
        return results;
    }

    /** Publishes or withdraws the time that log holders should hurry to reach. */
    public void publishCut(String id, @Nullable ClusterTime time) {
        lock.update(Rows.ONLY, running -> running.id().equals(id) ? running.withCut(time) : running);
        cappedTables.ring("cut " + id);
    }

    /** Records the result, unless there is one, and then releases the lock. Returns the result that stands. */
    public Result finish(Result proposed) {
        Optional<Row<Result>> recorded = results.insert(proposed.id(), proposed);
        recorded.ifPresent(_ -> cappedTables.audit(proposed.id(), "agents", proposed.summary(), proposed.reason()));
        Result result = recorded.map(Row::value).or(() -> result(proposed.id())).orElseThrow();
        release(result.id());
        return result;
    }

    /** Also gives a recorded result to a command that can no longer log in to read it. */
    public void announce(Result result) {
        JsonWriterSettings exact =
                JsonWriterSettings.builder().outputMode(JsonMode.EXTENDED).build();
        cappedTables.ring(announcement(result.id()) + Records.toDocument(result).toJson(exact));
    }

    /** What that operation's announcement starts with. */
    public static String announcement(String id) {
        return "result " + id + " ";
    }

    public static Result announced(String id, String announcement) {
        return Records.fromDocument(
                BsonDocument.parse(announcement.substring(announcement(id).length())), Result.class);
    }

    /** Frees the lock if that operation holds it. */
    public void release(String id) {
        lock.deleteIf(Rows.ONLY, running -> running.id().equals(id));
        cappedTables.ring("end " + id);
    }

    public void forgetOldResults() {
        results.deleteAll(row -> row.age().compareTo(RESULTS_KEPT) > 0);
    }

    public Rows<Operation> lock() {
        return lock;
    }

    private void requireEnded(Operation other) {
        if (!hasEnded(other.id())) {
            throw new Refused(Refused.Kind.CONFLICT, other.describe() + " is running; wait for it, or cancel it");
        }
    }
}
