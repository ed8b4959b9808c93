package cutline.checker.record;

import java.time.Instant;
import java.util.Map;

/**
 * One majority write to an {@link Order}. One that was answered as matching nothing is not recorded.
 *
 * @param sets the values that an update sets, by path
 * @param adds what an update adds to the stock
 */
public record OrderWrite(
        int id, int order, Kind kind, Map<String, Integer> sets, int adds, boolean acknowledged, Instant answered) {
    public enum Kind {
        /** It also appends its id to the trail. */
        UPDATE,
        DELETE,
        /** It also removes the label. */
        BAD_UPDATE,
        BAD_DELETE,
        BAD_INSERT
    }

    public boolean isBad() {
        return kind != Kind.UPDATE && kind != Kind.DELETE;
    }
}
