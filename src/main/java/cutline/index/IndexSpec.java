package cutline.index;

import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import cutline.base.Lossless;
import cutline.bson.Fields;
import cutline.filter.Filter;
import cutline.filter.UnknownFilter;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.bson.BsonValue;
import org.jspecify.annotations.Nullable;

/**
 * What decides an index's entries, from its spec as {@code listIndexes} gives it. Any option not known here is refused.
 *
 * @param filter null unless the index is partial
 */
public record IndexSpec(
        String name,
        Kind kind,
        List<Part> parts,
        boolean isUnique,
        boolean isSparse,
        boolean isCollated,
        @Nullable Filter filter) {
    static final String COLLATION = "collation";
    static final String FILTER = "partialFilterExpression";
    static final String ANY_PATH = "$**";
    private static final int VERSION = 2;
    private static final int ORDINARY_FORMAT = 8;
    private static final int UNIQUE_FORMAT = 14;

    /** Multikey paths are kept as the bits of a long. */
    private static final int LONGEST_PATH = Long.SIZE;

    private static final Set<String> UNDERSTOOD = Set.of("v", "key", "name", "unique", "sparse", COLLATION, FILTER);

    private static final Set<String> NOT_IN_ENTRIES =
            Set.of("hidden", "expireAfterSeconds", "background", "prepareUnique", "originalSpec", "ns");

    private static final String TEXT_VERSION = "textIndexVersion";
    static final String SPHERE_VERSION = "2dsphereIndexVersion";
    private static final List<String> TEXT_OPTIONS =
            List.of("weights", "default_language", "language_override", TEXT_VERSION);
    private static final Map<String, Kind> NAMED_KINDS =
            Map.of("text", Kind.TEXT, "2d", Kind.FLAT, "2dsphere", Kind.SPHERE);

    public enum Order {
        ASCENDING,
        DESCENDING,
        HASHED,
        /** Ascending, by words or cells that the server derives from the value. */
        DERIVED
    }

    public enum Kind {
        ORDINARY,
        TEXT,
        FLAT,
        SPHERE,
        WILDCARD;

        /** The options that only this kind has. Each has a bearing on its keys. */
        public BsonDocument optionsIn(BsonDocument spec) {
            List<String> names = switch (this) {
                case ORDINARY -> List.of();
                case WILDCARD -> List.of(WildcardProjection.OPTION);
                case TEXT -> TEXT_OPTIONS;
                case FLAT -> List.of("bits", "min", "max");
                case SPHERE -> List.of(SPHERE_VERSION, "coarsestIndexedLevel", "finestIndexedLevel");
            };
            BsonDocument options = new BsonDocument();
            names.stream().filter(spec::containsKey).forEach(name -> options.put(name, spec.get(name)));
            return options;
        }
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
        Kind kind = kindOf(spec.getDocument("key"));
        BsonDocument ofKind = kind.optionsIn(spec);
        for (String option : spec.keySet()) {
            if (!UNDERSTOOD.contains(option) && !NOT_IN_ENTRIES.contains(option) && !ofKind.containsKey(option)) {
                throw new NotWritable("it has the option " + option);
            }
        }
        if (spec.containsKey("v") && spec.getNumber("v").intValue() != VERSION) {
            throw new NotWritable("it is a version " + spec.getNumber("v").intValue() + " index");
        }
        IndexSpec parsed = new IndexSpec(
                Fields.text(spec, "name"),
                kind,
                parts,
                flag(spec, "unique"),
                flag(spec, "sparse"),
                hasCollation(spec),
                filter(spec));
        if (parsed.isCollated() && parsed.isHashed()) {
            throw new NotWritable("it is hashed, under a collation");
        }
        if (parsed.isId() != (parts.size() == 1 && parts.getFirst().path().equals("_id") && !parsed.isHashed())) {
            throw new NotWritable("it has only the name, or only the key, of the index on _id");
        }
        if (kind != Kind.ORDINARY) {
            parsed.requireTestedShape(spec);
        }
        return parsed;
    }

    /** Whether a server is asked for some or all of its keys. */
    public boolean isAsked() {
        return isCollated || derivedPart() >= 0;
    }

    public boolean isWildcard() {
        return kind == Kind.WILDCARD;
    }

    /** The first that holds words or cells. Negative if there is none. */
    int derivedPart() {
        return Iterables.indexOf(parts, part -> part.order() == Order.DERIVED);
    }

    /** Negative if there is none. */
    int wildcardPart() {
        return Iterables.indexOf(parts, part -> part.path().endsWith(ANY_PATH));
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
    public static boolean hasCollation(BsonDocument definition) {
        return definition.containsKey(COLLATION) && !definition.get(COLLATION).equals(Fields.of("locale", "simple"));
    }

    /** The server's expression for keys is internal, and trusts its input. */
    private void requireTestedShape(BsonDocument spec) {
        if (isUnique || isHashed()) {
            throw new NotWritable("it is unique or hashed, and not an ordinary index");
        }
        if (isCollated && (kind == Kind.TEXT || kind == Kind.FLAT)) {
            throw new NotWritable("it is a text or 2d index with a collation");
        }
        if (kind == Kind.WILDCARD) {
            WildcardProjection _ =
                    new WildcardProjection(parts.get(wildcardPart()).path(), spec);
        } else if (wildcardPart() >= 0) {
            throw new NotWritable("it is of two kinds");
        }
        boolean isTested = switch (kind) {
            case ORDINARY, FLAT, WILDCARD -> true;
            case TEXT ->
                spec.keySet().containsAll(TEXT_OPTIONS)
                        && spec.isDocument("weights")
                        && parts.contains(new Part("_fts", Order.DERIVED))
                        && hasVersion(spec, TEXT_VERSION, Set.of(3));
            case SPHERE -> hasVersion(spec, SPHERE_VERSION, Set.of(2, 3, 4));
        };
        if (!isTested) {
            throw new NotWritable("it has an old or unknown version of its kind");
        }
        if (kind == Kind.SPHERE
                && parts.stream()
                        .flatMap(part -> part.steps().stream().skip(1))
                        .anyMatch(step -> Character.isDigit(step.charAt(0)))) {
            throw new NotWritable("it is a 2dsphere index on a position in an array");
        }
    }

    private static boolean hasVersion(BsonDocument spec, String option, Set<Integer> tested) {
        return spec.isNumber(option) && tested.contains(spec.getNumber(option).intValue());
    }

    private static Kind kindOf(BsonDocument key) {
        return key.values().stream()
                .filter(BsonValue::isString)
                .flatMap(name ->
                        Stream.ofNullable(NAMED_KINDS.get(name.asString().getValue())))
                .findFirst()
                .orElse(
                        key.keySet().stream().anyMatch(path -> path.endsWith(ANY_PATH))
                                ? Kind.WILDCARD
                                : Kind.ORDINARY);
    }

    private static Part part(String path, BsonValue kind) {
        Part part = new Part(path, order(kind));
        List<String> steps = part.steps();
        if (path.contains(ANY_PATH) && !steps.getLast().equals(ANY_PATH)) {
            throw new NotWritable("its key has a wildcard inside a path");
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
            if (NAMED_KINDS.containsKey(name)) {
                return Order.DERIVED;
            }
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
