package cutline.past;

import cutline.base.Budget;
import cutline.fold.Folded;
import cutline.past.CollectionAt.Part;
import cutline.run.Cursor;
import cutline.run.Key;
import cutline.run.KeyRange;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Some collections' documents on one shard, handed out in pieces to any number of threads. Pieces come in key order, which
 * is by collection UUID first, and each collection has at least one. The same stored runs give the same pieces.
 */
public final class DocumentPieces implements AutoCloseable {
    public static final long PIECE_BYTES = 32 << 20;

    private final Deque<DocumentPiece> pieces = new ArrayDeque<>();

    /** Whether the reader can do without key order, which is dear for an image of random ids. */
    public enum Order {
        BY_KEY,
        ANY
    }

    /**
     * @param from skips the keys before it; {@code KeyRange.ALL.from()} skips none
     * @param budget for the requests that are held and read ahead, and for the buffers of that many threads
     */
    public record Options(Key from, Order order, long pieceBytes, Budget budget) {
        public static Options of(Order order, Budget budget) {
            return new Options(KeyRange.ALL.from(), order, PIECE_BYTES, budget);
        }

        public Options startingAt(Key key) {
            return new Options(key, order, pieceBytes, budget);
        }
    }

    /** Those of {@code collections} that have no part on {@code shard} are left out. */
    public DocumentPieces(ClusterAt cluster, String shard, List<CollectionAt> collections, Options options) {
        List<CollectionAt> sorted = collections.stream()
                .sorted(Comparator.comparing(collection -> Key.first(collection.uuid())))
                .toList();
        for (CollectionAt collection : sorted) {
            Part part = new Part(shard, collection.uuid());
            KeyRange whole = KeyRange.of(part.uuid());
            if (collection.parts().contains(part)
                    && (whole.to() == null || whole.to().compareTo(options.from()) > 0)) {
                KeyRange left = whole.contains(options.from()) ? new KeyRange(options.from(), whole.to()) : whole;
                for (KeyRange range : left.cutAt(cluster.group(shard).splitPoints(left, options.pieceBytes()))) {
                    pieces.add(new Scan(pieces.size(), cluster, collection, part, range));
                }
            }
        }
    }

    /** Null when there are no more. */
    public synchronized @Nullable DocumentPiece take() {
        return pieces.poll();
    }

    @Override
    public synchronized void close() {
        pieces.clear();
    }

    private record Scan(int number, ClusterAt cluster, CollectionAt whole, Part part, KeyRange range)
            implements DocumentPiece {
        @Override
        public UUID collection() {
            return part.uuid();
        }

        @Override
        public boolean isOrdered() {
            return true;
        }

        @Override
        public boolean isLast() {
            return range.to() == null || !range.to().sameCollection(range.from());
        }

        @Override
        public long estimatedBytes() {
            return cluster.group(part.shard()).estimateBytes(range);
        }

        @Override
        public void fold(DocumentSink sink) {
            try (Cursor<Folded> documents = cluster.documents(whole, part, range)) {
                documents.forEachRemaining(document -> sink.accept(document.bytes(), 0, document.bytes().length));
            }
        }
    }
}
