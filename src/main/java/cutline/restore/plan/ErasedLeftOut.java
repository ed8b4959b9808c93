package cutline.restore.plan;

import cutline.base.Units;
import java.util.ArrayList;
import java.util.List;

/** Tells the operator of the erased documents that a restore does not bring back. */
public final class ErasedLeftOut {
    private ErasedLeftOut() {}

    /** A phrase for each collection that has any. */
    public static List<String> in(DesiredState desired) {
        List<String> phrases = new ArrayList<>();
        for (Planned planned : desired.collections()) {
            int count = desired.past().leftOutOf(planned.source()).size();
            if (count > 0) {
                phrases.add(Units.count(count, "document") + " of " + planned.name());
            }
        }
        return phrases;
    }

    public static List<String> remarks(DesiredState desired) {
        List<String> phrases = in(desired);
        return phrases.isEmpty()
                ? List.of()
                : List.of("What 'cutline forget' had recorded as erased was left out: " + Units.some(phrases) + ".");
    }
}
