package cutline.filebuild;

import cutline.wiredtiger.BatchSink;
import cutline.wiredtiger.PartWriter;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Gives one thread's documents their record ids and writes them. It takes its stretch's ids in blocks, so no thread waits for
 * another. A backup shares out its work by record id and wants few gaps, so a block, whose end may stay unused, is small beside
 * what the thread will write.
 */
final class NumberedRecords {
    private static final long MOST_BLOCK_BYTES = 8 << 20;
    private static final long LEAST_BLOCK_BYTES = 16 << 10;
    private static final int EXPECTED_BLOCKS = 4;
    /** One small document says little about the next. */
    private static final int MOST_GROWTH = 16;

    private final BatchSink records;
    private final RecordIds ids;
    private final AtomicLong taken;
    private final PartWriter part;
    private final long blockBytes;
    private long next;
    private long left;
    /** What {@link #taken} came to with this thread's block. */
    private long takenWithBlock;

    private long documents;
    private long bytes;

    /** @param taken how many of {@code ids} all threads have taken */
    NumberedRecords(BatchSink records, RecordIds ids, AtomicLong taken, PartWriter part, long expectedBytes) {
        this.records = records;
        this.ids = ids;
        this.taken = taken;
        this.part = part;
        this.blockBytes = Math.clamp(expectedBytes / EXPECTED_BLOCKS, LEAST_BLOCK_BYTES, MOST_BLOCK_BYTES);
    }

    /** Returns its record id. */
    long add(byte[] document, int offset, int length) {
        documents++;
        bytes += length;
        if (left == 0) {
            takeBlock();
        }
        part.addRecord(next, document, offset, length);
        left--;
        return next++;
    }

    /** Its last call. */
    void flush() {
        if (next > 0) {
            // The rest stay unused if another thread has taken later ones.
            taken.compareAndSet(takenWithBlock, takenWithBlock - left);
            part.end();
        }
    }

    private void takeBlock() {
        long wanted = Math.min(Math.ceilDiv(blockBytes * documents, bytes), MOST_GROWTH * documents);
        long place = taken.getAndUpdate(before -> before + Math.min(wanted, ids.inARowFrom(before)));
        left = Math.min(wanted, ids.inARowFrom(place));
        takenWithBlock = place + left;
        if (ids.at(place) != next) {
            if (next > 0) {
                part.end();
            }
            part.begin(records);
            next = ids.at(place);
        }
    }
}
