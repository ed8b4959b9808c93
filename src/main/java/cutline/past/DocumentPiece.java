package cutline.past;

import cutline.fold.Folded;
import cutline.run.KeyRange;
import java.util.UUID;
import java.util.function.Consumer;

/** A share of one collection's documents on one shard, which one thread folds while others fold its neighbours. */
public interface DocumentPiece {
    /** Counts from 0, in the order in which {@link DocumentPieces#take} hands pieces out. */
    int number();

    UUID collection();

    /** A collection's pieces cover its keys once. Reading can start again from where any of them ends. */
    KeyRange range();

    /** Whether it is its collection's last. */
    boolean isLast();

    /** About how many bytes of base and log it decodes. */
    long estimatedBytes();

    /** Gives {@code sink} the documents that the shard owned, in key order. Call it once; until then the piece holds memory. */
    void fold(DocumentSink sink);

    /** In place of {@link #fold}, for a reader that needs their positions. */
    void foldCopies(Consumer<Folded> sink);
}
