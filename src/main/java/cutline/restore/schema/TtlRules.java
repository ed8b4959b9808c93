package cutline.restore.schema;

import cutline.fold.CatalogEntry;
import cutline.past.CollectionAt;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.jspecify.annotations.Nullable;

/**
 * A collection's TTL rules, and the forms that keep them from expiring anything: TTL indexes are plain in staging, and have
 * 68 years in a rewind. {@code TtlSettlement} gives them their own times at the end.
 */
public final class TtlRules {
    public static final String SECONDS = "expireAfterSeconds";
    public static final BsonInt32 NEVER = new BsonInt32(Integer.MAX_VALUE);

    /** Stands for the collection itself, as no index can have this name. */
    private static final String WHOLE = "";

    /**
     * @param index null for the expiry of a clustered or time-series collection itself
     * @param spec the index's definition if it {@link #isBuiltLast}
     */
    public record Rule(
            @Nullable String index, long seconds, @Nullable BsonDocument spec) {}

    private TtlRules() {}

    public static List<Rule> rulesOf(CollectionAt collection) {
        List<Rule> rules = new ArrayList<>();
        if (collection.options().isNumber(SECONDS)) {
            rules.add(new Rule(null, collection.options().getNumber(SECONDS).longValue(), null));
        }
        for (BsonDocument spec : collection.indexesAnywhere()) {
            if (spec.isNumber(SECONDS)) {
                rules.add(new Rule(
                        CatalogEntry.indexName(spec),
                        spec.getNumber(SECONDS).longValue(),
                        isBuiltLast(collection, spec) ? Indexes.portable(spec, collection) : null));
            }
        }
        return rules.stream().distinct().toList();
    }

    public static boolean hasTtlIndex(CollectionAt collection) {
        return collection.indexesAnywhere().stream().anyMatch(spec -> spec.containsKey(SECONDS));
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

    /** Whether a logged {@code collMod} or index build does nothing but what {@code TtlSettlement} asks for. */
    public static boolean settles(BsonDocument command, CollectionAt collection, boolean keepPaused) {
        Map<String, Long> wanted = new HashMap<>();
        if (!keepPaused) {
            rulesOf(collection).forEach(rule -> wanted.put(Objects.toString(rule.index(), WHOLE), rule.seconds()));
        }
        Predicate<BsonDocument> isWanted =
                spec -> Objects.equals(seconds(spec), wanted.get(CatalogEntry.indexName(spec)));
        if (!command.containsKey("collMod")) {
            return Indexes.builtBy(command).stream().allMatch(spec -> spec.containsKey(SECONDS) && isWanted.test(spec));
        }
        BsonDocument index = command.getDocument("index", new BsonDocument());
        return Set.of("collMod", "index", SECONDS).containsAll(command.keySet())
                && Set.of("name", SECONDS).containsAll(index.keySet())
                && (!command.containsKey(SECONDS) || Objects.equals(seconds(command), wanted.get(WHOLE)))
                && (!index.containsKey(SECONDS) || isWanted.test(index));
    }

    public static boolean isHeld(@Nullable Long indexSeconds) {
        return indexSeconds == null || indexSeconds == NEVER.getValue();
    }

    public static @Nullable Long seconds(BsonDocument definition) {
        return definition.isNumber(SECONDS) ? definition.getNumber(SECONDS).longValue() : null;
    }
}
