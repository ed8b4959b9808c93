package cutline.restore.fence;

import cutline.base.Parallel;
import cutline.mongo.Endpoint;
import java.util.List;

/**
 * The elections that made some groups' primaries. A plain read can show a change that will be rolled back, or come from a
 * primary that has not heard of its successor. So note these before it, and act on it only if they {@link #hold}.
 */
public record Terms(List<Endpoint> groups, List<String> elections) {
    public static Terms of(List<Endpoint> groups) {
        return new Terms(groups, Parallel.map(Hosts.GROUPS_AT_ONCE, groups, Endpoint::election));
    }

    /** Waits for each group's majority. True if the same primaries have now made durable all that they showed. */
    public boolean hold() {
        Parallel.forEach(Hosts.GROUPS_AT_ONCE, groups, Endpoint::awaitMajority);
        return of(groups).elections().equals(elections);
    }
}
