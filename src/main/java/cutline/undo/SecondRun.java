package cutline.undo;

import com.google.common.collect.Lists;
import cutline.base.ClusterTime;
import cutline.base.Refused;
import cutline.control.Control;
import cutline.control.Row;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/**
 * An undo of a whole span whose end is left to the newest time. Typed again, it must not reach the good writes that have been
 * made since the first run.
 */
public final class SecondRun {
    private SecondRun() {}

    /** {@code request}, ending where the first run did if it is a second. */
    public static UndoRequest limit(Control control, UndoRequest request) {
        return limit(Lists.transform(UndoState.rows(control).list(), Row::value), request);
    }

    static UndoRequest limit(List<UndoState> earlier, UndoRequest request) {
        List<UndoState> alike = earlier.stream()
                .filter(undo -> isSameLine(undo.request(), request))
                .toList();
        Optional<ClusterTime> firstEnd = alike.stream()
                .map(undo -> undo.request().until())
                .filter(request.since()::isBefore)
                .reduce(ClusterTime::min);
        if (firstEnd.isPresent()) {
            return request.endingAt(firstEnd.get().min(request.until()));
        }
        // A start such as '5 minutes ago' has moved on, past all that the first run took back.
        for (UndoState undo : alike) {
            if (undo.summary() != null
                    && request.since().isBefore(undo.summary().endedAt())) {
                throw new Refused("this span holds the writes of undo " + undo.id() + ", and none that it took back."
                        + " To run that again give " + undo.request().spanOptions()
                        + "; for another span, name its end with --until");
            }
        }
        return request;
    }

    /** Conflicts lead the operator to add counters, so those may differ. */
    private static boolean isSameLine(UndoRequest first, UndoRequest second) {
        return isOpenEnded(first)
                && isOpenEnded(second)
                && first.namespace().equals(second.namespace())
                && Objects.equals(first.where(), second.where())
                && Set.copyOf(first.fields()).equals(Set.copyOf(second.fields()));
    }

    private static boolean isOpenEnded(UndoRequest request) {
        return request.takesWholeSpan() && !Boolean.TRUE.equals(request.untilGiven());
    }
}
