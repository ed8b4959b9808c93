package cutline.past;

import com.google.common.collect.ImmutableSetMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.SetMultimap;
import cutline.base.ClusterTime;
import cutline.bson.SortKey;
import cutline.fold.CatalogEntry;
import cutline.oplog.Namespaces;
import cutline.run.Key;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.bson.BsonBoolean;
import org.bson.BsonDocument;
import org.bson.BsonValue;
import org.jspecify.annotations.Nullable;

/**
 * One collection as its users saw it at one time, across all shards.
 *
 * @param name for a time series that has a view, the name of its buckets collection
 * @param options as {@code listCollections} shows them for {@code name}
 * @param indexes those that every part had finished, {@code _id_} included; a clustered index is an option instead
 * @param unevenIndexes those that the parts did not agree on, which {@code indexes} lacks or has in their weakest form
 * @param sharding null unless it has a shard key
 * @param parts the groups that own its documents; exactly one if it has no shard key, not always the primary shard
 */
public record CollectionAt(
        String db,
        String name,
        BsonDocument options,
        List<BsonDocument> indexes,
        List<UnevenIndex> unevenIndexes,
        @Nullable Sharding sharding,
        List<Part> parts) {

    /**
     * What one shard holds of a collection. Keys in that group start with {@code uuid}.
     *
     * @param heldSince set if a DDL command that began then, and does not count as done yet, has dropped some of the collection
     */
    public record Part(String shard, UUID uuid, @Nullable ClusterTime heldSince) {
        public Part(String shard, UUID uuid) {
            this(shard, uuid, null);
        }

        /** In order, and once for equal ids. */
        public List<Key> keys(List<BsonValue> ids) {
            return ids.stream()
                    .map(id -> Key.of(uuid, SortKey.of(id)))
                    .distinct()
                    .sorted()
                    .toList();
        }
    }

    /** @param config its document in {@code config.collections} */
    public record Sharding(BsonDocument config, ChunkTable chunks, List<Zone> zones) {
        /** For a time series, in terms of its buckets. */
        public BsonDocument key() {
            return config.getDocument("key");
        }

        public boolean unique() {
            return config.getBoolean("unique", BsonBoolean.FALSE).getValue();
        }
    }

    public record Chunk(BsonDocument min, BsonDocument max, String shard) {}

    public record Zone(BsonDocument min, BsonDocument max, String name) {}

    public String namespace() {
        return db + "." + name;
    }

    /** Every part has the same one. */
    public UUID uuid() {
        return parts.getFirst().uuid();
    }

    /** Every part has the same one. */
    public @Nullable ClusterTime heldSince() {
        return parts.getFirst().heldSince();
    }

    public Optional<Part> partOn(String shard) {
        return parts.stream().filter(part -> part.shard().equals(shard)).findAny();
    }

    /** The same, with the {@link #indexes} that {@code some} of its parts had in common. */
    public CollectionAt heldBy(List<Part> some) {
        if (unevenIndexes.isEmpty() || some.isEmpty()) {
            return this;
        }
        Set<String> shards = some.stream().map(Part::shard).collect(Collectors.toSet());
        List<BsonDocument> held = Stream.concat(
                        indexes.stream().filter(spec -> !isUneven(spec)),
                        unevenIndexes.stream().flatMap(index -> index.heldBy(shards).stream()))
                .toList();
        return withIndexes(held);
    }

    public CollectionAt withIndexes(List<BsonDocument> others) {
        return new CollectionAt(db, name, options, others, unevenIndexes, sharding, parts);
    }

    /** The same with {@code more} indexes, which every part then has. */
    public CollectionAt withIndexesEverywhere(List<BsonDocument> more) {
        List<String> names = Lists.transform(more, CatalogEntry::indexName);
        return new CollectionAt(
                db,
                name,
                options,
                Stream.concat(indexes.stream(), more.stream()).toList(),
                unevenIndexes.stream()
                        .filter(index -> !names.contains(index.name()))
                        .toList(),
                sharding,
                parts);
    }

    /** The same under another name in its database, as a time series has after a change of form. */
    public CollectionAt named(String other) {
        return new CollectionAt(db, other, options, indexes, unevenIndexes, sharding, parts);
    }

    /** It as each part had it, or just itself if they all had the same indexes. */
    public List<CollectionAt> variants() {
        return unevenIndexes.isEmpty()
                ? List.of(this)
                : parts.stream().map(part -> heldBy(List.of(part))).toList();
    }

    /** Every index that any part had. A name comes twice if it stood for different ones. */
    public List<BsonDocument> indexesAnywhere() {
        return unevenIndexes.isEmpty()
                ? indexes
                : variants().stream()
                        .flatMap(variant -> variant.indexes().stream())
                        .distinct()
                        .toList();
    }

    public boolean isUneven(BsonDocument indexSpec) {
        return unevenIndexes.stream().anyMatch(index -> index.name().equals(CatalogEntry.indexName(indexSpec)));
    }

    /** For each shard, the others that own any of its keys in {@code later}, which has the same shard key or also none. */
    public SetMultimap<String, String> movesTo(CollectionAt later) {
        if (sharding != null && later.sharding != null) {
            return sharding.chunks().movesTo(later.sharding.chunks());
        }
        String from = parts.getFirst().shard();
        String to = later.parts.getFirst().shard();
        return from.equals(to) ? ImmutableSetMultimap.of() : ImmutableSetMultimap.of(from, to);
    }

    public boolean isTimeSeries() {
        return name.startsWith(Namespaces.BUCKETS_PREFIX) || options.containsKey("timeseries");
    }

    /** The name that applications use, which for a time series is that of its view. */
    public String visibleName() {
        return new Name(db, name).visible().collection();
    }

    public boolean keepsInsertionOrder() {
        return InsertionOrder.isKeptBy(options);
    }

    public boolean isCapped() {
        return CatalogEntry.isCapped(options);
    }

    /** Only {@link ClusterAt#excluded} gives such a one. */
    boolean isExcluded() {
        return options.containsKey(CatalogEntry.EXCLUDED);
    }
}
