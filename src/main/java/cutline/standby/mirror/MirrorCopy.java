package cutline.standby.mirror;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import cutline.base.Lossless;
import cutline.base.Refused;
import cutline.base.Units;
import cutline.bson.Fields;
import cutline.bson.Ids;
import cutline.bson.RawDocument;
import cutline.fold.CatalogEntry;
import cutline.fold.Definitions;
import cutline.mongo.Creatable;
import cutline.mongo.Endpoint;
import cutline.mongo.Release;
import cutline.mongo.Server;
import cutline.mongo.ValidatorSyntax;
import cutline.oplog.Namespaces;
import cutline.past.Name;
import cutline.restore.fence.FencedEdit;
import cutline.restore.plan.DesiredState;
import cutline.restore.schema.InsertOptions;
import cutline.restore.schema.TtlRules;
import cutline.restore.schema.Views;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.BsonInt64;
import org.bson.BsonValue;

/**
 * One collection on the standby's shard. A copy has its source's UUID and a hidden name, and lacks whatever would
 * remove a document that the source has: expiry and caps. A promotion sets those, and brings its validator up to date.
 *
 * @param entry as the shard lists it
 * @param building the indexes that are not finished
 */
public record MirrorCopy(CatalogEntry entry, List<BsonDocument> building) {
    private static final String PREFIX = "cutline.standby.";
    private static final long LARGEST_CAP = 1L << 50;
    private static final BsonDocument VALIDATION =
            Fields.of(ValidatorSyntax.OPTION, Fields.of(), "validationLevel", "strict", "validationAction", "error");
    private static final List<String> LATE_OPTIONS = List.of("changeStreamPreAndPostImages", TtlRules.SECONDS);

    /** Every collection of the shard's user databases, hidden or not. */
    public static Map<UUID, MirrorCopy> list(Endpoint primary) {
        BsonDocument list =
                BsonDocument.parse("{aggregate: 1, pipeline: [{$listCatalog: {}}], cursor: {batchSize: 500}}");
        return Endpoint.retrying(() -> {
            Map<UUID, MirrorCopy> copies = new HashMap<>();
            primary.scan(Server.ADMIN, list, bytes -> {
                BsonDocument listed = RawDocument.of(bytes).decode();
                String db = Fields.text(listed, "db");
                if (CatalogEntry.isCollection(listed)
                        && Namespaces.isUserDatabase(db)
                        && Namespaces.isBackedUp(db, Fields.text(listed, "name"))) {
                    List<BsonDocument> building = listed.getDocument("md").getArray("indexes", new BsonArray()).stream()
                            .map(BsonValue::asDocument)
                            .filter(index -> !Fields.flag(index, "ready", false))
                            .map(index -> index.getDocument("spec"))
                            .toList();
                    MirrorCopy copy = new MirrorCopy(CatalogEntry.fromListCatalog(listed), building);
                    copies.put(copy.uuid(), copy);
                }
            });
            return copies;
        });
    }

    /** {@code others} names collections on the shard that the standby has not made. */
    public static void requireNoOthers(List<String> others) {
        if (!others.isEmpty()) {
            throw new Refused("a client that passes the write block has created " + Units.some(others)
                    + " on the standby; drop that first");
        }
    }

    /** No transaction can write to a capped collection or a system one, so a promotion loads those. */
    static boolean isFollowed(CatalogEntry source) {
        return Namespaces.isUserDatabase(source.db())
                && !source.name().equals(Views.TABLE)
                && !source.name().equals(DesiredState.SCRIPTS)
                && !source.isExcluded()
                && !source.isCapped();
    }

    /** The copy of {@code source} as it is created: empty, and with no secondary index. */
    public static MirrorCopy of(CatalogEntry source, Release release) {
        boolean buckets = source.name().startsWith(Namespaces.BUCKETS_PREFIX);
        BsonDocument options = Creatable.options(source.options(), release);
        // A logged create is taken as it is, with nothing derived or filled in.
        options.putAll(Maps.filterKeys(
                source.options(), Set.of("collation", "clusteredIndex", ValidatorSyntax.OPTION)::contains));
        options.keySet().removeAll(LATE_OPTIONS);
        if (!buckets && spellsOutValidation(options) && !InsertOptions.hasConstraint(options)) {
            options.keySet().removeAll(VALIDATION.keySet());
        }
        options.remove("temp");
        if (source.isCapped()) {
            options.remove("max");
            options.put("size", new BsonInt64(LARGEST_CAP));
        }
        List<BsonDocument> idIndex = source.indexes().stream()
                .filter(spec -> !IndexUpkeep.isSecondary(spec))
                .toList();
        String name = (buckets ? Namespaces.BUCKETS_PREFIX : "") + PREFIX + source.uuid();
        return new MirrorCopy(new CatalogEntry(source.db(), name, source.uuid(), options, idIndex), List.of());
    }

    /** What {@code collMod} takes to give it the options of {@code source}. Buckets keep the server's validator. */
    public BsonDocument lateOptions(CatalogEntry source) {
        BsonDocument late = new BsonDocument();
        late.putAll(Maps.filterKeys(source.options(), LATE_OPTIONS::contains));
        VALIDATION.forEach((option, usual) -> {
            BsonValue wanted = source.options().get(option, usual);
            boolean same = entry.options().containsKey(option)
                    ? Arrays.equals(bytesOf(entry.options().get(option, usual)), bytesOf(wanted))
                    : !source.options().containsKey(option);
            if (!same && !entry.isTimeSeries()) {
                late.put(option, wanted);
            }
        });
        if (source.isCapped()) {
            late.put("cappedSize", source.options().getNumber("size"));
            late.computeIfAbsent("cappedMax", _ -> source.options().get("max"));
        }
        return late;
    }

    /** A {@code collMod} of any of the three does that, and none can undo it. So only such validation can be set late. */
    private static boolean spellsOutValidation(BsonDocument options) {
        return options.containsKey("validationLevel") && options.containsKey("validationAction");
    }

    /** False if it was loaded after the first {@code collMod} of its validation, and {@code source} is from before. */
    public boolean canTakeValidationOf(CatalogEntry source) {
        return spellsOutValidation(source.options())
                || Collections.disjoint(lateOptions(source).keySet(), VALIDATION.keySet());
    }

    private static byte[] bytesOf(BsonValue value) {
        return Lossless.encode(Fields.of("value", value));
    }

    public UUID uuid() {
        return entry.uuid();
    }

    public Name name() {
        return new Name(entry.db(), entry.name());
    }

    public boolean isHidden() {
        return name().visible().collection().startsWith(PREFIX);
    }

    /** Whether it has the name and options of {@code fresh}, which is from {@link #of}. */
    public boolean isLike(MirrorCopy fresh) {
        return name().equals(fresh.name())
                && Definitions.differentOption(fixedOptions(), fresh.fixedOptions())
                        .isEmpty();
    }

    private BsonDocument fixedOptions() {
        BsonDocument fixed = new BsonDocument();
        // A constraint can be neither set nor changed later, but its action can be spelled out.
        Set<String> late =
                InsertOptions.hasConstraint(entry.options()) ? Set.of("validationAction") : VALIDATION.keySet();
        fixed.putAll(Maps.filterKeys(entry.options(), option -> !late.contains(option)));
        return fixed;
    }

    /** Then different ids can be equal. */
    boolean isCollated() {
        return entry.options().containsKey("collation");
    }

    /** Filters that together match {@code documents} by id. A clustered collection answers {@code $in} by a scan. */
    List<BsonDocument> filtersFor(List<byte[]> documents) {
        return Lists.partition(
                        documents, entry.options().containsKey("clusteredIndex") ? 1 : Math.max(1, documents.size()))
                .stream()
                .map(some -> Fields.of("_id", Ids.among(some)))
                .toList();
    }

    public BsonDocument creationOn(Endpoint primary) {
        BsonDocument fields = entry.options().clone();
        if (ValidatorSyntax.isBrokenIn(fields, primary.server())) {
            fields.remove(ValidatorSyntax.OPTION);
        }
        entry.indexes().forEach(idIndex -> fields.put("idIndex", idIndex));
        return edit("create", fields);
    }

    public BsonDocument removal() {
        return edit("drop", new BsonDocument());
    }

    /** A {@link FencedEdit#command} on it. */
    public BsonDocument edit(String verb, BsonDocument fields) {
        return FencedEdit.command(verb, name(), uuid(), fields);
    }

    /** An ordinary command on it, with {@code fields} as {@link Fields#of} takes them. */
    public BsonDocument command(String verb, Object... fields) {
        BsonDocument command = Fields.of(verb, entry.name(), "collectionUUID", uuid());
        command.putAll(Fields.of(fields));
        return command;
    }
}
