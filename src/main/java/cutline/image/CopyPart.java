package cutline.image;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** A stretch of one collection that one worker copies. */
sealed interface CopyPart {
    Size size();

    void copy(CopyContext copying, Chunker chunker);

    private static BatchSize batchSize(CopyContext copying, Size size) {
        return new BatchSize(copying.pace.batchBytes(), size.documentBytes());
    }

    /** A range of {@code _id}s. Any member can continue it from its last commit. */
    record ById(CollectionToCopy source, Size size, RemainingIdRange range) implements CopyPart {
        @Override
        public void copy(CopyContext copying, Chunker chunker) {
            IdWalk walk = new IdWalk(range);
            Scanner.Sink sink = chunker.sink(source, () -> 0, () -> List.of(walk.left()));
            copying.scanner.scan(source, walk, batchSize(copying, size), sink);
            chunker.end(range);
        }
    }

    /** A range of record ids. The worker that commits the last of {@code unfinished} ends the collection. */
    record ByRecord(CollectionToCopy source, Size size, RecordRange range, AtomicInteger unfinished)
            implements CopyPart {
        @Override
        public void copy(CopyContext copying, Chunker chunker) {
            Scanner.Sink sink = chunker.sinkInStorageOrder(source, size);
            copying.scanner.scan(source, new RecordWalk(range), batchSize(copying, size), sink);
            chunker.endInStorageOrder(() -> {
                if (unfinished.decrementAndGet() == 0) {
                    copying.requireSameRecordIds();
                    copying.commit(List.of(), List.of(RemainingIdRange.allCopied(source.uuid())));
                }
            });
        }
    }

    /**
     * A whole capped collection, numbered in insertion order. A successor starts it again: its images are no older than
     * any committed ones and have higher numbers, so they win.
     */
    record Capped(CollectionToCopy source, Size size) implements CopyPart {
        @Override
        public void copy(CopyContext copying, Chunker chunker) {
            AtomicLong ordinal = new AtomicLong(copying.committed.versions());
            Scanner.Sink sink = chunker.sink(source, ordinal::getAndIncrement, List::of);
            RecordRange.of(copying.scanner, source).map(RecordWalk::new).ifPresent(walk -> {
                copying.scanner.scan(source, walk, batchSize(copying, size), sink);
            });
            copying.requireSameRecordIds();
            chunker.end(RemainingIdRange.allCopied(source.uuid()));
        }
    }
}
