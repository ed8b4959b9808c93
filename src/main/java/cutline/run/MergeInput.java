package cutline.run;

/** One of the sorted streams that {@link MergedVersions} merges. */
sealed interface MergeInput extends AutoCloseable permits RunInput, MergeInput.OfCursor {
    /** Its current version. Until it is first advanced, this only sorts at or before all that it has. */
    VersionView view();

    /** False at its end. */
    boolean advance(BlockBuffers buffers);

    @Override
    void close();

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
