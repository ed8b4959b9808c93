package cutline.restore.preview;

import cutline.run.RunRef;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** What one part of a plan may fetch from the store, however large the cluster. Once that is spent, its figures get rougher. */
final class ReadBudget {
    private static final long MOST_REQUESTS = 10_000;
    private static final long MOST_BYTES = 128 << 20;

    private final Set<String> opened = new HashSet<>();
    private long requests;
    private long bytes;

    /** Whether the indexes of {@code runs} may be read. */
    boolean mayOpen(List<RunRef> runs) {
        return spend(runs, 0, 0);
    }

    /** Whether {@code documentBytes} may be read out of {@code runs}. */
    boolean mayRead(List<RunRef> runs, long documentBytes) {
        return spend(runs, runs.size(), documentBytes);
    }

    /** An index is cached, so it costs only once. */
    private synchronized boolean spend(List<RunRef> runs, long moreRequests, long moreBytes) {
        List<RunRef> unopened =
                runs.stream().filter(run -> !opened.contains(run.object())).toList();
        long allRequests = requests + moreRequests + unopened.size();
        long allBytes = bytes
                + moreBytes
                + unopened.stream()
                        .mapToLong(run -> run.storedBytes() - run.indexOffset())
                        .sum();
        if (allRequests > MOST_REQUESTS || allBytes > MOST_BYTES) {
            return false;
        }
        unopened.forEach(run -> opened.add(run.object()));
        requests = allRequests;
        bytes = allBytes;
        return true;
    }
}
