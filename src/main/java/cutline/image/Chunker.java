package cutline.image;

import cutline.base.ClusterTime;
import cutline.base.Parallel;
import cutline.bson.RawDocument;
import cutline.bson.SortKey;
import cutline.mongo.ReplyBuffer;
import cutline.run.Cursor;
import cutline.run.Key;
import cutline.run.KeyRange;
import cutline.run.RunBytes;
import cutline.run.RunWriter;
import cutline.run.Version;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Gathers one worker's documents, and commits them as a run whenever there are enough. The worker reads on while one
 * chunk is being stored. Its chunks are committed in order, and none after one that failed.
 */
final class Chunker implements AutoCloseable {
    private static final int BULKY_REPLY_BYTES = 3 * CopyRateLimit.MOST_BATCH_BYTES;
    /** Storing a larger stripe waits until the scan has ended, as it would keep a snapshot open for too long. */
    private static final long MOST_BYTES_STORED_IN_A_SCAN = 256 << 20;

    private final CopyContext copying;
    private final Executor uploads;
    private final ReplyBuffer replies = new ReplyBuffer();
    private final RunBuffer runBuffer = new RunBuffer();
    private final List<RemainingIdRange> ended = new ArrayList<>();
    private Future<?> storing = CompletableFuture.completedFuture(true);

    private final Stripe stripe = new Stripe();
    private final List<Runnable> afterStripe = new ArrayList<>();
    /** The collection whose documents go to the stripe, if one's do. */
    private @Nullable Striped striped;

    private long stripeBytes;

    /** Documents that have been read since the stripe began, with those that went to the runBuffer. */
    private long readForStripe;

    /** While there is a stripe, the ids that still go to the run buffer, as its run overlaps few others. */
    private @Nullable KeyRange local;

    private record Striped(IdQuantiles ids, long bytes) {}

    Chunker(CopyContext copying, Executor uploads) {
        this.copying = copying;
        this.uploads = uploads;
    }

    /** {@code left} gives the progress to save with a run that is cut in the middle of the scan. */
    Scanner.Sink sink(CollectionToCopy source, LongSupplier ordinals, Supplier<List<RemainingIdRange>> left) {
        stripeFor(null);
        return newSink(source, ordinals, left);
    }

    /** For documents whose ids may be in any order. Any of them may be committed before any other. */
    Scanner.Sink sinkInStorageOrder(CollectionToCopy source, Size size, IdQuantiles ids) {
        stripeFor(new Striped(ids, size.bytes()));
        return newSink(source, () -> 0, List::of);
    }

    /** Notes that the range will be copied once the documents held now are committed. */
    void end(RemainingIdRange range) {
        ended.add(range.asCopied());
    }

    /** {@code next} runs on another thread, once everything that was gathered so far is committed. */
    void endInStorageOrder(Runnable next) {
        afterStripe.add(next);
        flush();
        if (stripe.bytes() == 0 || readForStripe >= stripeBytes) {
            storeStripe();
        }
    }

    /** Commits all but an unfinished stripe. */
    void flush() {
        flush(List.of());
    }

    /** Returns once everything is committed. */
    void finish() {
        flush();
        storeStripe();
        Parallel.await(storing);
    }

    @Override
    public void close() {
        stripe.close();
    }

    private Scanner.Sink newSink(
            CollectionToCopy source, LongSupplier ordinals, Supplier<List<RemainingIdRange>> left) {
        return new Scanner.Sink() {
            @Override
            public void accept(List<RawDocument> documents, ClusterTime time) {
                long bytes = add(source, documents, time, ordinals);
                if (runBuffer.heapBytes() >= copying.pace.runBytes() || bytes > BULKY_REPLY_BYTES) {
                    flush(left.get());
                    sizeStripe();
                }
                if (stripe.bytes() > 0
                        && readForStripe >= stripeBytes
                        && stripe.bytes() <= MOST_BYTES_STORED_IN_A_SCAN) {
                    storeStripe();
                }
                copying.pace.spend(bytes, copying.heldLease);
            }

            @Override
            public void acceptPart(List<RawDocument> documents, ClusterTime time) {
                copying.pace.spend(add(source, documents, time, ordinals), copying.heldLease);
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

    /** Huge documents are left out of stripes, as merging files of them would take too much memory. */
    private long add(CollectionToCopy source, List<RawDocument> documents, ClusterTime time, LongSupplier ordinals) {
        StuckTransactions stuck = copying.scanner.snapshots().stuck();
        List<Key> keys = documents.stream()
                .map(document -> Key.of(source.uuid(), SortKey.ofId(document)))
                .toList();
        follow(keys);
        long bytes = 0;
        for (int i = 0; i < keys.size(); i++) {
            Key key = keys.get(i);
            RawDocument document = documents.get(i);
            bytes += document.length();
            if (stuck.hasWorkedOut(key)) {
                continue;
            }
            if (stripeBytes > 0
                    && document.length() <= CopyRateLimit.MOST_BATCH_BYTES
                    && (local == null || !local.contains(key))) {
                stripe.add(key, time, document);
            } else {
                runBuffer.add(key, time, ordinals.getAsLong(), document);
            }
        }
        readForStripe += bytes;
        return bytes;
    }

    /** Ids that ascend are still shuffled a little in storage, by parallel writers. Only their strays need a stripe. */
    private void follow(List<Key> keys) {
        if (striped == null
                || stripeBytes == 0
                || keys.isEmpty()
                || (local != null && IdQuantiles.holdsMost(local, keys))) {
            return;
        }
        KeyRange next = striped.ids().around(keys);
        if (next != null || local != null) {
            flush();
            local = next;
            sizeStripe();
        }
    }

    private void stripeFor(@Nullable Striped collection) {
        if (!Objects.equals(striped, collection)) {
            striped = collection;
            local = null;
            storeStripe();
        }
    }

    /** A stripe that would be about one run is not worth its memory. */
    private void sizeStripe() {
        long wanted = striped == null ? 0 : stripe.wantedBytes(striped.bytes(), copying.storedThisTurn());
        stripeBytes = wanted > CopyRateLimit.MOST_RUN_BYTES ? wanted : 0;
        if (stripeBytes > 0 && local == null) {
            runBuffer.freePagesIfEmpty();
        } else {
            stripe.freePagesIfEmpty();
        }
    }

    private void storeStripe() {
        if (stripe.bytes() > 0) {
            try (Cursor<Version> sorted = stripe.takeSorted()) {
                while (sorted.hasNext()) {
                    KeyedRunWriter run = new KeyedRunWriter();
                    while (sorted.hasNext() && run.size() < CopyRateLimit.MOST_RUN_BYTES) {
                        Version image = sorted.next();
                        run.add(image, RawDocument.of(image.body()));
                    }
                    copying.heldLease.progressed();
                    store(run.finish(copying));
                }
            }
        }
        readForStripe = 0;
        afterStripe.forEach(this::store);
        afterStripe.clear();
        sizeStripe();
    }

    private void flush(List<RemainingIdRange> left) {
        if (striped != null && runBuffer.heapBytes() > 0) {
            KeyedRunWriter run = new KeyedRunWriter();
            runBuffer.drain(run::add);
            store(run.finish(copying));
        }
        List<RemainingIdRange> ranges = new ArrayList<>(ended);
        ranges.addAll(left);
        ended.clear();
        RunWriter writer = new RunWriter();
        runBuffer.drain(writer::add);
        List<RunBytes> runs = writer.isEmpty() ? List.of() : List.of(writer.finish());
        if (!runs.isEmpty() || !ranges.isEmpty()) {
            store(() -> copying.commit(runs, ranges));
        }
    }

    private void store(Runnable step) {
        Parallel.await(storing);
        FutureTask<Boolean> task = new FutureTask<>(step, true);
        storing = task;
        uploads.execute(task);
        // Reading ahead would gain nothing under a limit, and a takeover would lose it.
        if (copying.pace.isLimited() || copying.isAlone()) {
            Parallel.await(storing);
        }
    }
}
