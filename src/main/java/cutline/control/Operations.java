package cutline.control;

import com.google.common.base.Splitter;
import cutline.base.ClusterTime;
import cutline.base.Records;
import cutline.base.Refused;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.bson.BsonDocument;
import org.bson.json.JsonMode;
import org.bson.json.JsonWriterSettings;

/** The operation lock, and the results of the operations that have held it. */
public final class Operations {
    /** Followed by an operation's id, it begins the rows that record its work. They go with its result. */
    public static final String WORK = "work/";

    private static final Duration RESULTS_KEPT = Duration.ofDays(14);
    private static final int RESTORES_KEPT = 100;

    /** Longer than a command tries to take the lock. */
    private static final Duration VACANCY_LASTS = Duration.ofSeconds(30);

    private final Rows<Operation> lock;
    private final Rows<Result> results;
    private final CappedTables cappedTables;

    Operations(Table table, CappedTables cappedTables) {
        this.lock = new Rows<>(table, "lock", Operation.class);
        this.results = new Rows<>(table, "result/", Result.class);
        this.cappedTables = cappedTables;
    }

    /**
     * Takes the lock, or is refused with the name of what holds it. Repeating a call is harmless: an operation that is
     * running or has ended is not started again.
     */
    public void start(Operation operation) {
        start(operation, "", () -> {});
    }

    /**
     * A request can arrive long after its sender gave up, and an insert would succeed whenever the lock is free. So what is
     * inserted is only a vacancy, and the operation replaces that very row.
     *
     * @param what says in the events what was asked for, and must quote no document
     * @param sending is run before each write that could start the operation
     */
    public void start(Operation operation, String what, Runnable sending) {
        Optional<Operation> started;
        do {
            started = tryStart(operation, sending);
        } while (started.isEmpty());
        cappedTables.ring("start " + operation.id());
        if (started.get().startedAt().toEpochMilli() != operation.startedAt().toEpochMilli()) {
            return; // Another agent has started the same tick's backup, and says so itself.
        }
        cappedTables.audit(
                operation.id(),
                operation.startedBy(),
                ("started " + operation.kind().label() + " " + what).strip(),
                null);
    }

    /** The operation as it was started, now or before. Empty if the row has changed under it. */
    private Optional<Operation> tryStart(Operation operation, Runnable sending) {
        Row<Operation> row = lock.insert(Rows.ONLY, Operation.vacancyFor(operation))
                .or(() -> lock.get(Rows.ONLY))
                .orElse(null);
        if (row == null) {
            return Optional.empty();
        }
        Operation other = row.value();
        // The result is read after the lock, because it is written before the lock is released.
        if (other.id().equals(operation.id()) || hasEnded(operation.id())) {
            if (!other.holdsLock()) {
                vacate(row);
            }
            return Optional.of(other.id().equals(operation.id()) ? other : operation);
        }
        if (other.holdsLock()) {
            requireEnded(other);
            release(other.id());
            return Optional.empty();
        }
        if (MoveLock.isInForce(row)) {
            throw new Refused(Refused.Kind.CONFLICT, "'cutline init' is moving the store; try again in a minute");
        }
        if (MoveLock.isMove(row)) {
            vacate(row);
            return Optional.empty();
        }
        sending.run();
        return lock.replace(row, operation).map(_ -> operation);
    }

    /** After this, no request that is on its way can start an operation. A command that is still trying tries again. */
    public void voidRequests() {
        while (!lock.get(Rows.ONLY)
                .filter(row -> !row.value().holdsLock())
                .map(this::vacate)
                .orElse(true)) {
            // The row has changed under it.
        }
    }

    /** The same, for requests whose senders have given up. */
    public void voidOldRequests() {
        lock.list().stream()
                .filter(row -> !row.value().holdsLock() && row.age().compareTo(VACANCY_LASTS) > 0)
                .forEach(this::vacate);
    }

    /** False if the row has changed. A {@link MoveLock} stays while it is in force. */
    private boolean vacate(Row<Operation> vacancy) {
        if (MoveLock.isInForce(vacancy)) {
            return true;
        }
        if (MoveLock.isMove(vacancy)) {
            outdateSettings();
        }
        return lock.delete(vacancy);
    }

    /** Rewrites them as they are, whichever release wrote them, so that no compare-and-set from before can succeed. */
    void outdateSettings() {
        Table table = lock.table();
        while (table.get(Control.SETTINGS)
                .filter(row -> table.replace(row, row.value()).isEmpty())
                .isPresent()) {
            // The reading may have been stale.
        }
    }

    public Optional<Operation> running() {
        return lock.value(Rows.ONLY).filter(Operation::holdsLock);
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

    /** Publishes the time that log holders should hurry to reach. False if the operation does not hold the lock. */
    public boolean publishCut(String id, ClusterTime time) {
        Optional<Operation> holder =
                lock.update(Rows.ONLY, running -> running.id().equals(id) ? running.withCut(time) : running);
        cappedTables.ring("cut " + id);
        return holder.filter(running -> running.id().equals(id)).isPresent();
    }

    /** Frees the lock with no result, and returns the operation as it last was. Empty if it did not hold the lock. */
    public Optional<Operation> evict(String id) {
        while (true) {
            Optional<Row<Operation>> row =
                    lock.get(Rows.ONLY).filter(held -> held.value().id().equals(id));
            if (row.isEmpty() || lock.delete(row.get())) {
                cappedTables.ring("end " + id);
                return row.map(Row::value);
            }
        }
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
        lock.deleteIf(Rows.ONLY, running -> {
            boolean holds = running.id().equals(id);
            if (holds && running.kind() == Operation.Kind.STANDBY) {
                outdateSettings(); // It may have stood in for a MoveLock.
            }
            return holds;
        });
        cappedTables.ring("end " + id);
    }

    public void forgetQuotedIds() {
        results.list().stream()
                .map(Row::value)
                .filter(result -> !result.equals(result.withoutIds()))
                .forEach(result -> results.update(result.id(), Result::withoutIds));
    }

    /** The latest restores stay, as a drill may be months ago, unless they quote an id. */
    public void forgetOldResults() {
        Set<Result> lasting = pastRestores().reversed().stream()
                .limit(RESTORES_KEPT)
                .map(Result::withoutIds)
                .collect(Collectors.toSet());
        results.deleteAll(row -> isOld(row) && !lasting.contains(row.value()));
        new Rows<>(results.table(), VerifiedCollections.PREFIX, LargeRow.Page.class).deleteAll(Operations::isOld);
        forgetWorkWithoutResult();
    }

    /** Backups are spared by the day that begins their ids, so that the one command stays small however many there are. */
    private void forgetWorkWithoutResult() {
        // The lock is read first, because the result is written before the lock is released.
        Set<String> spared = new HashSet<>();
        running().ifPresent(operation -> spared.add(WORK + operation.id()));
        for (Row<Result> row : results.list()) {
            String id = row.value().id();
            spared.add(WORK
                    + (isOld(row) ? id : Splitter.on('-').split(id).iterator().next()));
        }
        results.table().deleteUnder(WORK, spared);
    }

    private static boolean isOld(Row<?> row) {
        return row.age().compareTo(RESULTS_KEPT) > 0;
    }

    /** Those that this release recorded, oldest first. */
    public List<Result> pastRestores() {
        return results.list().stream()
                .map(Row::value)
                .filter(result -> result.restore() != null)
                .sorted(Comparator.comparing(Result::id))
                .toList();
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
