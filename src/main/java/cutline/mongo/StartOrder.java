package cutline.mongo;

import java.time.Instant;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/**
 * Matches working collections to the operations that fill them, one each, by time. An operation creates its collection after it
 * begins. So if k collections exist before the next operation begins, they are those of the first k.
 */
final class StartOrder {
    /** @param earliest it did not begin before this */
    record Start(String target, Instant earliest) {
        static final Comparator<Start> BY_TIME = Comparator.comparing(Start::earliest);
    }

    private StartOrder() {}

    /** @param createdBy for the collections of which that is known */
    static List<Start> thatMayFill(String collection, Collection<Start> starts, Map<String, Instant> createdBy) {
        List<Start> inTurn = starts.stream().sorted(Start.BY_TIME).toList();
        int from = 0;
        int to = inTurn.size();
        for (int next = 1; next < to; next++) {
            Instant begins = inTurn.get(next).earliest();
            if (createdBy.values().stream().filter(begins::isAfter).count() == next) {
                if (begins.isAfter(createdBy.getOrDefault(collection, Instant.MAX))) {
                    to = next;
                } else {
                    from = next;
                }
            }
        }
        return inTurn.subList(from, to);
    }
}
