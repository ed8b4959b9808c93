package cutline.undo;

import com.google.common.collect.AbstractIterator;
import cutline.base.Parallel;
import cutline.run.Cursor;
import cutline.run.KeyRange;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The cursors of some key ranges, one after another. Opening one is most of its cost, so the next opens meanwhile. */
final class PieceReadAhead<T> extends AbstractIterator<T> implements Cursor<T> {
    private final Iterator<KeyRange> pieces;
    private final Function<KeyRange, Cursor<T>> open;
    private final Waiting waiting;
    private final Runnable pieceDone;
    private @Nullable Cursor<T> current;
    private @Nullable CompletableFuture<Cursor<T>> next;

    PieceReadAhead(List<KeyRange> pieces, Function<KeyRange, Cursor<T>> open, Waiting waiting, Runnable pieceDone) {
        this.pieces = pieces.iterator();
        this.open = open;
        this.waiting = waiting;
        this.pieceDone = pieceDone;
        openNext();
    }

    @Override
    protected @Nullable T computeNext() {
        while (current == null || !current.hasNext()) {
            if (current != null) {
                current.close();
                current = null;
                pieceDone.run();
            }
            CompletableFuture<Cursor<T>> opening = next;
            if (opening == null) {
                return endOfData();
            }
            current = waiting.until(() -> Parallel.await(opening));
            openNext();
        }
        return current.next();
    }

    private void openNext() {
        next = null;
        if (pieces.hasNext()) {
            KeyRange piece = pieces.next();
            next = CompletableFuture.supplyAsync(
                    () -> open.apply(piece), Thread.ofPlatform().daemon()::start);
        }
    }

    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // One that failed to open has nothing to close.
    public void close() {
        if (current != null) {
            current.close();
        }
        if (next != null) {
            next.thenAccept(Cursor::close);
        }
    }
}
