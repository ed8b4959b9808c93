package cutline.restore.target;

import cutline.base.Parallel;
import cutline.bson.Fields;
import cutline.control.Control;
import cutline.control.Row;
import cutline.control.Rows;
import cutline.fold.CatalogEntry;
import cutline.mongo.ErrorCodes;
import cutline.past.CollectionAt;
import cutline.restore.plan.Name;
import cutline.restore.plan.Planned;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonValue;
import org.jspecify.annotations.Nullable;

/** Keeps restored documents from expiring: TTL indexes are plain in staging, have 68 years in a rewind, and get their own time at the end. */
public final class Expiry {
    public static final String SECONDS = "expireAfterSeconds";
    private static final BsonInt32 NEVER = new BsonInt32(Integer.MAX_VALUE);

    /** Stands for the collection itself, as no index can have this name. */
    private static final String WHOLE = "";

    private final Hosts hosts;
    private final Rows<Paused> paused;

    /**
     * @param index null for the expiry of a clustered or time-series collection itself
     * @param spec the index's definition if it {@link #isBuiltLast}
     */
    public record Rule(
            @Nullable String index, long seconds, @Nullable BsonDocument spec) {}

    /** The rules of one collection whose expiry was kept paused. */
    public record Paused(UUID collection, List<Rule> rules) {}

    public Expiry(Hosts hosts, Control control) {
        this.hosts = hosts;
        this.paused = new Rows<>(control.table(), "restore/paused-ttl/", Paused.class);
    }

    public static List<Rule> rulesOf(CollectionAt collection) {
        List<Rule> rules = new ArrayList<>();
        if (collection.options().isNumber(SECONDS)) {
            rules.add(new Rule(null, collection.options().getNumber(SECONDS).longValue(), null));
        }
        for (BsonDocument spec : collection.indexes()) {
            if (spec.isNumber(SECONDS)) {
                rules.add(new Rule(
                        CatalogEntry.indexName(spec),
                        spec.getNumber(SECONDS).longValue(),
                        isBuiltLast(collection, spec) ? Indexes.portable(spec, collection) : null));
            }
        }
        return rules;
    }

    public static boolean hasTtlIndex(CollectionAt collection) {
        return collection.indexes().stream().anyMatch(spec -> spec.containsKey(SECONDS));
    }

    /** The server cannot change the time of a time series' TTL index, so that is left out until documents may expire. */
    public static boolean isBuiltLast(CollectionAt collection, BsonDocument indexSpec) {
        return collection.isTimeSeries() && indexSpec.containsKey(SECONDS);
    }

    static BsonDocument held(BsonDocument indexSpec) {
        indexSpec.replace(SECONDS, NEVER);
        return indexSpec;
    }

    /**
     * Even a held index expires some dates, such as the year 1 that stands for none, and staging must lose nothing. So there it is a
     * plain index, unless it is a text index, which expires nothing and which {@code collMod} takes for a compound one.
     */
    static BsonDocument staged(BsonDocument indexSpec) {
        if (indexSpec.getDocument("key").size() == 1) {
            indexSpec.remove(SECONDS);
        }
        return indexSpec;
    }

    /** Whether a logged {@code collMod} or index build does nothing but what {@link #settle} asks for. */
    static boolean settles(BsonDocument command, CollectionAt collection, boolean keepPaused) {
        Map<String, Long> wanted = new HashMap<>();
        if (!keepPaused) {
            rulesOf(collection).forEach(rule -> wanted.put(Objects.toString(rule.index(), WHOLE), rule.seconds()));
        }
        Predicate<BsonDocument> isWanted =
                spec -> Objects.equals(seconds(spec), wanted.get(CatalogEntry.indexName(spec)));
        if (!command.containsKey("collMod")) {
            return command.getArray("indexes", new BsonArray(List.of(command.getDocument("spec", command)))).stream()
                    .map(BsonValue::asDocument)
                    .allMatch(spec -> spec.containsKey(SECONDS) && isWanted.test(spec));
        }
        BsonDocument index = command.getDocument("index", new BsonDocument());
        return Set.of("collMod", "index", SECONDS).containsAll(command.keySet())
                && Set.of("name", SECONDS).containsAll(index.keySet())
                && (!command.containsKey(SECONDS) || Objects.equals(seconds(command), wanted.get(WHOLE)))
                && (!index.containsKey(SECONDS) || isWanted.test(index));
    }

    private static @Nullable Long seconds(BsonDocument definition) {
        return definition.isNumber(SECONDS) ? definition.getNumber(SECONDS).longValue() : null;
    }

    /** Stops a live collection's documents from expiring until it is settled, but for those dated over 68 years ago. */
    public void hold(CollectionAt live) {
        rulesOf(live).forEach(rule -> apply(new Name(live.db(), live.name()), live.uuid(), rule, true));
    }

    /** Gives a restored collection its own expiry times, or with {@code keepPaused} saves them for {@link #resume}. */
    void settle(Planned collection, UUID uuid, boolean keepPaused) {
        List<Rule> rules = rulesOf(collection.source());
        if (rules.isEmpty()) {
            return;
        }
        if (keepPaused) {
            paused.put(uuid.toString(), new Paused(uuid, rules));
            // Its TTL indexes came through staging, and stay plain.
            rules.stream()
                    .filter(rule -> rule.index() == null)
                    .forEach(rule -> apply(collection.name(), uuid, rule, true));
        } else {
            rules.forEach(rule -> apply(collection.name(), uuid, rule, false));
            paused.deleteIf(uuid.toString(), _ -> true);
        }
    }

    /** Returns the collections whose documents now expire again. */
    public List<Name> resume() {
        Map<UUID, Name> names = new HashMap<>();
        Catalog.read(hosts, db -> true).collections().forEach((name, uuid) -> names.put(uuid, name));
        List<Row<Paused>> rows = paused.list();
        Parallel.forEach(Hosts.SIDE_BY_SIDE, rows, row -> {
            Name name = names.get(row.value().collection());
            if (name != null) {
                row.value().rules().forEach(rule -> apply(name, row.value().collection(), rule, false));
            }
            paused.table().delete(row);
        });
        return rows.stream()
                .map(row -> names.get(row.value().collection()))
                .filter(Objects::nonNull)
                .map(Name::visible)
                .sorted()
                .toList();
    }

    private void apply(Name name, UUID uuid, Rule rule, boolean pause) {
        BsonDocument spec = rule.spec();
        if (spec == null) {
            setTime(name, uuid, rule, pause);
        } else if (!pause) {
            List<Endpoint> holders = hosts.dataGroups().stream()
                    .filter(group -> Catalog.holds(group, name, uuid))
                    .toList();
            Parallel.forEach(Hosts.SIDE_BY_SIDE, holders, group -> new Indexes(group, name, uuid).build(List.of(spec)));
        }
    }

    private void setTime(Name name, UUID uuid, Rule rule, boolean pause) {
        BsonDocument collMod = Fields.of("collMod", name.visible().collection());
        if (!name.holdsBuckets()) {
            collMod.putAll(Fields.of("collectionUUID", uuid));
        }
        collMod.putAll(
                rule.index() == null
                        ? Fields.of(SECONDS, pause ? "off" : rule.seconds())
                        : Fields.of("index", Fields.of("name", rule.index(), SECONDS, pause ? NEVER : rule.seconds())));
        // On a live cluster, a client may have dropped the index or the collection since.
        Rejected.unless(
                () -> hosts.router().change(name.db(), collMod),
                ErrorCodes.INDEX_NOT_FOUND,
                ErrorCodes.NAMESPACE_NOT_FOUND,
                ErrorCodes.UUID_MISMATCH);
    }
}
