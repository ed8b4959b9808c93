package cutline.filter;

import com.google.common.collect.ImmutableList;
import cutline.bson.Field;
import cutline.bson.RawDocument;
import cutline.filter.Subject.Leaf;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.bson.BsonType;

/** Turns a filter's clauses and operators into a predicate. */
final class FilterCompiler {
    private static final Set<String> JOINS = Set.of("$and", "$or", "$nor");
    private static final Subject<Field> ELEMENT = (element, _, test) -> test.passes(element);

    private final ValueTests tests;

    FilterCompiler(UndefinedRule undefined) {
        tests = new ValueTests(undefined);
    }

    Predicate<RawDocument> compile(RawDocument filter) {
        return all(fields(filter).stream().map(this::clause).toList());
    }

    private Predicate<RawDocument> clause(Field clause) {
        String name = clause.name();
        return switch (name) {
            case "$and" -> all(branches(clause));
            case "$or" -> any(branches(clause));
            case "$nor" -> any(branches(clause)).negate();
            case "$comment" -> _ -> true;
            default -> {
                if (name.startsWith("$")) {
                    throw new UnknownFilter(name);
                }
                DottedPath path = new DottedPath(name);
                yield hasOperators(clause) ? operators(clause, path) : equalTo(plain(clause), path);
            }
        };
    }

    private List<Predicate<RawDocument>> branches(Field join) {
        List<Field> branches = elements(join);
        if (branches.isEmpty() || branches.stream().anyMatch(branch -> branch.type() != BsonType.DOCUMENT)) {
            throw new UnknownFilter(join.name() + " without a list of filters");
        }
        return branches.stream().map(branch -> compile(branch.document())).toList();
    }

    private <T> Predicate<T> operators(Field holder, Subject<T> subject) {
        return all(fields(holder.document()).stream()
                .map(operator -> operator(operator, subject))
                .toList());
    }

    /** A negation is of the whole answer: {@code $ne} holds only if no value at the path is equal. */
    private <T> Predicate<T> operator(Field operator, Subject<T> subject) {
        return switch (operator.name()) {
            case "$eq" -> equalTo(operator, subject);
            case "$ne" -> equalTo(notRegex(operator), subject).negate();
            case "$gt" -> ordered(operator, order -> order > 0, subject);
            case "$gte" -> ordered(operator, order -> order >= 0, subject);
            case "$lt" -> ordered(operator, order -> order < 0, subject);
            case "$lte" -> ordered(operator, order -> order <= 0, subject);
            case "$in" -> anyValue(tests.among(plainElements(operator)), subject);
            case "$nin" ->
                anyValue(tests.among(plainElements(operator)), subject).negate();
            case "$all" -> holdsAll(plainElements(operator), subject);
            case "$exists" -> exists(operator, subject);
            case "$type" -> anyValue(ValueTests.ofType(operator), subject);
            case "$size" -> anyArray(ValueTests.ofSize(operator), subject);
            case "$elemMatch" -> anyArray(hasElement(operator), subject);
            case "$not" -> {
                if (!hasOperators(notRegex(operator))) {
                    throw new UnknownFilter("$not without an operator");
                }
                yield operators(operator, subject).negate();
            }
            default -> throw new UnknownFilter(operator.name());
        };
    }

    private <T> Predicate<T> equalTo(Field value, Subject<T> subject) {
        return anyValue(tests.ordered(value, order -> order == 0), subject);
    }

    private <T> Predicate<T> ordered(Field bound, IntPredicate wanted, Subject<T> subject) {
        return anyValue(tests.ordered(notRegex(bound), wanted), subject);
    }

    private <T> Predicate<T> holdsAll(List<Field> values, Subject<T> subject) {
        return values.isEmpty()
                ? _ -> false
                : all(values.stream().map(value -> equalTo(value, subject)).toList());
    }

    private static <T> Predicate<T> exists(Field operator, Subject<T> subject) {
        boolean wanted = operator.type() == BsonType.BOOLEAN
                ? operator.isTrue()
                : ValueTests.wholeNumber("$exists", operator) != 0;
        Predicate<T> exists = anyValue(Objects::nonNull, subject);
        return wanted ? exists : exists.negate();
    }

    /** Its operators apply to the element itself. Otherwise it is a filter, for elements that have fields. */
    private ValueTest hasElement(Field operator) {
        if (operator.type() != BsonType.DOCUMENT) {
            throw new UnknownFilter("$elemMatch without a filter");
        }
        Predicate<Field> wanted;
        if (hasOperators(operator)
                && !JOINS.contains(operator.document().first().name())) {
            wanted = operators(operator, ELEMENT);
        } else {
            Predicate<RawDocument> filter = compile(operator.document());
            wanted = element -> element.type().isContainer() && filter.test(element.document());
        }
        ValueTest each = element -> element != null && wanted.test(element);
        return value -> value != null && DottedPath.anyElementPasses(value, each);
    }

    private static <T> Predicate<T> anyValue(ValueTest test, Subject<T> subject) {
        return from -> subject.anyPasses(from, Leaf.ARRAY_AND_ELEMENTS, test);
    }

    private static <T> Predicate<T> anyArray(ValueTest test, Subject<T> subject) {
        return from -> subject.anyPasses(from, Leaf.ARRAY_ALONE, test);
    }

    private static <T> Predicate<T> all(List<Predicate<T>> parts) {
        return parts.size() == 1
                ? parts.getFirst()
                : any(parts.stream().map(Predicate::negate).toList()).negate();
    }

    private static <T> Predicate<T> any(List<Predicate<T>> parts) {
        return from -> {
            for (Predicate<T> part : parts) {
                if (part.test(from)) {
                    return true;
                }
            }
            return false;
        };
    }

    private static List<Field> plainElements(Field operator) {
        return elements(operator).stream().map(FilterCompiler::plain).toList();
    }

    /** A value that stands for itself where a pattern or an operator could also stand. */
    private static Field plain(Field value) {
        if (hasOperators(value)) {
            throw new UnknownFilter(value.document().first().name() + " in a list of values");
        }
        return notRegex(value);
    }

    private static Field notRegex(Field value) {
        if (value.type() == BsonType.REGULAR_EXPRESSION) {
            throw new UnknownFilter("a regular expression");
        }
        return value;
    }

    private static List<Field> elements(Field operator) {
        if (operator.type() != BsonType.ARRAY) {
            throw new UnknownFilter(operator.name() + " without an array");
        }
        return fields(operator.document());
    }

    private static boolean hasOperators(Field value) {
        return value.type() == BsonType.DOCUMENT
                && value.document().iterator().hasNext()
                && value.document().first().name().startsWith("$");
    }

    private static List<Field> fields(RawDocument document) {
        return ImmutableList.copyOf(document);
    }
}
