package cutline.past;

import cutline.run.KeyRange;
import java.util.UUID;

/** A share of one collection's documents on one shard, which one thread folds while others fold its neighbours. */
public interface DocumentPiece {
    /** Counts from 0, in the order in which {@link DocumentPieces#take} hands pieces out. */
    int number();

    UUID collection();

    /** A collection's ordered pieces cover its keys once. Reading can start again from where any of them ends. */
    KeyRange range();

    /**
     * Whether it is all the documents of its range, in key order. If not, it is some of them in any order, and the
     * collection's pieces have each document once between them. A collection's pieces are all of one kind.
     */
    boolean isOrdered();

    /** Whether it is its collection's last. */
    boolean isLast();

    /** About how many bytes of base and log it decodes. */
    long estimatedBytes();

    /** Gives {@code sink} the documents that the shard owned. Call it once; until then the piece holds memory. */
    void fold(DocumentSink sink);
}
