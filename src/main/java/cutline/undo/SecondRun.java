package cutline.undo;

import cutline.base.ClusterTime;
import cutline.base.Refused;
import cutline.mongo.Cluster;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * An undo of a whole span whose end moves on with the clock or the log. Typed again, it must neither reach the good writes that have
 * been made since the first run, nor start in the middle of the damage.
 */
public final class SecondRun {
    private SecondRun() {}

    /** {@code request}, ending where the first run did if it is a second. */
    public static UndoRequest limit(Cluster cluster, UndoRequest request) {
        return limit(Undos.opened(cluster), request);
    }

    static UndoRequest limit(List<UndoState> earlier, UndoRequest request) {
        List<UndoState> alike = earlier.stream()
                .filter(undo -> isSameLine(undo.request(), request))
                .toList();
        for (UndoState undo : alike) {
            if (startsInside(undo, request.since())) {
                throw new Refused("this span starts later than that of undo " + undo.id() + ", so it could bring back"
                        + " what that one took back. To run that again give "
                        + undo.request().spanOptions()
                        + "; for another span, give --until a date and time");
            }
        }
        return request.endingAt(alike.stream()
                .map(undo -> undo.request().until())
                .filter(request.since()::isBefore)
                .reduce(request.until(), ClusterTime::min));
    }

    /** As '5 minutes ago' soon does. The second of two writes that cancelled out would then be taken back alone. */
    private static boolean startsInside(UndoState undo, ClusterTime since) {
        ClusterTime end =
                undo.summary() == null ? undo.request().until() : undo.summary().endedAt();
        return since.isAfter(undo.request().since()) && since.isBefore(end);
    }

    /** Conflicts lead the operator to add counters, so those may differ. */
    private static boolean isSameLine(UndoRequest first, UndoRequest second) {
        return isOpenEnded(first)
                && isOpenEnded(second)
                && !Collections.disjoint(Set.copyOf(first.namespaces()), second.namespaces())
                && first.onlyDeletes() == second.onlyDeletes()
                && Objects.equals(first.where(), second.where())
                && Set.copyOf(first.fields()).equals(Set.copyOf(second.fields()));
    }

    private static boolean isOpenEnded(UndoRequest request) {
        return (request.takesWholeSpan() || request.onlyDeletes()) && !Boolean.TRUE.equals(request.untilGiven());
    }
}
