package cutline.control;

import cutline.base.Refused;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import org.bson.BsonDocument;
import org.jspecify.annotations.Nullable;

/**
 * Keeps operations from starting while {@code init} changes the store. It is a vacancy in the lock row that no operation may
 * replace. Its holder may be killed or paused, so it lapses. Whoever removes it first rewrites the settings as they are, and a
 * change that was based on an earlier reading of them then fails.
 */
public final class MoveLock implements AutoCloseable {
    private static final String ID = "move";
    private static final Duration LASTS = Duration.ofMinutes(1);

    private final Control control;
    private final Rows<Operation> lock;
    private @Nullable Row<Operation> held;

    /** It holds nothing yet. */
    public MoveLock(Control control) {
        this.control = control;
        this.lock = control.operations().lock();
    }

    /** Takes or renews it, or is refused. Read the settings before this call, and change them by compare-and-set. */
    public void hold() {
        Operation move = new Operation(ID, Operation.Kind.VACANCY, "init", Instant.EPOCH, new BsonDocument(), null);
        while (true) {
            Optional<Row<Operation>> row = lock.get(Rows.ONLY);
            Optional<Operation> running = row.map(Row::value).filter(Operation::holdsLock);
            if (running.isPresent()) {
                requireStandby(running.get());
                return;
            }
            if (row.filter(other -> isMove(other) && !isOwn(other)).isPresent()) {
                control.operations().outdateSettings();
            }
            held = lock.writeOver(row, Rows.ONLY, move).orElse(null);
            if (held != null) {
                return;
            }
        }
    }

    /** Refuses as {@link #hold} would, and takes nothing. */
    public void requireIdle() {
        control.operations().running().ifPresent(this::requireStandby);
    }

    /** A write of the settings whose reply was lost may still be on its way. */
    @Override
    public void close() {
        if (held != null) {
            control.operations().outdateSettings();
            lock.delete(held);
        }
    }

    static boolean isMove(Row<Operation> row) {
        return !row.value().holdsLock() && row.value().id().equals(ID);
    }

    static boolean isInForce(Row<Operation> row) {
        return isMove(row) && row.age().compareTo(LASTS) <= 0;
    }

    private boolean isOwn(Row<Operation> row) {
        return held != null && held.version().equals(row.version());
    }

    /** A standby keeps operations out itself, and uses no store of its own. The settings are rewritten after its end too. */
    private void requireStandby(Operation operation) {
        if (operation.kind() != Operation.Kind.STANDBY || control.operations().hasEnded(operation.id())) {
            throw new Refused("the store cannot change while " + operation.describe() + " is running");
        }
    }
}
