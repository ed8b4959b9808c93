package cutline.image;

import cutline.base.ClusterTime;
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
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Gathers one worker's documents, and hands them to the {@link Committer} as a run whenever there are enough. */
final class Chunker implements AutoCloseable {
    private static final int BULKY_REPLY_BYTES = 3 * CopyRateLimit.MOST_BATCH_BYTES;
    /** Storing a larger stripe waits until the scan has ended, as it would keep a snapshot open for too long. */
    private static final long MOST_BYTES_STORED_IN_A_SCAN = 256 << 20;

    private final CopyContext copying;
    private final ReplyBuffer replies = new ReplyBuffer();
    private final RunBuffer runBuffer = new RunBuffer();
    private final List<RemainingIdRange> ended = new ArrayList<>();

    private final Stripe stripe;
    private final List<Runnable> afterStripe = new ArrayList<>();
    /** The collection whose documents go to the stripe, if one's do. */
    private @Nullable Striped striped;

    private long stripeBytes;

    /** Documents that have been read since the stripe began, with those that went to the runBuffer. */
    private long readForStripe;

    /** While there is a stripe, the ids that still go to the run buffer, as its run overlaps few others. */
    private @Nullable KeyRange local;

    private record Striped(IdQuantiles ids, long bytes) {}

    Chunker(CopyContext copying) {
        this.copying = copying;
        this.stripe = Stripe.amongWorkers(copying.shape().sharers());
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

    /** {@code next} runs once everything that was gathered so far has been handed over. */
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

    /** Commits the rest. */
    void finish() {
        flush();
        storeStripe();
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
                if (runBuffer.heapBytes() >= copying.shape().runBytes() || bytes > BULKY_REPLY_BYTES) {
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
        stripeBytes = wanted > stripeRunBytes() ? wanted : 0;
        if (stripeBytes > 0 && local == null) {
            runBuffer.freePagesIfEmpty();
        } else {
            stripe.freePagesIfEmpty();
        }
    }

    /** Smaller runs would not save a slow copy's progress sooner, as a stripe is stored all at once. */
    private int stripeRunBytes() {
        return Math.max(CopyShape.USUAL_RUN_BYTES, copying.shape().runBytes());
    }

    private void storeStripe() {
        if (stripe.bytes() > 0) {
            try (Cursor<Version> sorted = stripe.takeSorted()) {
                while (sorted.hasNext()) {
                    KeyedRunWriter run = new KeyedRunWriter();
                    while (sorted.hasNext() && run.size() < stripeRunBytes()) {
                        Version image = sorted.next();
                        run.add(image, RawDocument.of(image.body()));
                    }
                    copying.heldLease.progressed();
                    run.commit(copying);
                }
            }
        }
        readForStripe = 0;
        afterStripe.forEach(Runnable::run);
        afterStripe.clear();
        sizeStripe();
    }

    private void flush(List<RemainingIdRange> left) {
        if (striped != null && runBuffer.heapBytes() > 0) {
            KeyedRunWriter run = new KeyedRunWriter();
            runBuffer.drain(run::add);
            run.commit(copying);
        }
        List<RemainingIdRange> ranges = new ArrayList<>(ended);
        ranges.addAll(left);
        ended.clear();
        RunWriter writer = new RunWriter();
        runBuffer.drain(writer::add);
        List<RunBytes> runs = writer.isEmpty() ? List.of() : List.of(writer.finish());
        if (!runs.isEmpty() || !ranges.isEmpty()) {
            copying.commit(runs, ranges);
        }
    }
}
