package cutline.run;

import com.google.common.collect.AbstractIterator;
import cutline.run.RunCursor.ReadAhead;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** Reads a lane's runs one after another. The next runs are opened when the current one has made its last request. */
final class LaneCursor extends AbstractIterator<Version> implements Cursor<Version> {
    private static final int MAX_OPEN_RUNS = 16;

    private final RunFetcher fetcher;
    private final Selection selection;
    private final ReadAhead readAhead;
    private final Deque<RunRef> unopened;
    private final Deque<RunCursor> open = new ArrayDeque<>();
    private final long openRuns;

    LaneCursor(RunFetcher fetcher, Lane lane, Selection selection, ReadAhead readAhead) {
        this.fetcher = fetcher;
        this.selection = selection;
        this.readAhead = readAhead;
        unopened = new ArrayDeque<>(lane.runs());
        long firstRequest = Math.clamp(lane.storedBytes() / lane.runs().size(), 1, readAhead.requestBytes());
        openRuns = Math.clamp(readAhead.totalBytes() / Math.max(firstRequest, lane.largestBlock()), 1, MAX_OPEN_RUNS);
        openNext();
    }

    @Override
    protected @Nullable Version computeNext() {
        while (!open.isEmpty()) {
            RunCursor current = open.element();
            if (current.hasNext()) {
                if (current.hasRequestedAll()) {
                    openMore();
                }
                return current.next();
            }
            open.remove();
            openMore();
        }
        return endOfData();
    }

    private void openMore() {
        while (!unopened.isEmpty() && open.size() < openRuns) {
            openNext();
        }
    }

    private void openNext() {
        open.add(new RunCursor(fetcher, unopened.remove(), selection, readAhead));
    }

    @Override
    public void close() {
        open.forEach(RunCursor::close);
    }
}
