package cutline.run;

import cutline.base.Parallel;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** Opens a front's runs in the order of their first keys, and fetches the indexes of the next few ahead. */
final class RunOpener {
    private static final int LEAST_REQUEST_BYTES = Block.TARGET_BYTES;

    private final RunFetcher fetcher;
    private final Selection selection;
    private final ReadAhead readAhead;
    private final long mostIndexBytes;
    private final Deque<Unopened> unrequested;
    private final Deque<Requested> requested = new ArrayDeque<>();
    private long requestedBytes;
    private int mostRequested;

    private record Unopened(RunRef run, int requestBytes) {}

    private record Requested(RunRef run, Future<OpenRun> open) {}

    /** Half of {@code memoryBytes} is for one request of each lane, so that the rest can be read ahead. */
    RunOpener(RunFetcher fetcher, List<Lane> lanes, Selection selection, ReadAhead readAhead, long memoryBytes) {
        this.fetcher = fetcher;
        this.selection = selection;
        this.readAhead = readAhead;
        this.mostIndexBytes = memoryBytes / 4;
        this.mostRequested = lanes.size() + 1;
        this.unrequested = new ArrayDeque<>(withRequestSizes(lanes, memoryBytes / 2));
    }

    /** The first key of the next run, or null if none is left. */
    @Nullable
    Key nextKey() {
        if (!requested.isEmpty()) {
            return requested.element().run().firstKey();
        }
        return unrequested.isEmpty() ? null : unrequested.element().run().firstKey();
    }

    OpenRun openNext() {
        while (!unrequested.isEmpty() && (requested.isEmpty() || hasRoom())) {
            Unopened next = unrequested.remove();
            requestedBytes += RunFetcher.bytesToOpen(next.run());
            requested.add(new Requested(
                    next.run(),
                    fetcher.ahead(
                            () -> OpenRun.of(fetcher.index(next.run()), selection, next.requestBytes(), readAhead))));
        }
        Requested next = requested.remove();
        requestedBytes -= RunFetcher.bytesToOpen(next.run());
        mostRequested++;
        try {
            return Parallel.await(next.open());
        } catch (CancellationException interrupted) {
            requested.addFirst(next);
            throw interrupted;
        } catch (RuntimeException failure) {
            return OpenRun.unreadable(next.run(), failure, readAhead);
        }
    }

    private boolean hasRoom() {
        return requestedBytes < mostIndexBytes
                && requested.size() < Math.min(mostRequested, RunFetcher.REQUESTS_AT_ONCE);
    }

    /** For a given memory, the fewest requests come of sizes that go by the square root of each lane's bytes. */
    private static List<Unopened> withRequestSizes(List<Lane> lanes, long memoryBytes) {
        List<Unopened> runs = new ArrayList<>();
        double roots = lanes.stream()
                .mapToDouble(lane -> Math.sqrt((double) lane.storedBytes()))
                .sum();
        long left = memoryBytes;
        for (Lane lane : lanes) {
            double root = Math.sqrt((double) lane.storedBytes());
            // A power of two, so that members with like budgets make the same requests.
            long share = Long.highestOneBit((long) (left * root / Math.max(root, roots)));
            int bytes = Math.clamp(share, LEAST_REQUEST_BYTES, RunFetcher.MOST_REQUEST_BYTES);
            lane.runs().forEach(run -> runs.add(new Unopened(run, bytes)));
            left = Math.max(0, left - Math.min(bytes, lane.storedBytes()));
            roots -= root;
        }
        runs.sort(Comparator.comparing(each -> each.run().firstKey()));
        return runs;
    }
}
