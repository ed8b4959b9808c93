package cutline.fold;

import cutline.bson.Fields;
import cutline.bson.RawDocument;
import cutline.run.Key;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.UUID;
import org.bson.BsonArray;
import org.bson.BsonBinary;
import org.bson.BsonBoolean;
import org.bson.BsonDocument;
import org.bson.BsonString;
import org.bson.BsonValue;

/**
 * One collection on one group: a document of {@link Key#CATALOG}. Options are kept in order of name, and indexes too
 * after {@code _id_}, so that an entry that was read equals one that was folded.
 *
 * @param options as {@code listCollections} shows them and {@code create} accepts them
 * @param indexes the finished ones, as {@code listIndexes} shows them; a clustered index is an option instead
 */
public record CatalogEntry(String db, String name, UUID uuid, BsonDocument options, List<BsonDocument> indexes) {
    public static final String ID_INDEX = "_id_";

    /**
     * The option that marks a collection as excluded, and the logged command that sets it. An older release carries the option
     * along and can create no collection with it, and refuses the command.
     */
    public static final String EXCLUDED = "excludedFromCutline";

    /** The option that marks one whose documents were damaged before its kept backup had a base of its own. */
    private static final String LOST = "lostFromCutline";

    private static final Comparator<String> ID_FIRST =
            Comparator.comparing((String name) -> !name.equals(ID_INDEX)).thenComparing(Comparator.naturalOrder());

    public CatalogEntry {
        BsonDocument sorted = new BsonDocument();
        sorted.putAll(new TreeMap<>(options));
        options = LargeValidators.compactIn(sorted);
        indexes = indexes.stream()
                .sorted(Comparator.comparing(CatalogEntry::indexName, ID_FIRST))
                .toList();
    }

    /** False for the views that {@code $listCatalog} also returns. They are documents of {@code system.views}. */
    public static boolean isCollection(BsonDocument listed) {
        return listed.containsKey("md");
    }

    /** Reads one result of {@code $listCatalog} for which {@link #isCollection} holds. */
    public static CatalogEntry fromListCatalog(BsonDocument raw) {
        BsonDocument listed = RawDocument.of(raw).decode();
        BsonDocument metadata = listed.getDocument("md");
        BsonDocument options = metadata.getDocument("options");
        UUID uuid = options.getBinary("uuid").asUuid();
        options.remove("uuid");
        List<BsonDocument> indexes = metadata.getArray("indexes", new BsonArray()).stream()
                .map(BsonValue::asDocument)
                .filter(index -> index.getBoolean("ready", BsonBoolean.FALSE).getValue())
                .map(index -> index.getDocument("spec"))
                .toList();
        return new CatalogEntry(
                listed.getString("db").getValue(), listed.getString("name").getValue(), uuid, options, indexes);
    }

    public static CatalogEntry fromBytes(byte[] bytes) {
        BsonDocument stored = RawDocument.of(bytes).decode();
        BsonDocument options = stored.getDocument("options");
        List<BsonDocument> indexes = new ArrayList<>();
        stored.getArray("indexes").forEach(spec -> indexes.add(spec.asDocument()));
        if (lacksIdIndex(options, indexes) && Fields.flag(options, "autoIndexId", true)) {
            // A logged create names its _id index unless that is of version 1.
            indexes.add(Fields.of("v", 1, "key", Fields.of("_id", 1), "name", ID_INDEX));
        }
        return new CatalogEntry(
                stored.getString("db").getValue(),
                stored.getString("name").getValue(),
                stored.getBinary("_id").asUuid(),
                options,
                indexes);
    }

    public static boolean lacksIdIndex(BsonDocument options, List<BsonDocument> indexes) {
        return !options.containsKey("clusteredIndex")
                && indexes.stream().map(CatalogEntry::indexName).noneMatch(ID_INDEX::equals);
    }

    public static String indexName(BsonDocument spec) {
        return spec.getString("name").getValue();
    }

    public byte[] toBytes() {
        return RawDocument.of(new BsonDocument("_id", new BsonBinary(uuid))
                        .append("db", new BsonString(db))
                        .append("name", new BsonString(name))
                        .append("options", options)
                        .append("indexes", new BsonArray(indexes)))
                .copy();
    }

    public Key key() {
        return Key.ofCatalogEntry(uuid);
    }

    public String namespace() {
        return db + "." + name;
    }

    public boolean isCapped() {
        return isCapped(options);
    }

    public static boolean isCapped(BsonDocument options) {
        return options.getBoolean("capped", BsonBoolean.FALSE).getValue();
    }

    /** Its documents are buckets, whether or not its name says so. */
    public boolean isTimeSeries() {
        return options.containsKey("timeseries");
    }

    /** The server is filling it, and will rename or drop it. */
    public boolean isTemporary() {
        return options.getBoolean("temp", BsonBoolean.FALSE).getValue();
    }

    /** Whether documents or changes have been left out since the last copy from the database. It then counts as empty. */
    public boolean isExcluded() {
        return options.containsKey(EXCLUDED);
    }

    public boolean isLost() {
        return options.containsKey(LOST);
    }

    public CatalogEntry markedLost() {
        return new CatalogEntry(db, name, uuid, options.clone().append(LOST, BsonBoolean.TRUE), indexes);
    }

    public CatalogEntry markedExcluded() {
        return new CatalogEntry(db, name, uuid, options.clone().append(EXCLUDED, BsonBoolean.TRUE), indexes);
    }
}
