package cutline.filebuild;

import cutline.filebuild.sort.SortBuffer;
import cutline.wiredtiger.PartWriter;

/** One thread's way into one table. */
sealed interface TableFeed {
    /** The entry is the start of {@code bytes}: its key's fields, any record id that ends the key, and its value. */
    void add(byte[] bytes, int fieldsEnd, int keyEnd, int end);

    /** The next entry need not follow the last. */
    void endPiece();

    /** Hands over all that it holds. */
    void flush();

    /** Each piece becomes a part of the table. */
    final class InOrder implements TableFeed {
        private final TableBuild table;
        private final PartWriter part;
        private boolean begun;

        InOrder(TableBuild table, PartWriter part) {
            this.table = table;
            this.part = part;
        }

        @Override
        public void add(byte[] bytes, int fieldsEnd, int keyEnd, int end) {
            if (!begun) {
                part.begin(table.file());
                begun = true;
            }
            part.add(bytes, 0, keyEnd, bytes, keyEnd, end - keyEnd);
        }

        @Override
        public void endPiece() {
            if (begun) {
                part.end();
                begun = false;
            }
        }

        @Override
        public void flush() {
            endPiece();
        }
    }

    record ThroughSort(SortBuffer buffer) implements TableFeed {
        @Override
        public void add(byte[] bytes, int fieldsEnd, int keyEnd, int end) {
            buffer.add(bytes, 0, fieldsEnd, keyEnd, end);
        }

        @Override
        public void endPiece() {}

        @Override
        public void flush() {
            buffer.spill();
        }
    }
}
