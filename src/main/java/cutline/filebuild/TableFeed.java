package cutline.filebuild;

import cutline.filebuild.sort.SortBuffer;
import cutline.wiredtiger.BatchSink;
import cutline.wiredtiger.PartWriter;
import java.util.Deque;

/** One thread's way into one table. */
sealed interface TableFeed {
    /** The entry is the start of {@code bytes}: its key's fields, any record id that ends the key, and its value. */
    void add(byte[] bytes, int fieldsEnd, int keyEnd, int end);

    /** Its last call. It hands over all that it holds. */
    void flush();

    /** Its entries become a part of the table. */
    final class InOrder implements TableFeed {
        private final BatchSink table;
        private final PartWriter part;
        private boolean begun;

        InOrder(BatchSink table, PartWriter part) {
            this.table = table;
            this.part = part;
        }

        @Override
        public void add(byte[] bytes, int fieldsEnd, int keyEnd, int end) {
            if (!begun) {
                part.begin(table);
                begun = true;
            }
            part.add(bytes, 0, keyEnd, bytes, keyEnd, end - keyEnd);
        }

        @Override
        public void flush() {
            if (begun) {
                part.end();
            }
        }
    }

    /** @param spares the thread's empty buffers */
    record ThroughSort(SortBuffer buffer, SortBuffer shared, Deque<SortBuffer> spares) implements TableFeed {
        @Override
        public void add(byte[] bytes, int fieldsEnd, int keyEnd, int end) {
            buffer.add(bytes, 0, fieldsEnd, keyEnd, end);
        }

        @Override
        public void flush() {
            buffer.handTo(shared);
            spares.add(buffer);
        }
    }
}
