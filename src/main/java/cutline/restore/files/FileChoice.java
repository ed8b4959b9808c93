package cutline.restore.files;

import cutline.bson.Fields;
import cutline.filebuild.CollectionRequest;
import cutline.filebuild.CollectionRequest.OwnedRanges;
import cutline.filebuild.CollectionRequest.Range;
import cutline.fold.CatalogEntry;
import cutline.fold.Definitions;
import cutline.index.Writable;
import cutline.mongo.ValidatorSyntax;
import cutline.past.ClusterAt;
import cutline.past.CollectionAt;
import cutline.past.CollectionAt.Part;
import cutline.past.PendingEvictions;
import cutline.restore.plan.ErasedLeftOut;
import cutline.restore.plan.Planned;
import cutline.restore.schema.Indexes;
import cutline.restore.schema.TtlRules;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.bson.BsonDocument;

/**
 * What of one collection can be written as files, going by its definition. The target's server and the documents
 * themselves can still rule out more.
 */
public record FileChoice(Planned collection) {
    static final String TOO_MANY_ERASED = "too many documents have been erased since";
    private static final String COLLATION = "collation";

    /** A smaller one loads in a few round trips, sooner than its pending evictions are found and its table is sorted. */
    private static final long LEAST_CAPPED_BYTES = 4 << 20;

    /** Empty if its documents are written. */
    public Optional<String> whyLoaded(ClusterAt past) {
        return Writable.whyNotCollection(options())
                .or(() -> source().indexes().stream()
                        .filter(spec -> CatalogEntry.indexName(spec).equals(CatalogEntry.ID_INDEX))
                        .filter(spec -> !spec.containsKey("clustered"))
                        .flatMap(spec -> Writable.whyNotIndex(spec).stream())
                        .map(why -> "of its index on _id: " + why)
                        .findAny())
                .or(() -> source().isCapped() && isSmall(past)
                        ? Optional.of("it is small and it is capped")
                        : Optional.empty())
                .or(() -> past.erasedFrom(source()).ids().size()
                                <= (long) ErasedLeftOut.MOST_IN_FILES
                                        * source().parts().size()
                        ? Optional.empty()
                        : Optional.of(TOO_MANY_ERASED));
    }

    /** The indexes that are left to the server, by name, each with the reason. */
    public Map<String, String> serverBuilt() {
        Map<String, String> reasons = new LinkedHashMap<>();
        for (BsonDocument spec : Indexes.stagingSpecsOf(source())) {
            whyNotWritten(spec).ifPresent(why -> reasons.put(CatalogEntry.indexName(spec), why));
        }
        return reasons;
    }

    /** What {@code shard} must build, given that it takes {@code parts}. */
    public CollectionRequest request(ClusterAt past, String shard, List<Part> parts) {
        // Not the backup's own entry: staging gets the server's usual one, whatever that says.
        Stream<BsonDocument> id = isClustered() ? Stream.empty() : Stream.of(idIndex());
        Stream<BsonDocument> secondary = Indexes.stagingSpecsOf(source().heldBy(parts)).stream()
                .filter(spec -> whyNotWritten(spec).isEmpty());
        return new CollectionRequest(
                nameInBuild(),
                new CollectionRequest.Source(
                        source().db(),
                        source().name(),
                        parts.stream().map(Part::shard).toList(),
                        leftOut(past, parts)),
                List.of(),
                options(),
                Stream.concat(id, secondary).toList(),
                collection.isSharded() ? ownedBy(shard) : null,
                Writable.compressorOf(options()).orElse(null));
    }

    boolean isClustered() {
        return options().containsKey("clusteredIndex") || source().isTimeSeries();
    }

    BsonDocument idIndex() {
        BsonDocument spec = Fields.of("v", 2, "key", Fields.of("_id", 1), "name", CatalogEntry.ID_INDEX);
        return options().containsKey(COLLATION) ? spec.append(COLLATION, Definitions.collation(options())) : spec;
    }

    String nameInBuild() {
        return collection.name().toString();
    }

    private boolean isSmall(ClusterAt past) {
        return source().parts().stream().mapToLong(past::estimateBytes).sum() < LEAST_CAPPED_BYTES;
    }

    private List<BsonDocument> leftOut(ClusterAt past, List<Part> parts) {
        return Stream.concat(
                        ErasedLeftOut.idsIn(past, source(), parts).stream(),
                        parts.stream().flatMap(part -> PendingEvictions.idsOf(past, source(), part).stream()))
                .toList();
    }

    /** An index that is being made unique may hold duplicates, and would refuse them among the witnesses. */
    private static Optional<String> whyNotWritten(BsonDocument spec) {
        return Fields.flag(spec, "prepareUnique", false)
                ? Optional.of("it is being made unique")
                : Writable.whyNotIndex(spec);
    }

    private OwnedRanges ownedBy(String shard) {
        return new OwnedRanges(
                Objects.requireNonNull(source().sharding()).key(),
                collection.ranges().stream()
                        .filter(range -> range.shard().equals(shard))
                        .map(range -> new Range(range.min(), range.max()))
                        .toList());
    }

    /** A validator has no bearing on files, and all collections' requests go into one row. */
    private BsonDocument options() {
        BsonDocument options = source().options().clone();
        options.remove(TtlRules.SECONDS);
        options.remove(ValidatorSyntax.OPTION);
        return options;
    }

    private CollectionAt source() {
        return collection.source();
    }
}
