package cutline.fold;

import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.bson.Fields;
import cutline.bson.RawDocument;
import cutline.run.Key;
import cutline.run.Version;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.bson.BsonBoolean;
import org.bson.BsonDocument;
import org.bson.BsonValue;

/** Applies a logged command, the body of a DDL version, to a {@link CatalogEntry}. */
public final class CatalogEdit {
    /** Says where a collection's documents came from, and changes nothing in its entry. No server logs it. */
    public static final String FILL = "filledFromFiles";
    /** The logged command that makes a time series viewless, or the reverse. It is stored within a rename. */
    public static final String CHANGE_OF_FORM = "upgradeDowngradeViewlessTimeseries";

    /** {@link #FILL}, less some erased documents. It has its own name, so that no release reads it as the whole source. */
    private static final String FILL_WITHOUT = "filledWithout";

    private static final byte[] EXCLUSION = RawDocument.of(
                    Fields.of(CatalogEntry.EXCLUDED, "upgrade Cutline to read this time"))
            .copy();

    private CatalogEdit() {}

    public static boolean isFill(String command) {
        return command.equals(FILL) || command.equals(FILL_WITHOUT);
    }

    /** Says that a change to the collection, which took effect at {@code time}, is not in the log. */
    public static Version exclusion(UUID collection, ClusterTime time, long ordinal) {
        return new Version(Key.ofCatalogEntry(collection), time, ordinal, Version.Kind.DDL, EXCLUSION);
    }

    public static boolean isExclusion(Version version) {
        return version.kind() == Version.Kind.DDL && Arrays.equals(version.body(), EXCLUSION);
    }

    public static boolean isRename(Version version) {
        return version.kind() == Version.Kind.DDL
                && RawDocument.of(version.body()).first().name().equals("renameCollection");
    }

    public static byte[] apply(byte[] entry, byte[] command) {
        return apply(CatalogEntry.fromBytes(entry), RawDocument.of(command).decode())
                .toBytes();
    }

    /** Asked when the command is logged, so that one which is not understood never waits for the day of a restore. */
    public static boolean understands(BsonDocument command) {
        return switch (command.getFirstKey()) {
            case "renameCollection", "createIndexes", "commitIndexBuild", "dropIndexes" -> true;
            case "collMod" -> CatalogCollMod.understands(command);
            default -> false;
        };
    }

    private static CatalogEntry apply(CatalogEntry entry, BsonDocument command) {
        return switch (command.getFirstKey()) {
            case "renameCollection" -> rename(entry, command);
            case "createIndexes" -> add(entry, List.of(loggedSpec(command)));
            case "commitIndexBuild" -> add(entry, command.getArray("indexes"));
            case "dropIndexes" ->
                withIndexes(
                        entry,
                        without(entry.indexes(), command.getString("index").getValue()));
            case "collMod" -> CatalogCollMod.apply(entry, command);
            case FILL, FILL_WITHOUT -> entry;
            case CatalogEntry.EXCLUDED -> entry.markedExcluded();
            default -> throw new Failure("cannot apply " + command.toJson() + " to " + entry.namespace());
        };
    }

    private static CatalogEntry rename(CatalogEntry entry, BsonDocument command) {
        String to = command.getString("to").getValue();
        BsonDocument options = entry.options().clone();
        if (!command.getBoolean("stayTemp", BsonBoolean.FALSE).getValue()) {
            options.remove("temp");
        }
        if (command.containsKey(CHANGE_OF_FORM)) {
            // A viewless time series has none, and the server derives that of the other form.
            options.remove("validator");
        }
        int dot = to.indexOf('.');
        return new CatalogEntry(to.substring(0, dot), to.substring(dot + 1), entry.uuid(), options, entry.indexes());
    }

    /** Older servers spread the spec over the command itself. */
    private static BsonDocument loggedSpec(BsonDocument command) {
        command.remove("createIndexes");
        return command.getDocument("spec", command);
    }

    private static CatalogEntry add(CatalogEntry entry, List<? extends BsonValue> specs) {
        List<BsonDocument> indexes = entry.indexes();
        for (BsonValue spec : specs) {
            indexes = without(indexes, CatalogEntry.indexName(spec.asDocument()));
            indexes.add(spec.asDocument());
        }
        return withIndexes(entry, indexes);
    }

    private static List<BsonDocument> without(List<BsonDocument> indexes, String name) {
        List<BsonDocument> rest = new ArrayList<>(indexes);
        rest.removeIf(spec -> CatalogEntry.indexName(spec).equals(name));
        return rest;
    }

    private static CatalogEntry withIndexes(CatalogEntry entry, List<BsonDocument> indexes) {
        return new CatalogEntry(entry.db(), entry.name(), entry.uuid(), entry.options(), indexes);
    }
}
