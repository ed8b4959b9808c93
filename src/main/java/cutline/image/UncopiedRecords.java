package cutline.image;

import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import cutline.base.Budget;
import cutline.base.ClusterTime;
import cutline.base.Parallel;
import cutline.bson.RawDocument;
import cutline.bson.SortKey;
import cutline.run.Cursor;
import cutline.run.Key;
import cutline.run.KeyRange;
import cutline.run.RunRef;
import cutline.run.Sorter;
import cutline.run.Version;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.ObjLongConsumer;
import org.bson.BsonDocument;

/**
 * Finds the records of this member that the committed storage-order runs do not hold. A predecessor's record ids mean
 * nothing here, so the runs' keys are compared with the {@code _id} index. A record counts as copied only if its very key is met.
 */
record UncopiedRecords(CopyContext copying, CollectionToCopy source) {
    static final long SORTER_BYTES = Budget.shareOfProcess(24);
    static final long NOT_COPIED = -1;

    private static final long KEY_BYTES = 50;
    private static final byte[] NO_BODY = {};

    /** Both sides come in key order, so nothing is sorted. Several threads call {@code missing}. */
    void inRanges(List<RemainingIdRange> ranges, LongConsumer missing) {
        announce();
        List<RunRef> runs = copying.committed.keysOf(source.uuid());
        Parallel.forEach(copying.shape().workers(), ranges, range -> {
            IdWalk walk = new IdWalk(range);
            withCopied(
                    runs,
                    keysOf(range),
                    copied -> scan(walk, (key, recordId) -> {
                        if (walk.hasSkippedToLast() || !skipTo(copied, key)) {
                            missing.accept(recordId);
                        }
                    }));
        });
    }

    /** A collated index cannot give back the {@code _id}s that it holds, so the collection is scanned, and its keys sorted. */
    void inStorage(RecordRange all, LongConsumer missing) {
        ordinalsInStorage(all, (recordId, ordinal) -> {
            if (ordinal == NOT_COPIED) {
                missing.accept(recordId);
            }
        });
    }

    /** Gives each record's id, and the ordinal of its last image or {@link #NOT_COPIED}. */
    void ordinalsInStorage(RecordRange all, BiConsumer<Long, Long> visitor) {
        announce();
        try (Sorter sorter = new Sorter(SORTER_BYTES)) {
            scan(
                    new RecordWalk(all),
                    (key, recordId) ->
                            sorter.add(new Version(key, ClusterTime.MIN, recordId, Version.Kind.IMAGE, NO_BODY)));
            try (Cursor<Version> own = copying.heldLease.waiting(sorter::sorted)) {
                withCopied(
                        copying.committed.keysOf(source.uuid()),
                        KeyRange.of(source.uuid()),
                        copied -> own.forEachRemaining(record -> {
                            long ordinal = NOT_COPIED;
                            while (skipTo(copied, record.key())) {
                                ordinal = copied.next().ordinal();
                            }
                            visitor.accept(record.ordinal(), ordinal);
                            copying.heldLease.progressed();
                        }));
            }
        }
    }

    private void announce() {
        copying.heldLease.note("finding what is left of " + source.db() + "." + source.name());
    }

    private void withCopied(List<RunRef> runs, KeyRange range, Consumer<PeekingIterator<Version>> compare) {
        Runnable work = () -> {
            try (Cursor<Version> copied = copying.reader.scan(runs, range)) {
                // Runs that overlap a great deal go through local files first.
                copying.heldLease.waiting(copied::hasNext);
                compare.accept(Iterators.peekingIterator(copied));
            }
        };
        if (runs.stream().anyMatch(run -> run.largestBlock() > CopyRateLimit.MOST_BATCH_BYTES)) {
            copying.alone(work);
        } else {
            work.run();
        }
    }

    /** True if {@code key} is next. */
    private static boolean skipTo(PeekingIterator<Version> copied, Key key) {
        while (copied.hasNext() && copied.peek().key().compareTo(key) < 0) {
            copied.next();
        }
        return copied.hasNext() && copied.peek().key().equals(key);
    }

    private KeyRange keysOf(RemainingIdRange range) {
        KeyRange all = KeyRange.of(source.uuid());
        return new KeyRange(
                range.from() == null ? all.from() : Key.of(source.uuid(), SortKey.ofId(range.from())),
                range.to() == null ? all.to() : Key.of(source.uuid(), SortKey.ofId(range.to())));
    }

    private void scan(Walk walk, ObjLongConsumer<Key> visitor) {
        copying.scanner.scan(
                source, new IdsOnly(walk), new BatchSize(CopyRateLimit.MOST_BATCH_BYTES, KEY_BYTES), (ids, _) -> {
                    for (RawDocument id : ids) {
                        visitor.accept(
                                Key.of(source.uuid(), SortKey.ofId(id)),
                                id.require(RecordRange.RECORD_ID).longValue());
                    }
                    copying.heldLease.progressed();
                });
    }

    private record IdsOnly(Walk walk) implements Walk {
        @Override
        public BsonDocument query() {
            return RecordRange.idsOnly(walk.query());
        }

        @Override
        public List<RawDocument> advance(List<RawDocument> batch, BsonDocument reply, boolean cursorHasMore) {
            return walk.advance(batch, reply, cursorHasMore);
        }

        @Override
        public boolean isDone() {
            return walk.isDone();
        }

        @Override
        public boolean readsValues() {
            return false;
        }
    }
}
