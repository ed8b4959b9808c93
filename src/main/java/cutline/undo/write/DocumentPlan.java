package cutline.undo.write;

import cutline.restore.ttl.DueDocuments;
import cutline.undo.write.DamagedDocument.Obstacle;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What should become of one live document. A null document is an absent one. */
@SuppressWarnings("ArrayRecordComponent")
public record DocumentPlan(
        DamagedDocument document,
        byte @Nullable [] live,
        byte @Nullable [] wanted,
        Fate fate,
        @Nullable Conflict conflict) {

    /** Keeps the live document if the one that would take its place is past its TTL, and it is not. */
    public static List<DocumentPlan> withoutExpired(List<DocumentPlan> plans, DueDocuments due) {
        List<byte[]> wanted = plans.stream()
                .filter(DocumentPlan::needsWrite)
                .map(DocumentPlan::wanted)
                .filter(Objects::nonNull)
                .toList();
        if (due.count(wanted) == 0) {
            return plans;
        }
        return plans.stream()
                .map(plan -> plan.needsWrite() && isDue(plan.wanted(), due) && !isDue(plan.live(), due)
                        ? plan.document().stoppedBy(Obstacle.EXPIRED).decide(plan.live())
                        : plan)
                .toList();
    }

    private static boolean isDue(byte @Nullable [] document, DueDocuments due) {
        return document != null && due.count(List.of(document)) > 0;
    }

    boolean hasSameEffect(DocumentPlan other) {
        return fate == other.fate && Arrays.equals(wanted, other.wanted) && Objects.equals(conflict, other.conflict);
    }

    public boolean needsWrite() {
        return fate.isUndone() || fate == Fate.PARTLY_KEPT;
    }

    public DocumentResult result() {
        return new DocumentResult(document.key(), document.id(), document.writes(), fate);
    }
}
