package cutline.image;

import cutline.base.ClusterTime;
import cutline.base.Parallel;
import cutline.bson.RawDocument;
import cutline.bson.SortKey;
import cutline.mongo.ReplyBuffer;
import cutline.run.Key;
import cutline.run.RunBytes;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Gathers one worker's documents, and commits them as a run whenever there are enough. The worker reads on while one
 * chunk is being stored. Its chunks are committed in order, and none after one that failed.
 */
final class Chunker {
    private static final int BULKY_REPLY_BYTES = 3 * Pace.MOST_BATCH_BYTES;

    private final Copying copying;
    private final Executor uploads;
    private final ReplyBuffer replies = new ReplyBuffer();
    private final Pile pile = new Pile();
    private final List<IdRange> ended = new ArrayList<>();
    private Future<?> storing = CompletableFuture.completedFuture(true);

    Chunker(Copying copying, Executor uploads) {
        this.copying = copying;
        this.uploads = uploads;
    }

    /** {@code left} gives the progress to save with a run that is cut in the middle of the scan. */
    Scanner.Sink sink(Source source, LongSupplier ordinals, Supplier<List<IdRange>> left) {
        return new Scanner.Sink() {
            @Override
            public void accept(List<RawDocument> documents, ClusterTime time) {
                long bytes = add(source, documents, time, ordinals);
                if (pile.heapBytes() >= copying.pace.runBytes() || bytes > BULKY_REPLY_BYTES) {
                    flush(left.get(), () -> {});
                }
                copying.pace.spend(bytes, copying.hold);
            }

            @Override
            public void acceptPart(List<RawDocument> documents, ClusterTime time) {
                copying.pace.spend(add(source, documents, time, ordinals), copying.hold);
            }

            @Override
            public void admit(int replyBytes, Runnable take) {
                if (replyBytes > BULKY_REPLY_BYTES) {
                    copying.alone(take);
                } else {
                    take.run();
                }
            }

            @Override
            public ReplyBuffer replies() {
                return replies;
            }
        };
    }

    /** Notes that the range will be copied once the documents held now are committed. */
    void end(IdRange range) {
        ended.add(range.asCopied());
    }

    void flush() {
        flushThen(() -> {});
    }

    /** {@code next} runs on another thread, once everything that was gathered so far is committed. */
    void flushThen(Runnable next) {
        flush(List.of(), next);
    }

    void awaitCommitted() {
        Parallel.await(storing);
    }

    private long add(Source source, List<RawDocument> documents, ClusterTime time, LongSupplier ordinals) {
        StuckTransactions stuck = copying.scanner.snapshots().stuck();
        long bytes = 0;
        for (RawDocument document : documents) {
            Key key = Key.of(source.uuid(), SortKey.ofId(document));
            if (!stuck.hasWorkedOut(key)) {
                pile.add(key, time, ordinals.getAsLong(), document);
            }
            bytes += document.length();
        }
        return bytes;
    }

    private void flush(List<IdRange> left, Runnable next) {
        List<IdRange> ranges = new ArrayList<>(ended);
        ranges.addAll(left);
        ended.clear();
        List<RunBytes> runs = pile.takeRun();
        awaitCommitted();
        FutureTask<Boolean> task = new FutureTask<>(() -> {
            if (!runs.isEmpty() || !ranges.isEmpty()) {
                copying.commit(runs, ranges);
            }
            next.run();
            return true;
        });
        storing = task;
        uploads.execute(task);
        // Reading ahead would gain nothing under a limit, and a takeover would lose it.
        if (copying.pace.isLimited() || copying.isAlone()) {
            awaitCommitted();
        }
    }
}
