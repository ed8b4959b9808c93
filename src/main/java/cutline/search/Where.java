package cutline.search;

import com.google.common.collect.Comparators;
import com.google.common.primitives.Bytes;
import cutline.archive.Withdrawal;
import cutline.base.Refused;
import cutline.bson.Field;
import cutline.bson.RawDocument;
import cutline.bson.ShardKey;
import cutline.bson.SortKey;
import cutline.filter.FieldBounds;
import cutline.mongo.FilterJudge;
import cutline.past.CollectionAt;
import cutline.past.CollectionAt.Part;
import cutline.past.CollectionAt.Sharding;
import cutline.run.Key;
import cutline.run.KeyRange;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.bson.BsonDocument;
import org.bson.BsonValue;
import org.jspecify.annotations.Nullable;

/**
 * A filter, the means to judge it, and where its matches can be.
 *
 * @param judges gives the filter's judge for a collection's options
 */
public record Where(BsonDocument filter, Function<BsonDocument, FilterJudge> judges) {
    public static final Where EVERYTHING =
            new Where(new BsonDocument(), options -> FilterJudge.unchecked(new BsonDocument(), options, null));

    private static final int MOST_SHARD_KEYS = 10_000;

    /** Sorts after every sort key. */
    private static final byte[] LAST = {(byte) 0xFF};

    /** Refuses a time series, as the store has its buckets and not its measurements. */
    static void requireDocuments(CollectionAt collection) {
        if (collection.isTimeSeries()) {
            throw new Refused(Withdrawal.visible(collection.namespace()) + " is a time series, which is stored as"
                    + " buckets; bring it back beside the live one with 'cutline restore --only ... --as ...' and"
                    + " query that");
        }
    }

    FilterJudge judgeFor(CollectionAt collection) {
        requireDocuments(collection);
        return judges.apply(collection.options());
    }

    /** In order. Present if the filter lists the ids that it can match. */
    Optional<List<Key>> keys(CollectionAt collection) {
        return Optional.ofNullable(bounds(collection, "_id").values())
                .map(ids -> ids.stream()
                        .map(id -> Key.of(collection.uuid(), SortKey.of(id)))
                        .distinct()
                        .sorted()
                        .toList());
    }

    KeyRange range(CollectionAt collection) {
        FieldBounds id = bounds(collection, "_id");
        Key from = Key.of(collection.uuid(), sortKey(id.low(), new byte[0]));
        Key to = Key.of(collection.uuid(), sortKey(id.high(), LAST)).next();
        return new KeyRange(from, Comparators.max(from.next(), to));
    }

    /** Those that the shard key does not rule out. */
    List<Part> parts(CollectionAt collection) {
        Sharding sharding = collection.sharding();
        if (sharding == null) {
            return collection.parts();
        }
        List<byte[]> prefixes = List.of(new byte[0]);
        FieldBounds rest = new FieldBounds(null, null, null);
        for (Map.Entry<String, BsonValue> field : sharding.key().entrySet()) {
            FieldBounds bounds = bounds(collection, field.getKey());
            List<Field> values = bounds.values();
            if (values == null || (long) values.size() * prefixes.size() > MOST_SHARD_KEYS) {
                rest = field.getValue().isString() ? rest : bounds;
                break;
            }
            prefixes = prefixes.stream()
                    .flatMap(prefix ->
                            values.stream().map(value -> Bytes.concat(prefix, placed(value, field.getValue()))))
                    .toList();
        }
        Set<String> shards = new HashSet<>();
        for (byte[] prefix : prefixes) {
            shards.addAll(sharding.chunks()
                    .shardsBetween(
                            Bytes.concat(prefix, sortKey(rest.low(), new byte[0])),
                            Bytes.concat(prefix, sortKey(rest.high(), LAST), LAST)));
        }
        return collection.parts().stream()
                .filter(part -> shards.contains(part.shard()))
                .toList();
    }

    /** As one field of a shard key, which {@code kind} says is hashed or ranged. */
    private static byte[] placed(Field value, BsonValue kind) {
        return ShardKey.ofValue(value, kind.isString());
    }

    private FieldBounds bounds(CollectionAt collection, String path) {
        return FieldBounds.of(RawDocument.of(filter), path, FilterJudge.hasCollation(collection.options()));
    }

    private static byte[] sortKey(@Nullable Field bound, byte[] otherwise) {
        return bound == null ? otherwise : SortKey.of(bound);
    }
}
