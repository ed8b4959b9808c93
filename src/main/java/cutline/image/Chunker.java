package cutline.image;

import cutline.base.ClusterTime;
import cutline.bson.SortKey;
import cutline.run.Key;
import cutline.run.RunBytes;
import cutline.run.RunWriter;
import cutline.run.Version;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** Gathers one worker's documents, and commits them as a run whenever there are enough. */
final class Chunker {
    /** The objects and array headers around one document's bytes. */
    private static final int OVERHEAD_BYTES = 140;

    private static final int BULKY_REPLY_BYTES = 3 * Pace.MOST_BATCH_BYTES;

    private final Copying copying;
    private final List<Version> held = new ArrayList<>();
    private final List<IdRange> ended = new ArrayList<>();
    private long heldBytes;

    Chunker(Copying copying) {
        this.copying = copying;
    }

    /** {@code left} gives the progress to save with a run that is cut in the middle of the scan. */
    Scanner.Sink sink(Source source, LongSupplier ordinals, Supplier<List<IdRange>> left) {
        return new Scanner.Sink() {
            @Override
            public void accept(List<byte[]> documents, ClusterTime time) {
                long bytes = add(source, documents, time, ordinals);
                if (heldBytes >= copying.pace.runBytes() || bytes > BULKY_REPLY_BYTES) {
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
            Key key = Key.of(source.uuid(), SortKey.ofId(document));
            held.add(new Version(key, time, ordinals.getAsLong(), Version.Kind.IMAGE, document));
            bytes += document.length;
            heldBytes += OVERHEAD_BYTES + key.bytes().length + document.length;
        }
        return bytes;
    }

    private void flush(List<IdRange> left) {
        List<IdRange> ranges = new ArrayList<>(ended);
        ranges.addAll(left);
        if (held.isEmpty() && ranges.isEmpty()) {
            return;
        }
        held.sort(Comparator.naturalOrder());
        List<RunBytes> runs = held.isEmpty() ? List.of() : List.of(RunWriter.write(held));
        held.clear();
        ended.clear();
        heldBytes = 0;
        copying.commit(runs, ranges);
    }
}
