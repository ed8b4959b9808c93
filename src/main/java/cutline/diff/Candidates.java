package cutline.diff;

import com.google.common.base.Splitter;
import com.google.common.collect.Comparators;
import com.google.common.collect.Streams;
import cutline.bson.BsonOutput;
import cutline.bson.Field;
import cutline.bson.Ids;
import cutline.bson.RawDocument;
import cutline.filter.FieldPath;
import cutline.filter.Filter;
import cutline.filter.UnknownFilter;
import cutline.run.Version;
import java.util.List;
import java.util.function.Predicate;
import org.bson.BsonDocument;
import org.bson.BsonNull;
import org.bson.BsonType;
import org.bson.BsonValue;
import org.bson.RawBsonDocument;
import org.jspecify.annotations.Nullable;

/**
 * Tells from a logged version alone whether it may be the write that a question is about. Only then must its document be
 * looked up in the store, which is most of the work. In doubt it says yes, as the whole documents are judged afterwards.
 */
public final class Candidates {
    private static final Clause UNKNOWN = _ -> Effect.MAY_BEGIN;

    private Candidates() {}

    /** What a version does to a clause, from the least that is left open to the most. */
    private enum Effect {
        /** The document does not match after it. */
        FAILS,
        /** If the document matches after it, it did before. */
        CANNOT_BEGIN,
        MAY_BEGIN
    }

    private interface Clause {
        Effect effectOf(Version version);
    }

    /**
     * Those after which a document may match {@code filter}, though it did not before.
     *
     * @param collated whether the collection has a collation, under which only a server can compare values
     */
    public static Predicate<Version> beginningToMatch(BsonDocument filter, boolean collated) {
        return chosenBy(compile(RawDocument.of(filter), !collated));
    }

    /** Those that may give one of {@code paths} another value. No paths stand for the whole document. */
    public static Predicate<Version> changing(List<FieldPath> paths) {
        return paths.isEmpty()
                ? _ -> true
                : chosenBy(any(paths.stream()
                        .<Clause>map(path -> new Condition(path.steps(), null))
                        .toList()));
    }

    private static Predicate<Version> chosenBy(Clause clause) {
        return version -> version.kind() != Version.Kind.DELETE && clause.effectOf(version) == Effect.MAY_BEGIN;
    }

    private static Clause compile(RawDocument filter, boolean judgesValues) {
        return all(Streams.stream(filter)
                .map(clause -> compile(clause, judgesValues))
                .toList());
    }

    private static Clause compile(Field clause, boolean judgesValues) {
        return switch (clause.name()) {
            case "$and" -> all(branches(clause, judgesValues));
            case "$or" -> any(branches(clause, judgesValues));
            // A branch that fails is what makes this match, so every change of its fields counts.
            case "$nor" -> any(branches(clause, false));
            case "$comment" -> _ -> Effect.CANNOT_BEGIN;
            case String name when name.startsWith("$") -> UNKNOWN;
            case String path -> new Condition(Splitter.on('.').splitToList(path), judgesValues ? testOf(clause) : null);
        };
    }

    private static List<Clause> branches(Field join, boolean judgesValues) {
        if (join.type() != BsonType.ARRAY) {
            return List.of(UNKNOWN);
        }
        return Streams.stream(join.document())
                .map(each -> each.type() == BsonType.DOCUMENT ? compile(each.document(), judgesValues) : UNKNOWN)
                .toList();
    }

    private static Clause all(List<Clause> clauses) {
        return version -> {
            Effect most = Effect.CANNOT_BEGIN;
            for (Clause clause : clauses) {
                Effect effect = clause.effectOf(version);
                if (effect == Effect.FAILS) {
                    return effect;
                }
                most = Comparators.max(most, effect);
            }
            // A document that was absent matched nothing, not even an empty filter.
            return version.kind() == Version.Kind.DIFF ? most : Effect.MAY_BEGIN;
        };
    }

    private static Clause any(List<Clause> clauses) {
        return version ->
                clauses.stream().map(clause -> clause.effectOf(version)).reduce(Effect.FAILS, Comparators::max);
    }

    private static @Nullable Filter testOf(Field clause) {
        try {
            return Filter.ofAnyServer(alone(clause));
        } catch (UnknownFilter onlyForAServer) {
            return null;
        }
    }

    private static RawBsonDocument alone(Field field) {
        BsonOutput out = new BsonOutput(Integer.BYTES + field.end() - field.start() + 1);
        int start = out.startDocument();
        out.put(field.bytes(), field.start(), field.end());
        out.endDocument(start);
        return new RawBsonDocument(out.toBytes());
    }

    /** A clause on one path. Without a {@code test}, any new value may match. */
    private record Condition(List<String> steps, @Nullable Filter test) implements Clause {
        @Override
        public Effect effectOf(Version version) {
            RawDocument body = RawDocument.of(version.body());
            if (version.kind() == Version.Kind.DIFF) {
                return effectOf(body, 0, version.ordinal() == Version.REPLAYABLE);
            }
            // A replacement may be logged without the _id that the server put back.
            return Ids.isFirst(version.body()) ? judge(body) : Effect.MAY_BEGIN;
        }

        /** {@code diff} is of what the first {@code depth} steps lead to. {@link cutline.bson.Diff} has its form. */
        private Effect effectOf(RawDocument diff, int depth, boolean replayable) {
            String step = steps.get(depth);
            for (Field section : diff) {
                String kind = section.name();
                if (kind.startsWith("s")) {
                    if (kind.length() == step.length() + 1 && kind.endsWith(step)) {
                        return effectInside(section.document(), depth + 1, replayable);
                    }
                } else if (!section.type().isContainer()) {
                    return Effect.MAY_BEGIN; // It edits an array, whose other elements count too.
                } else {
                    Field value = section.document().find(step);
                    if (value != null) {
                        return kind.equals("u") || kind.equals("i") ? judge(alone(value), depth) : Effect.MAY_BEGIN;
                    }
                }
            }
            return Effect.CANNOT_BEGIN;
        }

        /** A diff that {@code applyOps} sent need not fit. The server then leaves the field missing, or makes it null. */
        private Effect effectInside(RawDocument diff, int depth, boolean replayable) {
            if (depth == steps.size()) {
                return Effect.MAY_BEGIN;
            }
            Effect ifItFits = effectOf(diff, depth, replayable);
            return replayable
                    ? Comparators.max(Comparators.max(ifItFits, Effect.CANNOT_BEGIN), judge(BsonNull.VALUE, depth))
                    : ifItFits;
        }

        /** For a document in which the first {@code depth} steps lead to {@code value}. */
        private Effect judge(BsonValue value, int depth) {
            BsonValue nested = value;
            for (String step : steps.subList(0, depth).reversed()) {
                nested = new BsonDocument(step, nested);
            }
            return judge(RawDocument.of(nested.asDocument()));
        }

        private Effect judge(RawDocument document) {
            try {
                return test == null || test.matches(document) ? Effect.MAY_BEGIN : Effect.FAILS;
            } catch (UnknownFilter serversDiffer) {
                return Effect.MAY_BEGIN;
            }
        }
    }
}
