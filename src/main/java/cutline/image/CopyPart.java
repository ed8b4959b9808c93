package cutline.image;

import java.util.List;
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

    /** A range of record ids. {@code next} runs once it is handed over, so what that commits comes after it. */
    record ByRecord(CollectionToCopy source, Size size, IdQuantiles ids, RecordRange range, Runnable next)
            implements CopyPart {
        @Override
        public void copy(CopyContext copying, Chunker chunker) {
            Scanner.Sink sink = chunker.sinkInStorageOrder(source, size, ids);
            copying.scanner.scan(source, new RecordWalk(range), batchSize(copying, size), sink);
            chunker.endInStorageOrder(next);
        }
    }

    /**
     * A whole capped collection, numbered in insertion order. A successor goes on after the {@link CopiedPrefix}. Its images are no older than
     * any committed ones and have higher numbers, so they win.
     */
    record Capped(CollectionToCopy source, Size size) implements CopyPart {
        @Override
        public void copy(CopyContext copying, Chunker chunker) {
            AtomicLong ordinal = new AtomicLong(copying.committed.versions());
            Scanner.Sink sink = chunker.sink(source, ordinal::getAndIncrement, List::of);
            RecordRange.of(copying.scanner, source)
                    .flatMap(new CopiedPrefix(copying, source)::restOf)
                    .map(RecordWalk::new)
                    .ifPresent(walk -> {
                        copying.scanner.scan(source, walk, batchSize(copying, size), sink);
                    });
            copying.requireSameRecordIds();
            chunker.end(RemainingIdRange.allCopied(source.uuid()));
        }
    }
}
