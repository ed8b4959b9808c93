package cutline.run;

import com.google.common.collect.AbstractIterator;
import cutline.base.Parallel;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads the selected versions of one run. It starts fetching when it is made, and keeps ahead of its reader. */
final class RunCursor extends AbstractIterator<Version> implements Cursor<Version> {
    private static final int MAX_REQUESTS_AHEAD = 16;

    private final RunFetcher fetcher;
    private final RunRef run;
    private final Selection selection;
    private final ReadAhead readAhead;
    private final Deque<Extent> unrequested = new ArrayDeque<>();
    private final Deque<Future<Fetched>> requested = new ArrayDeque<>();
    private @Nullable Future<Fetched> opening;
    private long requestedBytes;
    private final Deque<Supplier<Iterator<Version>>> blocks = new ArrayDeque<>();
    private Iterator<Version> block = Collections.emptyIterator();

    /** How much one request reads, and how much may have been requested and not yet used. */
    record ReadAhead(int requestBytes, int totalBytes) {}

    /** The first of {@code extents}, read. Only the fetch that opens the run lists those that follow. */
    private record Fetched(List<Extent> extents, byte[] bytes) {}

    RunCursor(RunFetcher fetcher, RunRef run, Selection selection, ReadAhead readAhead) {
        this.fetcher = fetcher;
        this.run = run;
        this.selection = selection;
        this.readAhead = readAhead;
        opening = fetcher.ahead(() -> {
            List<Extent> extents = Extent.coalesce(selection.blocks(fetcher.index(run)), readAhead.requestBytes());
            return new Fetched(extents, extents.isEmpty() ? new byte[0] : fetcher.read(run, extents.getFirst()));
        });
    }

    /** True once this cursor will make no more requests. */
    boolean hasRequestedAll() {
        return opening == null && unrequested.isEmpty();
    }

    @Override
    protected @Nullable Version computeNext() {
        while (true) {
            if (block.hasNext()) {
                Version version = block.next();
                if (selection.contains(version.key())) {
                    return version;
                }
            } else if (!blocks.isEmpty()) {
                block = blocks.remove().get();
            } else if (opening != null) {
                Fetched first = Parallel.await(opening);
                opening = null;
                first.extents().stream().skip(1).forEach(unrequested::add);
                use(first);
            } else if (!requested.isEmpty()) {
                Fetched next = Parallel.await(requested.remove());
                requestedBytes -= next.bytes().length;
                use(next);
            } else if (!unrequested.isEmpty()) {
                requestNext();
            } else {
                return endOfData();
            }
        }
    }

    private void use(Fetched fetched) {
        if (fetched.extents().isEmpty()) {
            return;
        }
        Extent extent = fetched.extents().getFirst();
        extent.blocks().forEach(each -> blocks.add(() -> each.read(run.object(), fetched.bytes(), extent.offset())));
        while (!unrequested.isEmpty() && hasRoomFor(unrequested.element())) {
            requestNext();
        }
    }

    private void requestNext() {
        Extent next = unrequested.remove();
        requestedBytes += next.length();
        requested.add(fetcher.ahead(() -> new Fetched(List.of(next), fetcher.read(run, next))));
    }

    /** A huge document is not fetched until it is needed. */
    private boolean hasRoomFor(Extent extent) {
        if (requested.isEmpty()) {
            return extent.length() <= RunReader.MAX_REQUEST_BYTES;
        }
        return requested.size() < MAX_REQUESTS_AHEAD && requestedBytes + extent.length() <= readAhead.totalBytes();
    }

    @Override
    public void close() {
        if (opening != null) {
            opening.cancel(false);
        }
        requested.forEach(request -> request.cancel(false));
    }
}
