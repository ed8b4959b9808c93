package cutline.image;

import cutline.base.ClusterTime;
import cutline.bson.SortKey;
import cutline.run.Key;
import cutline.run.RunBytes;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** Gathers one worker's documents, and commits them as a run whenever there are enough. */
final class Chunker {

    private static final int BULKY_REPLY_BYTES = 3 * Pace.MOST_BATCH_BYTES;

    private final Copying copying;
    private final Pile pile;
    private final List<IdRange> ended = new ArrayList<>();

    Chunker(Copying copying) {
        this.copying = copying;
        this.pile = new Pile(copying.sparePages);
    }

    /** {@code left} gives the progress to save with a run that is cut in the middle of the scan. */
    Scanner.Sink sink(Source source, LongSupplier ordinals, Supplier<List<IdRange>> left) {
        return new Scanner.Sink() {
            @Override
            public void accept(List<byte[]> documents, ClusterTime time) {
                long bytes = add(source, documents, time, ordinals);
                if (pile.heapBytes() >= copying.pace.runBytes() || bytes > BULKY_REPLY_BYTES) {
                    flush(left.get());
                }
                copying.pace.spend(bytes, copying.hold);
            }

            @Override
            public void admit(int replyBytes, Runnable take) {
                if (replyBytes > BULKY_REPLY_BYTES) {
                    copying.alone(take);
                } else {
                    take.run();
                }
            }
        };
    }

    /** Notes that the range will be copied once the documents held now are committed. */
    void end(IdRange range) {
        ended.add(range.asCopied());
    }

    void flush() {
        flush(List.of());
    }

    private long add(Source source, List<byte[]> documents, ClusterTime time, LongSupplier ordinals) {
        long bytes = 0;
        for (byte[] document : documents) {
            pile.add(Key.of(source.uuid(), SortKey.ofId(document)), time, ordinals.getAsLong(), document);
            bytes += document.length;
        }
        return bytes;
    }

    private void flush(List<IdRange> left) {
        List<IdRange> ranges = new ArrayList<>(ended);
        ranges.addAll(left);
        ended.clear();
        List<RunBytes> runs = pile.takeRun();
        if (!runs.isEmpty() || !ranges.isEmpty()) {
            copying.commit(runs, ranges);
        }
    }
}
