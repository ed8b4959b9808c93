package cutline.inspect;

import com.google.common.collect.Iterables;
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
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentSkipListMap;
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

    /** Under a collation the server orders ids differently from the store, so such a collection stays whole. */
    static List<IdRange> cut(ClusterAt cluster, CollectionAt collection, long pieceBytes) {
        if (collection.options().containsKey("collation")) {
            return List.of(ALL);
        }
        Map<byte[], BsonValue> bounds = new ConcurrentSkipListMap<>(Arrays::compareUnsigned);
        Parallel.forEach(
                cluster.hasLargeDocuments(collection.parts()) ? 1 : PARTS_AT_ONCE, collection.parts(), part -> {
                    GroupAt group = cluster.group(part);
                    KeyRange whole = KeyRange.of(part.uuid());
                    for (KeyRange piece : Iterables.skip(whole.cutAt(group.splitPoints(whole, pieceBytes)), 1)) {
                        try (Cursor<Folded> from = group.documents(piece)) {
                            if (from.hasNext()) {
                                BsonValue id = Lookup.id(
                                        new RawBsonDocument(from.next().bytes()));
                                bounds.put(SortKey.of(id), id);
                            }
                        }
                    }
                });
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
