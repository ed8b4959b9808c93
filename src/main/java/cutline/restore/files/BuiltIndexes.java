package cutline.restore.files;

import cutline.filebuild.BuiltCollection;
import cutline.fold.CatalogEntry;
import cutline.fold.Definitions;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.bson.BsonDocument;
import org.bson.BsonInt32;

/**
 * Compares the indexes that were built, which were requested from the backup, with those that the target has made.
 *
 * @param distrusted what {@link SampledKeys} found
 */
public record BuiltIndexes(BuiltCollection built, Map<String, String> distrusted) {
    private static final BsonInt32 USUAL_VERSION = new BsonInt32(2);

    /** Once staging has lost the indexes that were distrusted. */
    BuiltIndexes(BuiltCollection built) {
        this(built, Map.of());
    }

    /** Whether the files hold the index that {@code listIndexes} shows as {@code listed}. A clustered one is the records. */
    public boolean covers(BsonDocument listed) {
        return listed.containsKey("clustered")
                || built.indexes().stream()
                        .anyMatch(index -> index.name().equals(CatalogEntry.indexName(listed))
                                && !distrusted.containsKey(index.name())
                                && version(index.spec()) == version(listed)
                                && Definitions.sameIndex(index.spec(), listed));
    }

    /** Why each index that was requested cannot be used, by name. */
    public Map<String, String> reasons() {
        Map<String, String> reasons = new TreeMap<>(distrusted);
        built.givenUp().forEach(index -> reasons.put(index.name(), index.reason()));
        return reasons;
    }

    /** The keys of a clustered collection's records go by the name of the usual index on {@code _id}. */
    public Optional<String> whyNoRecords() {
        return Optional.ofNullable(reasons().get(CatalogEntry.ID_INDEX));
    }

    private static int version(BsonDocument spec) {
        return spec.getNumber("v", USUAL_VERSION).intValue();
    }
}
