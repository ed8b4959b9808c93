package cutline.index;

import com.google.common.base.Splitter;
import cutline.base.Lossless;
import cutline.bson.Fields;
import cutline.filter.Filter;
import cutline.filter.UnknownFilter;
import java.util.List;
import java.util.Set;
import org.bson.BsonDocument;
import org.bson.BsonValue;
import org.jspecify.annotations.Nullable;

/**
 * What decides an index's entries, from its spec as {@code listIndexes} gives it. Any option not known here is refused.
 *
 * @param isCollated then it can be written only if none of its keys holds text
 * @param filter null unless the index is partial
 */
public record IndexSpec(
        String name,
        List<Part> parts,
        boolean isUnique,
        boolean isSparse,
        boolean isCollated,
        @Nullable Filter filter) {
    static final String COLLATION = "collation";
    static final String FILTER = "partialFilterExpression";
    private static final int VERSION = 2;
    private static final int ORDINARY_FORMAT = 8;
    private static final int UNIQUE_FORMAT = 14;

    /** Multikey paths are kept as the bits of a long. */
    private static final int LONGEST_PATH = Long.SIZE;

    private static final Set<String> UNDERSTOOD = Set.of("v", "key", "name", "unique", "sparse", COLLATION, FILTER);

    private static final Set<String> NOT_IN_ENTRIES =
            Set.of("hidden", "expireAfterSeconds", "background", "prepareUnique", "originalSpec", "ns");

    public enum Order {
        ASCENDING,
        DESCENDING,
        HASHED
    }

    /** One field of the key pattern, with its dotted path. */
    public record Part(String path, Order order) {
        List<String> steps() {
            return Splitter.on('.').splitToList(path);
        }
    }

    /** @throws NotWritable if the server must build it */
    public static IndexSpec of(BsonDocument spec) {
        List<Part> parts = spec.getDocument("key").entrySet().stream()
                .map(part -> part(part.getKey(), part.getValue()))
                .toList();
        for (String option : spec.keySet()) {
            if (!UNDERSTOOD.contains(option) && !NOT_IN_ENTRIES.contains(option)) {
                throw new NotWritable("it has the option " + option);
            }
        }
        if (spec.containsKey("v") && spec.getNumber("v").intValue() != VERSION) {
            throw new NotWritable("it is a version " + spec.getNumber("v").intValue() + " index");
        }
        IndexSpec parsed = new IndexSpec(
                Fields.text(spec, "name"),
                parts,
                flag(spec, "unique"),
                flag(spec, "sparse"),
                hasCollation(spec),
                filter(spec));
        if (parsed.isCollated() && (parsed.isHashed() || parsed.filter() != null)) {
            throw new NotWritable("it is hashed or partial, under a collation");
        }
        if (parsed.isId() != (parts.size() == 1 && parts.getFirst().path().equals("_id") && !parsed.isHashed())) {
            throw new NotWritable("it has only the name, or only the key, of the index on _id");
        }
        return parsed;
    }

    public boolean isId() {
        return name.equals("_id_");
    }

    public boolean isHashed() {
        return parts.stream().anyMatch(part -> part.order() == Order.HASHED);
    }

    /** What the {@code app_metadata} of the index's table must say, for these entries to be right in it. */
    public int formatVersion() {
        return isUnique && !isId() ? UNIQUE_FORMAT : ORDINARY_FORMAT;
    }

    /** For an index's spec or a collection's options. */
    static boolean hasCollation(BsonDocument definition) {
        return definition.containsKey(COLLATION) && !definition.get(COLLATION).equals(Fields.of("locale", "simple"));
    }

    private static Part part(String path, BsonValue kind) {
        Part part = new Part(path, order(kind));
        List<String> steps = part.steps();
        if (steps.contains("$**")) {
            throw new NotWritable("it is a wildcard index");
        }
        if (steps.contains("")
                || steps.size() > LONGEST_PATH
                || !Lossless.fieldName(path).equals(path)) {
            throw new NotWritable("its key has an empty, repeated or very long path");
        }
        return part;
    }

    private static Order order(BsonValue kind) {
        if (kind.isString()) {
            String name = kind.asString().getValue();
            if (!name.equals("hashed")) {
                throw new NotWritable("it is a " + name + " index");
            }
            return Order.HASHED;
        }
        double direction = kind.isNumber() ? kind.asNumber().doubleValue() : 0;
        if (direction == 0 || Double.isNaN(direction)) {
            throw new NotWritable("its key has a direction that is neither positive nor negative");
        }
        return direction > 0 ? Order.ASCENDING : Order.DESCENDING;
    }

    private static @Nullable Filter filter(BsonDocument spec) {
        try {
            return spec.containsKey(FILTER) ? Filter.ofAnyServer(spec.getDocument(FILTER)) : null;
        } catch (UnknownFilter unknown) {
            throw new NotWritable("its partial filter has " + unknown.what());
        }
    }

    private static boolean flag(BsonDocument spec, String option) {
        BsonValue value = spec.get(option);
        if (value != null && !value.isBoolean() && !value.isNumber()) {
            throw new NotWritable("its option " + option + " is neither true nor false");
        }
        return Fields.flag(spec, option, false);
    }
}
