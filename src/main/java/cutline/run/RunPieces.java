package cutline.run;

import org.jspecify.annotations.Nullable;

/** Hands out pieces in key order, to any number of threads. Closing it fails the pieces that are still being read. */
public interface RunPieces extends AutoCloseable {
    /** Null when there are no more. */
    @Nullable
    RunPiece take();

    @Override
    void close();
}
