package cutline.restore.protocol;

import cutline.base.Fenced;
import cutline.control.Control;
import cutline.control.Row;
import cutline.control.Rows;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A leader's right to move the {@link State} on. It ends when a successor or {@code cancel} writes the row. */
final class Leadership {
    private final Rows<State> rows;
    private Row<State> row;

    private Leadership(Rows<State> rows, Row<State> row) {
        this.rows = rows;
        this.row = row;
    }

    /** {@code begin} makes the first state of the operation from the previous restore's last. */
    static Leadership take(Control control, String operation, long token, Function<@Nullable State, State> begin) {
        Rows<State> rows = State.rows(control);
        while (true) {
            Optional<Row<State>> current = rows.get(Rows.ONLY);
            // Read after the row, so that a row which belongs to a later restore is never taken for an earlier one's.
            requireRunning(control, operation);
            Optional<State> last = current.map(Row::value);
            if (last.filter(own -> own.operation().equals(operation)).isEmpty()) {
                requireFirstRun(control, operation);
            }
            State state = last.filter(own -> own.operation().equals(operation))
                    .orElseGet(() -> begin.apply(last.orElse(null)));
            if (state.token() > token) {
                throw new Fenced("the restore has a newer leader", state.token());
            }
            Optional<Row<State>> written = rows.writeOver(current, Rows.ONLY, state.ledBy(token));
            if (written.isPresent()) {
                return new Leadership(rows, written.get());
            }
        }
    }

    State state() {
        return row.value();
    }

    /** Succeeds only if nobody else has written the row since this leader did. */
    void advance(UnaryOperator<State> change) {
        row = rows.replace(row, change.apply(row.value())).orElseThrow(this::lost);
    }

    /** Stops a leader early. Only {@link #advance} proves anything. */
    void check() {
        if (rows.get(Rows.ONLY)
                .filter(now -> now.version().equals(row.version()))
                .isEmpty()) {
            advance(UnaryOperator.identity());
        }
    }

    private RuntimeException lost() {
        State now = rows.value(Rows.ONLY).orElseThrow();
        boolean stillMine = now.operation().equals(state().operation()) && now.token() == state().token();
        if (stillMine && state().phase() == Phase.BLOCKING && now.phase() == Phase.PREPARING) {
            return new Fenced("the restore has gone back to preparing", now.token());
        }
        // A write of its own whose reply was lost looks like this too, and a successor can read it back.
        return stillMine && !now.phase().isDecided()
                ? new IllegalStateException("the restore's state has changed under its leader")
                : new Fenced("the restore has ended or has a newer leader", now.token());
    }

    /** A command's request for the lock can arrive a second time, long after its restore has ended. */
    private static void requireFirstRun(Control control, String operation) {
        if (control.operations().result(operation).isPresent()) {
            control.operations().release(operation);
            throw new Fenced("restore " + operation + " has ended", 0);
        }
    }

    static void requireRunning(Control control, String operation) {
        if (!control.operations().isRunning(operation)) {
            throw new Fenced("restore " + operation + " has ended", 0);
        }
    }
}
