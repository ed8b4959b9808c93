package cutline.restore.staging;

import cutline.bson.Fields;
import cutline.fold.CatalogEntry;
import cutline.past.CollectionAt;
import cutline.past.CollectionAt.Sharding;
import cutline.past.Name;
import cutline.restore.schema.Indexes;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonString;
import org.bson.BsonValue;

/** How to give a staging collection the shard key of {@code source}. */
record StagingKey(CollectionAt source) {
    private static final String BUCKET_TIME = "control.min.";
    private static final String BUCKET_META = "meta";
    private static final String STAND_IN_FIELD = "cutlineStandIn";
    private static final BsonString HASHED = new BsonString("hashed");
    private static final BsonDocument SIMPLE = Fields.of("locale", "simple");

    /** The server refuses zone ranges over a time series' time. */
    boolean takesZones() {
        return !source.isTimeSeries() || key().keySet().stream().noneMatch(field -> field.startsWith(BUCKET_TIME));
    }

    /**
     * The index to shard on. Left to itself the server would add one that the source may not have had. A hashed key can
     * do without its index during the fill, so it gets a stand-in, under a name that a late drop cannot mistake.
     */
    Optional<BsonDocument> index(String standInName) {
        if (isHashed()) {
            return Optional.of(Fields.of("key", key(), "name", standInName, "collation", SIMPLE));
        }
        // The stand-in's extra field keeps it apart from the real index, which is built beside it after the fill.
        return supportingIndex()
                .or(() -> source.variants().stream()
                        .flatMap(variant -> Indexes.stagingSpecsOf(variant).stream())
                        .filter(this::supportsKey)
                        .findAny()
                        .map(_ -> Fields.of(
                                "key",
                                key().clone().append(STAND_IN_FIELD, new BsonInt32(1)),
                                "name",
                                standInName,
                                "collation",
                                SIMPLE)));
    }

    /** Whether it was sharded as unique, and has since lost the index that {@code shardCollection} demands for that. */
    boolean hasOutlivedUniqueIndex() {
        boolean enforced = key().equals(Fields.of("_id", 1))
                || supportingIndex()
                        .filter(spec -> Fields.flag(spec, "unique", false)
                                && spec.getDocument("key").size() == key().size())
                        .isPresent();
        return sharding().unique() && !enforced;
    }

    /** The name of an index that tells each document's shard. A hashed key has none during the fill. */
    Optional<String> coveringIndex() {
        if (source.isTimeSeries() || isHashed()) {
            return Optional.empty();
        }
        return source.indexes().stream()
                .filter(spec ->
                        CatalogEntry.indexName(spec).equals(CatalogEntry.ID_INDEX) && !spec.containsKey("clustered"))
                .filter(this::supportsKey)
                .findAny()
                .or(this::supportingIndex)
                .map(CatalogEntry::indexName);
    }

    private boolean isHashed() {
        return key().values().stream().anyMatch(BsonValue::isString);
    }

    /** One that is being made unique would refuse the duplicates that it still held, and every shard starts with the same. */
    private Optional<BsonDocument> supportingIndex() {
        return Indexes.stagingSpecsOf(source).stream()
                .filter(spec ->
                        supportsKey(spec) && !source.isUneven(spec) && !Fields.flag(spec, "prepareUnique", false))
                .min(Comparator.comparingInt(
                                (BsonDocument spec) -> spec.getDocument("key").size())
                        .thenComparing(spec -> !spec.containsKey("unique")));
    }

    BsonDocument shardCollection(Name staging) {
        BsonDocument command = Fields.of(
                "shardCollection",
                staging.visible(),
                "key",
                visibleKey(),
                "unique",
                sharding().unique() && !hasOutlivedUniqueIndex());
        return source.options().containsKey("collation") ? command.append("collation", SIMPLE) : command;
    }

    private boolean supportsKey(BsonDocument spec) {
        List<Map.Entry<String, BsonValue>> fields =
                List.copyOf(spec.getDocument("key").entrySet());
        List<String> wanted = List.copyOf(key().keySet());
        return fields.size() >= wanted.size()
                && fields.stream()
                        .limit(wanted.size())
                        .map(Map.Entry::getKey)
                        .toList()
                        .equals(wanted)
                && fields.stream().limit(wanted.size()).map(Map.Entry::getValue).allMatch(StagingKey::isAscending)
                // A geo, text or wildcard field leaves documents out of the index.
                && fields.stream().allMatch(StagingKey::indexesEveryDocument)
                && !Fields.flag(spec, "sparse", false)
                && !Fields.flag(spec, "hidden", false)
                && !spec.containsKey("partialFilterExpression")
                && spec.getDocument("collation", SIMPLE).equals(SIMPLE);
    }

    private static boolean isAscending(BsonValue direction) {
        return direction.isNumber() && direction.asNumber().doubleValue() == 1;
    }

    private static boolean indexesEveryDocument(Map.Entry<String, BsonValue> field) {
        return !field.getKey().endsWith("$**")
                && (field.getValue().isNumber() || field.getValue().equals(HASHED));
    }

    /** A time series is sharded by the fields of its measurements, not those of its buckets. */
    private BsonDocument visibleKey() {
        if (!source.isTimeSeries()) {
            return key();
        }
        BsonDocument series = source.options().getDocument("timeseries");
        BsonDocument visible = new BsonDocument();
        key().forEach((field, kind) -> visible.put(
                field.startsWith(BUCKET_TIME)
                        ? field.substring(BUCKET_TIME.length())
                        : Fields.text(series, "metaField") + field.substring(BUCKET_META.length()),
                kind));
        return visible;
    }

    private BsonDocument key() {
        return sharding().key();
    }

    private Sharding sharding() {
        return Objects.requireNonNull(source.sharding());
    }
}
