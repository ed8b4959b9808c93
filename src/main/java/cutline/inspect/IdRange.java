package cutline.inspect;

import cutline.base.Parallel;
import cutline.bson.SortKey;
import cutline.fold.Folded;
import cutline.past.ClusterAt;
import cutline.past.CollectionAt;
import cutline.past.GroupAt;
import cutline.run.Cursor;
import cutline.run.Key;
import cutline.run.KeyRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.LongStream;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonMaxKey;
import org.bson.BsonValue;
import org.bson.RawBsonDocument;
import org.jspecify.annotations.Nullable;

/** Ids from {@code min} up to {@code max}, which both the store and the server can read. A null end is open. */
public record IdRange(@Nullable BsonValue min, @Nullable BsonValue max) {
    static final IdRange ALL = new IdRange(null, null);

    private static final int PARTS_AT_ONCE = 4;

    /** The server leaves this id out of any bounded index scan, so it is a range of its own. */
    private static final BsonValue HIGHEST = new BsonMaxKey();

    /** What one shard holds between two of its split points. */
    private record Slice(GroupAt group, KeyRange keys) {
        Optional<BsonValue> firstId() {
            try (Cursor<Folded> documents = group.documents(keys)) {
                return documents.hasNext()
                        ? Optional.of(
                                Lookup.id(new RawBsonDocument(documents.next().bytes())))
                        : Optional.empty();
            }
        }
    }

    /** Each range has at most about {@code pieceBytes} of any one shard. */
    static List<IdRange> cut(ClusterAt cluster, CollectionAt collection, long pieceBytes) {
        return cut(cluster, collection, pieceBytes, Integer.MAX_VALUE);
    }

    /**
     * The same, but joined evenly into {@code most} ranges, besides that of the highest id. Under a collation the server orders ids
     * differently from the store, so such a collection stays whole.
     */
    static List<IdRange> cut(ClusterAt cluster, CollectionAt collection, long pieceBytes, int most) {
        if (collection.options().containsKey("collation")) {
            return List.of(ALL);
        }
        List<Slice> slices = Parallel.flatMap(
                        PARTS_AT_ONCE, collection.parts(), part -> slicesAfterTheFirst(cluster, part, pieceBytes))
                .sorted(Comparator.comparing(slice -> slice.keys().from().id(), Arrays::compareUnsigned))
                .toList();
        long count = Math.min(most, slices.size() + 1L);
        List<Slice> starts = LongStream.range(1, count)
                .mapToObj(range -> slices.get((int) (range * slices.size() / count)))
                .toList();
        Map<byte[], BsonValue> bounds = new ConcurrentSkipListMap<>(Arrays::compareUnsigned);
        Parallel.forEach(
                cluster.hasLargeDocuments(collection.parts()) ? 1 : PARTS_AT_ONCE,
                starts,
                start -> start.firstId().ifPresent(id -> bounds.put(SortKey.of(id), id)));
        if (bounds.isEmpty()) {
            return List.of(ALL);
        }
        bounds.put(SortKey.of(HIGHEST), HIGHEST);
        List<IdRange> ranges = new ArrayList<>();
        BsonValue min = null;
        for (BsonValue max : bounds.values()) {
            ranges.add(new IdRange(min, max));
            min = max;
        }
        ranges.add(new IdRange(min, null));
        return ranges;
    }

    private static List<Slice> slicesAfterTheFirst(ClusterAt cluster, CollectionAt.Part part, long pieceBytes) {
        GroupAt group = cluster.group(part);
        KeyRange whole = KeyRange.of(part.uuid());
        return whole.cutAt(group.splitPoints(whole, pieceBytes)).stream()
                .skip(1)
                .map(keys -> new Slice(group, keys))
                .toList();
    }

    KeyRange keysIn(UUID collection) {
        KeyRange whole = KeyRange.of(collection);
        return new KeyRange(
                min == null ? whole.from() : Key.of(collection, SortKey.of(min)),
                max == null ? whole.to() : Key.of(collection, SortKey.of(max)));
    }

    /** Unlike a filter, {@code min} and {@code max} span the BSON types. */
    BsonDocument limit(BsonDocument find) {
        if (HIGHEST.equals(min)) {
            return find.append("filter", new BsonDocument("_id", min));
        }
        if (min != null) {
            find.append("min", new BsonDocument("_id", min));
        }
        if (max != null) {
            find.append("max", new BsonDocument("_id", max));
        }
        return equals(ALL) ? find : find.append("hint", new BsonDocument("_id", new BsonInt32(1)));
    }

    String describe() {
        return (min == null ? "" : " from _id " + TypedId.show(min))
                + (max == null ? "" : " below _id " + TypedId.show(max));
    }
}
