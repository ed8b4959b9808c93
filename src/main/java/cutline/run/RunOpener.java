package cutline.run;

import cutline.base.Parallel;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Opens a front's runs in the order of their first keys, and fetches the indexes of the next few ahead. It also sizes the
 * requests, which a store limits by number. See journal/fewer-larger-reads.md.
 */
final class RunOpener {
    private static final int LEAST_REQUEST_BYTES = Block.TARGET_BYTES;
    /** Larger requests bring no more speed, even from a store that is 100 ms away. They are only fewer. */
    private static final int FAST_REQUEST_BYTES = 2 << 20;

    private static final int MOST_REQUEST_BYTES = 16 << 20;
    private static final int LARGE_REQUESTS_IN_MEMORY = 16;

    /** A lane with this share of the bytes, as a base is, has its runs read whole if so many of them fit in the memory. */
    private static final double LARGE_LANE_SHARE = 0.25;

    private static final int WHOLE_RUNS_IN_MEMORY = 8;

    private final RunFetcher fetcher;
    private final Selection selection;
    private final ReadAhead readAhead;
    private final long mostBytesAhead;
    private final boolean readsRunsWhole;
    private final Deque<Unopened> unrequested;
    private final Deque<Requested> requested = new ArrayDeque<>();
    private long requestedBytes;
    private int mostRequested;

    private record Unopened(RunRef run, int requestBytes) {
        /** A run that does not compress is a little over a power of two. */
        boolean fitsOneRequest() {
            return run.storedBytes() <= requestBytes + requestBytes / 4;
        }
    }

    /** @param whole null if only the index was asked for */
    private record Requested(RunRef run, ReadAhead.@Nullable Request whole, Supplier<OpenRun> open) {
        long bytes() {
            return whole == null ? RunFetcher.bytesToOpen(run) : run.storedBytes();
        }
    }

    /**
     * About half of {@code memoryBytes} is for one request of each lane, so that the rest can be read ahead.
     *
     * @param readsRunsWhole whether a run that fits in a request comes with its index
     */
    RunOpener(
            RunFetcher fetcher,
            List<Lane> lanes,
            Selection selection,
            ReadAhead readAhead,
            long memoryBytes,
            boolean readsRunsWhole) {
        this.fetcher = fetcher;
        this.selection = selection;
        this.readAhead = readAhead;
        this.mostBytesAhead = memoryBytes / 4;
        this.readsRunsWhole = readsRunsWhole;
        this.mostRequested = lanes.size() + 1;
        this.unrequested = new ArrayDeque<>(withRequestSizes(lanes, memoryBytes, readsRunsWhole));
    }

    /** The first key of the next run, or null if none is left. */
    @Nullable
    Key nextKey() {
        if (!requested.isEmpty()) {
            return requested.element().run().firstKey();
        }
        return unrequested.isEmpty() ? null : unrequested.element().run().firstKey();
    }

    /** Whether opening runs with that many bytes would wait for more than their indexes. */
    boolean awaitsBlocksWithin(long rawBytes) {
        long passed = 0;
        for (Requested next : requested) {
            if (next.whole() != null && passed < rawBytes) {
                if (!next.whole().hasArrived()) {
                    return true;
                }
                passed += next.run().rawBytes();
            }
        }
        return false;
    }

    OpenRun openNext() {
        while (!unrequested.isEmpty() && (requested.isEmpty() || hasRoom())) {
            requested.add(request(unrequested.remove()));
            requestedBytes += requested.getLast().bytes();
        }
        readAhead.sendWhatFits();
        Requested next = requested.remove();
        requestedBytes -= next.bytes();
        mostRequested++;
        try {
            return next.open().get();
        } catch (CancellationException interrupted) {
            requested.addFirst(next);
            throw interrupted;
        } catch (RuntimeException failure) {
            return OpenRun.unreadable(next.run(), failure, readAhead);
        }
    }

    private Requested request(Unopened unopened) {
        RunRef run = unopened.run();
        int bytes = Math.max(LEAST_REQUEST_BYTES, (int) (unopened.requestBytes() * readAhead.fraction()));

        if (readsRunsWhole && !RunFetcher.isSmall(run) && unopened.fitsOneRequest() && selection.covers(run)) {
            ReadAhead.Request whole = readAhead.requestWhole(fetcher, run);
            whole.enqueue();
            return new Requested(run, whole, () -> OpenRun.ofWhole(run, selection, whole));
        }
        Future<OpenRun> open = fetcher.ahead(() -> OpenRun.of(fetcher, run, selection, bytes, readAhead));
        return new Requested(run, null, () -> Parallel.await(open));
    }

    private boolean hasRoom() {
        return requestedBytes < mostBytesAhead * readAhead.fraction()
                && requested.size() < Math.min(mostRequested, RunFetcher.REQUESTS_AT_ONCE);
    }

    /** For a given memory, the fewest requests come of sizes that go by the square root of each lane's bytes. */
    static double weightOf(List<Lane> lanes) {
        return lanes.stream()
                .mapToDouble(lane -> Math.sqrt((double) lane.storedBytes()))
                .sum();
    }

    /** How many it takes to read all of these, where runs are read whole. */
    static long requestsFor(List<Lane> lanes, long memoryBytes) {
        return withRequestSizes(lanes, memoryBytes, true).stream()
                .mapToLong(each ->
                        each.fitsOneRequest() ? 1 : 1 + Math.ceilDiv(each.run().storedBytes(), each.requestBytes()))
                .sum();
    }

    private static List<Unopened> withRequestSizes(List<Lane> lanes, long memoryBytes, boolean readsRunsWhole) {
        List<Unopened> runs = new ArrayList<>();
        long total = lanes.stream().mapToLong(Lane::storedBytes).sum();
        int mostWhole = (int) Math.min(MOST_REQUEST_BYTES, memoryBytes / WHOLE_RUNS_IN_MEMORY);
        List<Lane> inParts = new ArrayList<>();
        for (Lane lane : lanes) {
            if (readsRunsWhole
                    && (double) lane.storedBytes() >= LARGE_LANE_SHARE * (double) total
                    && lane.runs().stream().allMatch(run -> new Unopened(run, mostWhole).fitsOneRequest())) {
                lane.runs().forEach(run -> runs.add(new Unopened(run, mostWhole)));
            } else {
                inParts.add(lane);
            }
        }
        // A piece holds its whole runs from when it is cut.
        long forParts = readsRunsWhole ? memoryBytes / 3 * 2 : memoryBytes;
        double roots = weightOf(inParts);
        int most = Math.clamp(
                Long.highestOneBit(forParts / LARGE_REQUESTS_IN_MEMORY), FAST_REQUEST_BYTES, MOST_REQUEST_BYTES);
        long left = forParts / 8 * 5;
        for (Lane lane : inParts) {
            double root = weightOf(List.of(lane));
            int bytes = Math.clamp((long) (left * root / Math.max(root, roots)), LEAST_REQUEST_BYTES, most);
            lane.runs().forEach(run -> runs.add(new Unopened(run, bytes)));
            left = Math.max(0, left - Math.min(bytes, lane.storedBytes()));
            roots -= root;
        }
        runs.sort(Comparator.comparing(each -> each.run().firstKey()));
        return runs;
    }
}
