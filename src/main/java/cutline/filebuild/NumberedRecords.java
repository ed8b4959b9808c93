package cutline.filebuild;

import cutline.wiredtiger.PartWriter;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Gives one thread's documents their record ids and writes them. Ids come from the collection's counter in blocks, so no
 * thread waits for another. A backup shares out its work by record id and wants few gaps, so a block, whose end may stay
 * unused, is small beside what the thread has written.
 */
final class NumberedRecords {
    private static final long MOST_BLOCK_BYTES = 8 << 20;
    private static final long LEAST_BLOCK_BYTES = 512 << 10;
    private static final int WRITTEN_PER_BLOCK = 16;

    private final TableBuild records;
    private final AtomicLong ids;
    private final PartWriter part;
    private long next;
    private long end;
    private long documents;
    private long bytes;

    NumberedRecords(TableBuild records, AtomicLong ids, PartWriter part) {
        this.records = records;
        this.ids = ids;
        this.part = part;
    }

    /** Returns its record id. */
    long add(byte[] document, int offset, int length) {
        documents++;
        bytes += length;
        if (next == end) {
            takeBlock();
        }
        part.addRecord(next, document, offset, length);
        return next++;
    }

    void flush() {
        if (end > 0) {
            part.end();
            ids.compareAndSet(end, next); // The rest stay unused if another thread has taken later ones.

            next = 0;
            end = 0;
        }
    }

    private void takeBlock() {
        long blockBytes = Math.clamp(bytes / WRITTEN_PER_BLOCK, LEAST_BLOCK_BYTES, MOST_BLOCK_BYTES);
        // One small document says little about the next.
        int count = (int) Math.min(Math.ceilDiv(blockBytes * documents, bytes), WRITTEN_PER_BLOCK * documents);
        long first = ids.getAndAdd(count);
        if (first != end) {
            if (end > 0) {
                part.end();
            }
            part.begin(records.file());
        }
        next = first;
        end = first + count;
    }
}
