package cutline.inspect;

import cutline.base.ClusterTime;
import cutline.base.Parallel;
import cutline.fold.Folded;
import cutline.past.ClusterAt;
import cutline.past.CollectionAt;
import cutline.past.CollectionAt.Part;
import cutline.run.Cursor;
import java.util.function.Consumer;

/** Folds every document as a restore would, and keeps none. Sound objects that do not add up fail here. */
public final class TrialFold {
    private static final int COLLECTIONS_AT_ONCE = 4;

    public record Result(ClusterTime time, long documents) {}

    private TrialFold() {}

    public static Result run(ClusterAt cluster, Consumer<String> onCollection) {
        long documents = Parallel.map(COLLECTIONS_AT_ONCE, cluster.collections(), collection -> {
                    onCollection.accept(collection.namespace());
                    return count(cluster, collection);
                })
                .stream()
                .mapToLong(Long::longValue)
                .sum();
        return new Result(cluster.time(), documents);
    }

    private static long count(ClusterAt cluster, CollectionAt collection) {
        long documents = 0;
        for (Part part : collection.parts()) {
            try (Cursor<Folded> cursor = cluster.documents(collection, part)) {
                for (; cursor.hasNext(); documents++) {
                    cursor.next();
                }
            }
        }
        return documents;
    }
}
