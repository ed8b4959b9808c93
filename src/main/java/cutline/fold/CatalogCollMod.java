package cutline.fold;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.bson.BsonBoolean;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonInt64;
import org.bson.BsonString;
import org.bson.BsonValue;

/** What {@code collMod} does to a collection's options and indexes, defaults and side effects included. */
final class CatalogCollMod {
    private static final String TTL = IndexSpecs.TTL;
    private static final String SPAN = "bucketMaxSpanSeconds";
    private static final String ROUNDING = "bucketRoundingSeconds";
    private static final String GRANULARITY = "granularity";
    private static final Set<String> FIELDS = Set.of(
            "collMod",
            "index",
            "validator",
            "validationLevel",
            "validationAction",
            TTL,
            "timeseries",
            "changeStreamPreAndPostImages",
            "cappedSize",
            "cappedMax",
            "recordIdsReplicated",
            "dryRun");
    private static final Set<String> INDEX_FIELDS =
            Set.of("name", TTL, "hidden", "unique", "prepareUnique", "forceNonUnique");
    private static final Set<String> TIME_SERIES_FIELDS = Set.of(GRANULARITY, SPAN, ROUNDING);
    private static final Map<String, Integer> SPAN_SECONDS =
            Map.of("seconds", 3_600, "minutes", 86_400, "hours", 2_592_000);

    private CatalogCollMod() {}

    static boolean understands(BsonDocument command) {
        BsonDocument none = new BsonDocument();
        return FIELDS.containsAll(command.keySet())
                && INDEX_FIELDS.containsAll(command.getDocument("index", none).keySet())
                && TIME_SERIES_FIELDS.containsAll(
                        command.getDocument("timeseries", none).keySet());
    }

    static CatalogEntry apply(CatalogEntry entry, BsonDocument command) {
        BsonDocument options = entry.options().clone();
        List<BsonDocument> indexes =
                entry.indexes().stream().map(BsonDocument::clone).toList();
        command.forEach((field, value) -> {
            switch (field) {
                case "index" ->
                    indexNamed(indexes, value.asDocument()).ifPresent(spec -> editIndex(spec, value.asDocument()));
                case "validator", "validationLevel", "validationAction" -> editValidation(options, field, value);
                case TTL -> setIf(value.isNumber(), options, TTL, value);
                case "timeseries" -> editBucketing(options.getDocument(field), value.asDocument());
                case "changeStreamPreAndPostImages" ->
                    setIf(isOn(value.asDocument(), "enabled"), options, field, value);
                case "cappedSize" -> options.put("size", narrowest(value));
                case "cappedMax" -> options.put("max", cappedMax(value));
                case "recordIdsReplicated" -> setIf(isOn(command, field), options, field, value);
                default -> {}
            }
        });
        return new CatalogEntry(entry.db(), entry.name(), entry.uuid(), options, indexes);
    }

    /** Empty for an index that was built on each member standalone, which is in no oplog. */
    private static Optional<BsonDocument> indexNamed(List<BsonDocument> indexes, BsonDocument change) {
        String name = CatalogEntry.indexName(change);
        return indexes.stream()
                .filter(spec -> CatalogEntry.indexName(spec).equals(name))
                .findFirst();
    }

    /** The server moves each field that it changes to the end of the spec, in this order. */
    private static void editIndex(BsonDocument spec, BsonDocument change) {
        if (change.containsKey(TTL)) {
            long seconds = change.getNumber(TTL).longValue();
            if (!spec.isNumber(TTL) || spec.getNumber(TTL).doubleValue() != (double) seconds) {
                spec.remove(TTL);
                spec.put(TTL, new BsonInt64(seconds));
            }
        }
        if (change.containsKey("hidden")) {
            setFlag(spec, "hidden", isOn(change, "hidden"));
        }
        if (isOn(change, "unique")) {
            setFlag(spec, "unique", true);
            setFlag(spec, "prepareUnique", false);
        }
        if (change.containsKey("prepareUnique")) {
            setFlag(spec, "prepareUnique", isOn(change, "prepareUnique"));
        }
        if (isOn(change, "forceNonUnique")) {
            setFlag(spec, "unique", false);
        }
    }

    private static void editValidation(BsonDocument options, String field, BsonValue value) {
        setIf(!value.equals(new BsonDocument()), options, field, value);
        options.putIfAbsent("validationLevel", new BsonString("strict"));
        options.putIfAbsent("validationAction", new BsonString("error"));
    }

    private static void editBucketing(BsonDocument series, BsonDocument change) {
        if (change.isEmpty()) {
            return;
        }
        series.keySet().removeAll(TIME_SERIES_FIELDS);
        if (change.containsKey(GRANULARITY)) {
            BsonString granularity = change.getString(GRANULARITY);
            series.put(GRANULARITY, granularity);
            series.put(SPAN, new BsonInt32(SPAN_SECONDS.getOrDefault(granularity.getValue(), 0)));
        } else {
            series.put(ROUNDING, change.getNumber(ROUNDING));
            series.put(SPAN, change.getNumber(SPAN));
        }
    }

    /** Any limit that is not positive means none, which the server stores as the highest integer. */
    private static BsonValue cappedMax(BsonValue limit) {
        return limit.asNumber().longValue() > 0 ? narrowest(limit) : new BsonInt32(Integer.MAX_VALUE);
    }

    private static BsonValue narrowest(BsonValue number) {
        long value = number.asNumber().longValue();
        return value == (int) value ? new BsonInt32((int) value) : new BsonInt64(value);
    }

    private static void setFlag(BsonDocument spec, String flag, boolean on) {
        if (isOn(spec, flag) != on) {
            spec.remove(flag);
            setIf(on, spec, flag, BsonBoolean.TRUE);
        }
    }

    private static boolean isOn(BsonDocument document, String flag) {
        return IndexSpecs.isOn(document, flag);
    }

    private static void setIf(boolean present, BsonDocument document, String field, BsonValue value) {
        if (present) {
            document.put(field, value);
        } else {
            document.remove(field);
        }
    }
}
