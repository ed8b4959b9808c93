package cutline.inspect;

import cutline.base.ClusterTime;
import cutline.fold.Folded;
import cutline.past.ClusterAt;
import cutline.run.Cursor;
import java.util.function.Consumer;

/** Folds every document as a restore would, and keeps none. Sound objects that do not add up fail here. */
public final class TrialFold {
    public record Result(ClusterTime time, long documents) {}

    private TrialFold() {}

    public static Result run(ClusterAt cluster, Consumer<String> onCollection) {
        long documents = Piece.sum(cluster, cluster.collections(), _ -> true, piece -> {
            onCollection.accept(piece.collection().namespace());
            return count(piece);
        });
        return new Result(cluster.time(), documents);
    }

    private static long count(Piece piece) {
        long documents = 0;
        try (Cursor<Folded> cursor = piece.documents()) {
            for (; cursor.hasNext(); documents++) {
                cursor.next();
            }
        }
        return documents;
    }
}
