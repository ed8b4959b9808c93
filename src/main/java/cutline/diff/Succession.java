package cutline.diff;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import cutline.bson.ShardKey;
import cutline.past.CollectionAt;
import cutline.past.CollectionAt.Sharding;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What became of one document among those that share an id, as shards may each hold one. A null side is an absent one. */
public record Succession<T>(@Nullable T before, @Nullable T after) {
    /** Only documents with the same shard key go together. With no {@code collection} there is nothing to tell them by. */
    public static List<Succession<byte[]>> byShardKey(
            List<byte[]> left, List<byte[]> came, @Nullable CollectionAt collection) {
        return inPlace(left, came, document -> shardKeyOf(document, collection));
    }

    /** Equal for two documents that cannot exist side by side under one id. */
    public static ByteBuffer shardKeyOf(byte[] document, @Nullable CollectionAt collection) {
        Sharding sharding = collection == null ? null : collection.sharding();
        return ByteBuffer.wrap(
                sharding == null ? new byte[0] : ShardKey.of(sharding.key()).ofDocument(document));
    }

    /** Pairs those of equal {@code place}. If that leaves one on each side, it has changed its place. */
    static <T> List<Succession<T>> of(List<T> left, List<T> came, Function<T, Object> place) {
        if (left.size() == 1 && came.size() == 1) {
            return List.of(new Succession<>(left.getFirst(), came.getFirst()));
        }
        return of(left, came, place, (_, _) -> true);
    }

    /** The same, but only if {@code moved} says so. */
    public static <T> List<Succession<T>> of(
            List<T> left, List<T> came, Function<T, Object> place, BiPredicate<T, T> moved) {
        List<Succession<T>> found = inPlace(left, came, place);
        List<T> gone = found.stream()
                .filter(each -> each.after() == null)
                .map(each -> requireNonNull(each.before()))
                .toList();
        List<T> added = found.stream()
                .filter(each -> each.before() == null)
                .map(each -> requireNonNull(each.after()))
                .toList();
        if (gone.size() == 1 && added.size() == 1 && moved.test(gone.getFirst(), added.getFirst())) {
            found.removeIf(each -> each.before() == null || each.after() == null);
            found.add(new Succession<>(gone.getFirst(), added.getFirst()));
        }
        return found;
    }

    private static <T> List<Succession<T>> inPlace(List<T> left, List<T> came, Function<T, Object> place) {
        List<Succession<T>> found = new ArrayList<>();
        List<T> gone = new ArrayList<>();
        List<T> added = new ArrayList<>(came);
        for (T before : left) {
            int same = Iterables.indexOf(added, after -> place.apply(after).equals(place.apply(before)));
            if (same < 0) {
                gone.add(before);
            } else {
                found.add(new Succession<>(before, added.remove(same)));
            }
        }
        gone.forEach(before -> found.add(new Succession<>(before, null)));
        added.forEach(after -> found.add(new Succession<>(null, after)));
        return found;
    }
}
