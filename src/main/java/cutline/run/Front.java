package cutline.run;

import com.google.common.collect.Comparators;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * Moves through the keys of many runs, and cuts them into pieces that it hands out in order. So its threads all work near
 * one place, each run is read once in requests that neighbouring pieces share, and only the runs near that place are open.
 * A front that starts at one of another's cuts makes the same cuts from there on.
 */
final class Front implements RunPieces {
    /** Pieces of tiny collections would never add up to the read-ahead. */
    private static final int MOST_PIECES_AHEAD = 256;

    private final Selection selection;
    private final long pieceBytes;
    private final ReadAhead readAhead;
    private final RunOpener opener;
    /** What is still to be cut. No piece is in two of these. */
    private final Deque<KeyRange> spans;

    private final List<OpenRun> open = new ArrayList<>();
    /** Among the blocks of one hot key, the older are needed first. */
    private final PriorityQueue<OpenRun> withBlocksAhead = new PriorityQueue<>(Comparator.comparing(OpenRun::nextKey)
            .thenComparing(each -> each.run().oldest()));

    private final Deque<Cut> cuts = new ArrayDeque<>();
    private long cutRequestBytes;

    /** @param requestBytes of the requests that this piece is the first to need */
    private record Cut(KeyRange range, long rawBytes, long requestBytes, List<MergeInput> inputs) {}

    Front(RunFetcher fetcher, List<Lane> lanes, Selection selection, long pieceBytes, long memoryBytes) {
        this(fetcher, lanes, selection, pieceBytes, memoryBytes, false);
    }

    /** @param readsRunsWhole saves a request for each run, but a piece then holds its runs from when it is cut */
    Front(
            RunFetcher fetcher,
            List<Lane> lanes,
            Selection selection,
            long pieceBytes,
            long memoryBytes,
            boolean readsRunsWhole) {
        this.selection = selection;
        this.pieceBytes = pieceBytes;
        this.readAhead = new ReadAhead(fetcher, memoryBytes);
        this.opener = new RunOpener(fetcher, lanes, selection, readAhead, memoryBytes, readsRunsWhole);
        this.spans = new ArrayDeque<>(selection.spans());
    }

    @Override
    public @Nullable RunPiece take() {
        Cut cut = takeCut();
        return cut == null ? null : new RunPiece(cut.range(), cut.rawBytes(), () -> new MergedVersions(cut.inputs()));
    }

    /** Every piece in turn, for one thread. Closing the result closes this. */
    MergedVersions versions() {
        return new MergedVersions(
                () -> {
                    Cut cut = takeCut();
                    return cut == null ? null : cut.inputs();
                },
                this::close);
    }

    @Override
    public void close() {
        readAhead.close();
    }

    private synchronized @Nullable Cut takeCut() {
        if (cuts.isEmpty() && !spans.isEmpty()) {
            cutNext();
        }
        Cut taken = cuts.poll();
        if (taken != null) {
            cutRequestBytes -= taken.requestBytes();
        }
        while (!spans.isEmpty()
                && cutRequestBytes < readAhead.allowedBytes()
                && cuts.size() < MOST_PIECES_AHEAD
                && !opener.awaitsBlocksWithin(pieceBytes)) {
            cutNext();
        }
        return taken;
    }

    /** It cuts only where blocks start, and never among blocks that start alike, as those of a hot key do. */
    private void cutNext() {
        KeyRange span = spans.element();
        Key passed = span.from();
        long rawBytes = 0;
        long requestBytes = 0;
        Key next = nextKeyBefore(span.to());
        for (;
                next != null && (rawBytes < pieceBytes || next.compareTo(passed) <= 0);
                next = nextKeyBefore(span.to())) {
            OpenRun run = withBlocksAhead.remove();
            PlannedBlock block = run.reachNext();
            if (run.hasBlocksAhead()) {
                withBlocksAhead.add(run);
            }
            requestBytes += block.request().enqueue();
            rawBytes += next.compareTo(span.from()) < 0 ? 0 : block.block().rawBytes();
            passed = Comparators.max(passed, next);
        }
        KeyRange range = next == null ? span : new KeyRange(span.from(), next);
        List<KeyRange> wanted = selection.within(range);
        cuts.add(new Cut(
                range,
                rawBytes,
                requestBytes,
                open.stream().flatMap(run -> run.inputFor(wanted).stream()).toList()));
        cutRequestBytes += requestBytes;
        spans.remove();
        if (next != null) {
            spans.addFirst(new KeyRange(next, span.to()));
        }
        Key start = spans.isEmpty() ? null : spans.element().from();
        open.removeIf(run -> !run.moveTo(start));
        readAhead.sendWhatFits();
    }

    /** Where the next block starts, if that is before {@code end}. It opens every run that may start sooner. */
    private @Nullable Key nextKeyBefore(@Nullable Key end) {
        while (true) {
            Key block =
                    withBlocksAhead.isEmpty() ? null : withBlocksAhead.element().nextKey();
            Key run = opener.nextKey();
            if (run == null || !isBefore(run, end) || (block != null && isBefore(block, run))) {
                return block != null && isBefore(block, end) ? block : null;
            }
            OpenRun opened = opener.openNext();
            if (opened.hasBlocksAhead()) {
                open.add(opened);
                withBlocksAhead.add(opened);
            }
        }
    }

    private static boolean isBefore(Key key, @Nullable Key end) {
        return end == null || key.compareTo(end) < 0;
    }
}
