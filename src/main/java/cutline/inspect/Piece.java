package cutline.inspect;

import static java.util.Objects.requireNonNull;

import cutline.base.Budget;
import cutline.base.Parallel;
import cutline.fold.Folded;
import cutline.past.ClusterAt;
import cutline.past.CollectionAt;
import cutline.past.CollectionAt.Part;
import cutline.past.InsertionOrder;
import cutline.run.Cursor;
import cutline.run.KeyRange;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/** A share of one collection's documents that can be folded beside the others. A capped collection stays whole. */
record Piece(ClusterAt cluster, CollectionAt collection, Part part, KeyRange range) {
    /** Each has a stream, with its share of the memory. */
    private static final int AT_ONCE = Math.clamp(Budget.ofProcess().processors(), 2, 12);

    /** Each piece opens every layer of the log anew, so there are no more than it takes to keep the threads busy. */
    private static final int MOST_IN_A_PART = 2 * AT_ONCE;

    private static final long LEAST_BYTES = 32 << 20;

    private static final int LARGE_AT_ONCE = 3;

    /** Gives every piece of those {@code parts} of {@code collections} to {@code work}, side by side, and adds up what that returns. */
    static long sum(
            ClusterAt cluster, List<CollectionAt> collections, Predicate<Part> parts, ToLongFunction<Piece> work) {
        Map<Boolean, List<CollectionAt>> large = collections.stream()
                .collect(Collectors.partitioningBy(collection -> cluster.hasLargeDocuments(
                        collection.parts().stream().filter(parts).toList())));
        // All are cut first, while the view is new.
        List<Piece> usual = cut(cluster, requireNonNull(large.get(false)), parts);
        List<Piece> heavy = cut(cluster, requireNonNull(large.get(true)), parts);
        return sum(AT_ONCE, usual, work) + sum(LARGE_AT_ONCE, heavy, work);
    }

    private static List<Piece> cut(ClusterAt cluster, List<CollectionAt> collections, Predicate<Part> parts) {
        return Parallel.flatMap(AT_ONCE, collections, collection -> cut(cluster, collection, parts))
                .toList();
    }

    private static long sum(int threads, List<Piece> pieces, ToLongFunction<Piece> work) {
        return Parallel.map(threads, pieces, work::applyAsLong).stream()
                .mapToLong(Long::longValue)
                .sum();
    }

    Cursor<Folded> documents() {
        return cluster.documents(collection, part, range);
    }

    Cursor<Folded> inLoadOrder() {
        return collection.keepsInsertionOrder() ? InsertionOrder.of(documents()) : documents();
    }

    private static List<Piece> cut(ClusterAt cluster, CollectionAt collection, Predicate<Part> parts) {
        return collection.parts().stream()
                .filter(parts)
                .flatMap(part -> ranges(cluster, collection, part).stream()
                        .map(range -> new Piece(cluster, collection, part, range)))
                .toList();
    }

    private static List<KeyRange> ranges(ClusterAt cluster, CollectionAt collection, Part part) {
        KeyRange whole = KeyRange.of(part.uuid());
        if (collection.keepsInsertionOrder()) {
            return List.of(whole);
        }
        long bytes = Math.max(LEAST_BYTES, cluster.estimateBytes(part) / MOST_IN_A_PART);
        return whole.cutAt(cluster.group(part).splitPoints(whole, bytes));
    }
}
