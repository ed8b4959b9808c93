package cutline.run;

import com.google.common.collect.Comparators;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Moves through the keys of many runs, and cuts them into pieces that it hands out in order. So its threads all work near
 * one place, each run is read once in requests that neighbouring pieces share, and only the runs near that place are open.
 * A front that starts at one of another's cuts makes the same cuts from there on.
 */
final class Front implements RunPieces {
    /** Pieces of tiny collections would never add up to the read-ahead. */
    private static final int MOST_PIECES_AHEAD = 256;

    /** Of the memory, however small a track is beside the others. */
    private static final double LEAST_SHARE = 1.0 / 16;

    private final Cutting cutting;
    private final ReadAhead readAhead;
    /** What is still to be cut. No piece is in two of these. */
    private final Deque<Span> spans = new ArrayDeque<>();

    /** Among the blocks of one hot key, the older are needed first. */
    private final PriorityQueue<Ahead> withBlocksAhead = new PriorityQueue<>(Comparator.comparing(Ahead::key)
            .thenComparing(each -> each.run().run().oldest()));

    private final Deque<Cut> cuts = new ArrayDeque<>();
    private long cutRequestBytes;

    /** @param tracks the front's own, which all spans share, and then those of this one's sources */
    private record Span(KeyRange range, List<Track> tracks) {}

    /** @param key where the run's next block starts */
    private record Ahead(Key key, OpenRun run, Track track) {}

    /**
     * @param requestBytes of the requests that this piece is the first to need
     * @param inputs of each track
     */
    private record Cut(KeyRange range, long rawBytes, long requestBytes, List<List<MergeInput>> inputs) {}

    Front(RunFetcher fetcher, List<Lane> lanes, Selection selection, long pieceBytes, long memoryBytes) {
        this(new Track.Plan(fetcher, lanes, selection, null), Map.of(), Cutting.every(pieceBytes), memoryBytes, false);
    }

    /**
     * @param sources by the span that they are read beside
     * @param readsRunsWhole saves a request for each run, but a piece then holds its runs from when it is cut
     */
    Front(
            Track.Plan own,
            Map<KeyRange, List<Track.Plan>> sources,
            Cutting cutting,
            long memoryBytes,
            boolean readsRunsWhole) {
        this.cutting = cutting;
        this.readAhead = new ReadAhead(own.fetcher(), memoryBytes);
        double ofSources = sources.values().stream()
                .mapToDouble(
                        plans -> plans.stream().mapToDouble(Track.Plan::weight).sum())
                .max()
                .orElse(0);
        Function<Track.Plan, Track> newTrack = plan -> {
            double share = ofSources == 0 ? 1 : Math.max(LEAST_SHARE, plan.weight() / (own.weight() + ofSources));
            long bytes = (long) (memoryBytes * share);
            return new Track(
                    plan,
                    new RunOpener(plan.fetcher(), plan.lanes(), plan.selection(), readAhead, bytes, readsRunsWhole));
        };
        Track shared = newTrack.apply(own);
        for (KeyRange range : own.selection().spans()) {
            Stream<Track> others =
                    sources.getOrDefault(range, List.of()).stream().map(newTrack);
            spans.add(new Span(range, Stream.concat(Stream.of(shared), others).toList()));
        }
    }

    @Override
    public @Nullable RunPiece take() {
        Cut cut = takeCut();
        if (cut == null) {
            return null;
        }
        List<Supplier<MergedVersions>> versions = cut.inputs().stream()
                .<Supplier<MergedVersions>>map(inputs -> () -> new MergedVersions(inputs))
                .toList();
        return new RunPiece(cut.range(), cut.rawBytes(), versions.getFirst(), versions.subList(1, versions.size()));
    }

    /** Every piece in turn, for one thread. Closing the result closes this, and ends {@code claim}. */
    MergedVersions versions(StreamMemory.Claim claim) {
        return new MergedVersions(
                () -> {
                    readAhead.keepTo(claim.fraction());
                    Cut cut = takeCut();
                    if (cut == null) {
                        claim.end();
                    }
                    return cut == null ? null : cut.inputs().getFirst();
                },
                () -> {
                    close();
                    claim.end();
                });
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
                && spans.element().tracks().stream()
                        .noneMatch(track -> track.awaitsBlocksWithin(cutting.bytesEach()))) {
            cutNext();
        }
        return taken;
    }

    /** But for the given points it cuts only where blocks start, and never among blocks that start alike, as those of a hot key do. */
    private void cutNext() {
        KeyRange span = spans.element().range();
        List<Track> tracks = spans.element().tracks();
        Key passed = span.from();
        long rawBytes = 0;
        long requestBytes = 0;
        Key point = cutting.firstPointIn(span);
        Key end = point == null ? span.to() : point;
        Key next = nextKeyBefore(end, tracks);
        for (;
                next != null && (rawBytes < cutting.bytesEach() || next.compareTo(passed) <= 0);
                next = nextKeyBefore(end, tracks)) {
            Ahead ahead = withBlocksAhead.remove();
            PlannedBlock block = ahead.run().reachNext();
            follow(ahead.run(), ahead.track());
            requestBytes += block.request().enqueue();
            rawBytes += next.compareTo(span.from()) < 0 ? 0 : block.block().rawBytes();
            passed = Comparators.max(passed, next);
        }
        next = next == null ? point : next;
        KeyRange range = next == null ? span : new KeyRange(span.from(), next);
        cuts.add(new Cut(
                range,
                rawBytes,
                requestBytes,
                tracks.stream().map(track -> track.inputsFor(range)).toList()));
        cutRequestBytes += requestBytes;
        spans.remove();
        if (next != null) {
            spans.addFirst(new Span(new KeyRange(next, span.to()), tracks));
        }
        tracks.getFirst()
                .moveTo(spans.isEmpty() ? null : spans.element().range().from());
        for (Track source : tracks.subList(1, tracks.size())) {
            source.moveTo(next);
        }
        readAhead.sendWhatFits();
    }

    /** Where the next block starts, if that is before {@code end}. It opens every run that may start sooner. */
    private @Nullable Key nextKeyBefore(@Nullable Key end, List<Track> tracks) {
        for (Track track : tracks) {
            for (Key run = track.nextRunKey(); run != null && isBefore(run, end); run = track.nextRunKey()) {
                if (!withBlocksAhead.isEmpty()
                        && isBefore(withBlocksAhead.element().key(), run)) {
                    break;
                }
                follow(track.openNext(), track);
            }
        }
        Ahead first = withBlocksAhead.peek();
        return first != null && isBefore(first.key(), end) ? first.key() : null;
    }

    private void follow(OpenRun run, Track track) {
        if (run.hasBlocksAhead()) {
            withBlocksAhead.add(new Ahead(track.nextKeyOf(run), run, track));
        }
    }

    private static boolean isBefore(Key key, @Nullable Key end) {
        return end == null || key.compareTo(end) < 0;
    }
}
