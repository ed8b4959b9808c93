package cutline.filebuild;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import cutline.base.Parallel;
import cutline.bson.RawDocument;
import cutline.past.ClusterAt;
import cutline.past.CollectionAt;
import cutline.past.DocumentPiece;
import cutline.past.DocumentPieces;
import cutline.run.Cutting;
import cutline.run.Key;
import cutline.run.KeyRange;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Turns stretches into results, and touches no file. Its threads share each stretch piece by piece, and go on to the next
 * without waiting for each other. Stretches that follow each other are read as one, so that requests stay large.
 */
final class StretchBuilder {
    private final BuildContext context;
    private final ClusterAt cluster;
    private final Map<Integer, CollectionLayout> collections;
    private final int threads;

    /** Each with the processor time that it had used when it was last asked. */
    private final Map<Thread, AtomicLong> workers = new ConcurrentHashMap<>();

    /** @param collections by their places in the request */
    StretchBuilder(BuildContext context, ClusterAt cluster, Map<Integer, CollectionLayout> collections, int threads) {
        this.context = context;
        this.cluster = cluster;
        this.collections = collections;
        this.threads = threads;
    }

    int threads() {
        return threads;
    }

    /** The share of its threads that wait just now, and not for the disk. That is nearly always for the store. */
    double starvedShare() {
        long waiting = workers.keySet().stream()
                .map(Thread::getState)
                .filter(state -> state == Thread.State.WAITING || state == Thread.State.BLOCKED)
                .count();
        return context.disk().isBehind() ? 0 : (double) waiting / threads;
    }

    /** Whether it waits for the store, rather than for a processor, the disk or its turn to work. */
    boolean isWhollyStarved() {
        return !context.disk().isBehind()
                && workers.keySet().stream()
                        .map(Thread::getState)
                        .noneMatch(state -> state == Thread.State.RUNNABLE || state == Thread.State.TIMED_WAITING);
    }

    /** How long its threads have run since the last call, in the mean. */
    double takeSecondsRun() {
        ThreadMXBean counters = ManagementFactory.getThreadMXBean();
        long nanos = 0;
        for (Map.Entry<Thread, AtomicLong> worker : workers.entrySet()) {
            long now = counters.getThreadCpuTime(worker.getKey().threadId());
            nanos += Math.max(0, now - worker.getValue().getAndAccumulate(now, Math::max));
        }
        return (double) nanos / 1e9 / threads;
    }

    /** Builds them in that order, and stops at the first that is not wanted. */
    void build(List<PlannedStretch> stretches, Destination destination) {
        for (int from = 0, to; from < stretches.size(); from = to) {
            PlannedStretch first = stretches.get(from);
            to = from + 1;
            while (to < stretches.size() && stretches.get(to).follows(stretches.get(to - 1))) {
                to++;
            }
            String shard = first.shard();
            if (!destination.wants(first)) {
                return;
            } else if (shard == null) {
                buildGiven(first, destination);
            } else if (!read(shard, stretches.subList(from, to), destination)) {
                return;
            }
        }
    }

    /** Returns whether all of them were wanted. */
    private boolean read(String shard, List<PlannedStretch> series, Destination destination) {
        List<CollectionAt> stored = series.stream()
                .flatMap(stretch -> stretch.shares().stream())
                .map(PlannedStretch.Share::collection)
                .distinct()
                .map(number -> requireNonNull(layoutOf(number).source().stored()))
                .toList();
        NavigableSet<Key> starts = new TreeSet<>();
        series.forEach(stretch -> starts.add(stretch.keys().from()));
        DocumentPieces.Options options = new DocumentPieces.Options(
                new KeyRange(starts.first(), series.getLast().keys().to()),
                new Cutting(context.means().pieceBytes(), starts),
                context.forReading(threads));
        try (DocumentPieces pieces = new DocumentPieces(cluster, shard, stored, options)) {
            Series tasks = new Series(series, pieces, destination);
            Parallel.forEach(threads, Collections.nCopies(threads, tasks), this::work);
            return !tasks.isCutShort();
        } finally {
            workers.clear();
        }
    }

    private void work(Series tasks) {
        workers.put(Thread.currentThread(), new AtomicLong());
        DocumentFeed.Writers writers = new DocumentFeed.Writers();
        for (Task task = tasks.take(); task != null; task = tasks.take()) {
            Task taken = task;
            context.crashes().blaming(task.share().collection.request(), () -> {
                fold(taken.piece(), taken.share().collection, writers);
                taken.share().pieceDone(taken.piece().estimatedBytes());
            });
            context.step();
        }
    }

    private void fold(DocumentPiece piece, CollectionShare collection, DocumentFeed.Writers writers) {
        if (!collection.records().isOpen()) {
            // A piece holds its memory until it has been folded.
            piece.fold((_, _, _) -> {});
        } else if (collection.request().keepsInsertionOrder()) {
            CappedOrder.Feed feed =
                    new CappedOrder.Feed(collection.unordered().newFeed(writers.records(), writers.spares()));
            piece.foldCopies(feed);
            feed.finish();
        } else {
            DocumentFeed feed = new DocumentFeed(context, collection, writers, piece.estimatedBytes());
            piece.fold(feed);
            feed.finish();
        }
    }

    private void buildGiven(PlannedStretch stretch, Destination destination) {
        OpenShare share = new OpenStretch(stretch, destination).nextShare();
        DocumentFeed feed = new DocumentFeed(context, share.collection, new DocumentFeed.Writers(), stretch.bytes());
        share.collection.request().documents().stream()
                .map(RawDocument::of)
                .forEach(document -> feed.accept(document.bytes(), document.offset(), document.length()));
        feed.finish();
        share.pieceDone(stretch.bytes());
    }

    private CollectionLayout layoutOf(int collection) {
        return requireNonNull(collections.get(collection));
    }

    private record Task(DocumentPiece piece, OpenShare share) {}

    /** Hands out the pieces of stretches that follow each other. Each share has at least one. */
    private final class Series {
        private final List<PlannedStretch> stretches;
        private final DocumentPieces pieces;
        private final Destination destination;
        private int begun;
        private @Nullable OpenStretch stretch;
        /** Null between two shares. */
        private @Nullable OpenShare share;

        private boolean isCutShort;

        Series(List<PlannedStretch> stretches, DocumentPieces pieces, Destination destination) {
            this.stretches = stretches;
            this.pieces = pieces;
            this.destination = destination;
        }

        synchronized boolean isCutShort() {
            return isCutShort;
        }

        synchronized @Nullable Task take() {
            if (share == null && (stretch == null || !stretch.hasNextShare())) {
                if (isCutShort || begun == stretches.size()) {
                    return null;
                }
                isCutShort = !destination.wants(stretches.get(begun));
                if (!isCutShort) {
                    stretch = new OpenStretch(stretches.get(begun++), destination);
                }
            } else {
                isCutShort |= !requireNonNull(stretch).delivery.isWanted();
            }
            if (isCutShort) {
                return null;
            }
            OpenShare open = share == null ? requireNonNull(stretch).nextShare() : share;
            share = open;
            DocumentPiece piece = requireNonNull(pieces.take());
            checkState(piece.collection().equals(open.uuid), "a piece is of another collection than its stretch");
            if (piece.isLast()
                    || Objects.equals(
                            piece.range().to(), stretches.get(begun - 1).keys().to())) {
                share = null;
            } else {
                open.undone.incrementAndGet();
            }
            return new Task(piece, open);
        }
    }

    private final class OpenStretch {
        private final PlannedStretch stretch;
        private final Destination.Delivery delivery;
        private final List<StretchResult.Share> ended = new ArrayList<>();
        private int begun;

        OpenStretch(PlannedStretch stretch, Destination destination) {
            this.stretch = stretch;
            this.delivery = destination.begin(stretch);
        }

        boolean hasNextShare() {
            return begun < stretch.shares().size();
        }

        OpenShare nextShare() {
            PlannedStretch.Share next = stretch.shares().get(begun++);
            CollectionLayout layout = layoutOf(next.collection());
            return new OpenShare(
                    this,
                    layout.source().firstKey().collection(),
                    new CollectionShare(context, layout, next.ids(), delivery.of(next.collection()), threads));
        }

        synchronized void shareEnded(StretchResult.Share share) {
            ended.add(share);
            if (ended.size() == stretch.shares().size()) {
                delivery.end(new StretchResult(context.build(), List.copyOf(ended)));
            }
        }
    }

    private static final class OpenShare {
        private final OpenStretch stretch;
        private final UUID uuid;
        private final CollectionShare collection;
        /** The pieces that are being folded, and its last one, which may not have been taken yet. */
        private final AtomicInteger undone = new AtomicInteger(1);

        OpenShare(OpenStretch stretch, UUID uuid, CollectionShare collection) {
            this.stretch = stretch;
            this.uuid = uuid;
            this.collection = collection;
        }

        void pieceDone(long bytes) {
            stretch.delivery.advance(bytes);
            if (undone.decrementAndGet() == 0) {
                stretch.shareEnded(collection.end());
            }
        }
    }
}
