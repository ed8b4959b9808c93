package cutline.run;

import cutline.bson.RawDocument;

/** One of the sorted streams that {@link MergedVersions} merges. */
sealed interface MergeInput extends AutoCloseable permits RunInput, MergeInput.OfCursor, MergeInput.OfLent {
    /** Its current version. Until it is first advanced, this only sorts at or before all that it has. */
    VersionView view();

    /** False at its end. */
    boolean advance(BlockBuffers buffers);

    @Override
    void close();

    /** A merge looks at the next version while the last is in use, so each body is copied into one of its buffers. */
    final class OfLent implements MergeInput {
        private final LentVersions versions;
        private final VersionView view = new VersionView();
        private byte[] buffer = VersionView.NOTHING;

        OfLent(LentVersions versions) {
            this.versions = versions;
        }

        @Override
        public VersionView view() {
            return view;
        }

        @Override
        public boolean advance(BlockBuffers buffers) {
            view.body = VersionView.NOTHING;
            Version head = versions.nextHead();
            if (head == null) {
                return false;
            }
            RawDocument body = versions.body();
            view.show(head);
            view.bodyLength = body.length();
            // A body that fills its array counts as that array's owner.
            if (view.bodyLength < Block.TARGET_BYTES) {
                buffer = buffers.exchange(buffer, view.bodyLength + 1);
                view.body = buffer;
            } else {
                view.body = new byte[view.bodyLength];
            }
            System.arraycopy(body.bytes(), body.offset(), view.body, 0, view.bodyLength);
            return true;
        }

        @Override
        public void close() {
            versions.close();
        }
    }

    record OfCursor(Cursor<Version> cursor, VersionView view) implements MergeInput {
        OfCursor(Cursor<Version> cursor) {
            this(cursor, new VersionView());
        }

        @Override
        public boolean advance(BlockBuffers buffers) {
            view.body = VersionView.NOTHING;
            if (!cursor.hasNext()) {
                return false;
            }
            view.show(cursor.next());
            return true;
        }

        @Override
        public void close() {
            cursor.close();
        }
    }
}
