package cutline.image;

import com.google.common.collect.Lists;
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
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.bson.BsonDocument;

/**
 * Finds the records of this member that a predecessor's storage-order runs do not hold. Its record ids mean nothing
 * here, so the runs' keys are compared with the {@code _id} index. Both are sorted on local disk, without documents.
 */
record UncopiedRecords(CopyContext copying, CollectionToCopy source) {
    private static final int RUN_READERS = 3;
    private static final long SORTER_BYTES = Budget.shareOfProcess(24);
    private static final long KEY_BYTES = 50;
    private static final byte[] NO_BODY = {};

    /** Visits record ids in no useful order. */
    void forEach(List<RunRef> runs, RecordRange all, LongConsumer missing) {
        List<Consumer<Sorter>> feeds = new ArrayList<>();
        feeds.add(sorter -> addMemberKeys(all, sorter));
        for (List<RunRef> share : Lists.partition(runs, Math.ceilDiv(runs.size(), RUN_READERS))) {
            feeds.add(sorter -> share.forEach(run -> addCopiedKeys(run, sorter)));
        }
        try (Cursor<Version> keys = Cursor.merge(Parallel.map(feeds.size(), feeds, this::sorted))) {
            Key copied = null;
            while (keys.hasNext()) {
                Version next = keys.next();
                if (next.kind() == Version.Kind.IMAGE) {
                    copied = next.key();
                } else if (!next.key().equals(copied)) {
                    missing.accept(next.ordinal());
                }
                copying.heldLease.progressed();
            }
        }
    }

    private Cursor<Version> sorted(Consumer<Sorter> feed) {
        try (Sorter sorter = new Sorter(SORTER_BYTES)) {
            feed.accept(sorter);
            return copying.heldLease.waiting(sorter::sorted);
        }
    }

    /** A copied key sorts just before the same key from the member. */
    private void addCopiedKeys(RunRef run, Sorter sorter) {
        Runnable add = () -> {
            try (Cursor<Version> versions = copying.reader.scan(List.of(run), KeyRange.of(source.uuid()))) {
                versions.forEachRemaining(version ->
                        sorter.add(new Version(version.key(), ClusterTime.MIN, 0, Version.Kind.IMAGE, NO_BODY)));
            }
        };
        if (run.largestBlock() > CopyRateLimit.MOST_BATCH_BYTES) {
            copying.alone(add);
        } else {
            add.run();
        }
        copying.heldLease.progressed();
    }

    /** A collated index cannot give back the {@code _id}s that it holds, so then the collection itself is scanned. */
    private void addMemberKeys(RecordRange all, Sorter sorter) {
        Walk walk = source.collated() ? new RecordWalk(all) : new IdWalk(RemainingIdRange.whole(source.uuid()));
        BatchSize batchSize = new BatchSize(CopyRateLimit.MOST_BATCH_BYTES, KEY_BYTES);
        copying.scanner.scan(source, new IdsOnly(walk), batchSize, (ids, time) -> {
            for (RawDocument id : ids) {
                Key key = Key.of(source.uuid(), SortKey.ofId(id));
                sorter.add(new Version(key, time, RecordRange.recordIdOf(id.copy()), Version.Kind.INSERT, NO_BODY));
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
    }
}
