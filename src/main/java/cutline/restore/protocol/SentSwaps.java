package cutline.restore.protocol;

import cutline.base.Failure;
import cutline.base.Fenced;
import cutline.control.Control;
import cutline.control.Row;
import cutline.control.Rows;
import java.util.List;
import java.util.Objects;
import java.util.UUID;

/**
 * Notes each drop or rename of a live collection while it is on its way. The server refuses such a command only once it has been
 * done, so a mixture cannot be accepted until those that were never answered have been done too.
 */
public final class SentSwaps {
    private final Target target;
    private final Rows<State> states;
    private final Rows<Swap> notes;

    SentSwaps(Control control, Target target) {
        this.target = target;
        this.states = State.rows(control);
        this.notes = notes(control);
    }

    /** The names that a late command could still drop or replace. */
    public static List<String> unanswered(Control control) {
        return notes(control).list().stream()
                .map(note -> note.value().name().visible().toString())
                .distinct()
                .toList();
    }

    void send(String operation, Swap swap) {
        if (swap.leavesStaging()) {
            apply(swap); // Dropping its staging stops this one.
            return;
        }
        Row<Swap> note = notes.put(UUID.randomUUID().toString(), swap);
        // After the note, so that whoever accepts a mixture later finds it.
        if (states.value(Rows.ONLY)
                .filter(state -> state.operation().equals(operation) && state.isAtWork())
                .isEmpty()) {
            notes.delete(note);
            throw new Fenced("restore " + operation + " has ended", 0);
        }
        try {
            apply(swap);
        } catch (Failure refusedForGood) {
            notes.delete(note);
            throw refusedForGood;
        }
        notes.delete(note);
    }

    /** Carries out the unanswered ones, so that the originals find nothing to do. */
    void complete() {
        for (Row<Swap> note : notes.list()) {
            List<String> terms;
            do {
                terms = target.terms();
                apply(note.value());
                target.awaitMajority();
            } while (!target.terms().equals(terms));
            notes.delete(note);
        }
    }

    /** A restore that has repaired the cluster has replaced or dropped all that they name. */
    void forgetIfRepaired() {
        List<Row<Swap>> earlier = notes.list();
        if (!earlier.isEmpty()
                && states.value(Rows.ONLY)
                        .filter(state -> state.phase().isDecided() && state.dirty() == null)
                        .isPresent()) {
            earlier.forEach(notes::delete);
        }
    }

    private void apply(Swap swap) {
        if (swap.staging() == null) {
            target.drop(swap.name(), Objects.requireNonNull(swap.outgoing()));
        } else {
            target.rename(swap.staging(), Objects.requireNonNull(swap.incoming()), swap.name(), swap.outgoing());
        }
    }

    private static Rows<Swap> notes(Control control) {
        return new Rows<>(control.table(), "restore/sent-swap/", Swap.class);
    }
}
