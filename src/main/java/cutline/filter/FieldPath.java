package cutline.filter;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import cutline.bson.Field;
import cutline.bson.RawDocument;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.bson.BsonType;
import org.jspecify.annotations.Nullable;

/** A dotted path, as {@code --field} names it. As in a filter, it leads into each document of an array, and to a position. */
public record FieldPath(List<String> steps) {
    /** Throws {@link IllegalArgumentException} with a message for the person. */
    public static FieldPath parse(String dotted) {
        List<String> steps = Splitter.on('.').splitToList(dotted.strip());
        checkArgument(
                steps.stream().noneMatch(step -> step.isEmpty() || step.startsWith("$") || step.contains(",")),
                "'%s' is not the path of a field; write it like price or fee.cents, one to an option",
                dotted);
        return new FieldPath(steps);
    }

    /** The top-level fields that {@code paths} lie in. Empty if there are no paths, which stands for every field. */
    public static Optional<Set<String>> topLevel(List<FieldPath> paths) {
        return Optional.of(paths.stream().map(path -> path.steps().getFirst()).collect(Collectors.toSet()))
                .filter(fields -> !fields.isEmpty());
    }

    /** Whether it leads to other bytes in the one document than in the other. */
    public boolean differs(byte[] one, byte[] other) {
        return !valuesIn(one).equals(valuesIn(other));
    }

    /** Whether {@code changed}, a path that gives each position in an array, leads to this, into it, or to what holds it. */
    public boolean overlaps(String changed) {
        int matched = 0;
        for (String step : Splitter.on('.').split(changed)) {
            if (matched == steps.size()) {
                return true;
            } else if (step.equals(steps.get(matched))) {
                matched++;
            } else if (matched == 0 || !isPosition(step) || isPosition(steps.get(matched))) {
                return false;
            }
        }
        return true;
    }

    /** The paths of the fields that hold it, outermost first. */
    public List<String> ancestors() {
        return IntStream.range(1, steps.size())
                .mapToObj(length -> String.join(".", steps.subList(0, length)))
                .toList();
    }

    @Override
    public String toString() {
        return String.join(".", steps);
    }

    /** What it leads to. */
    public List<Field> fieldsIn(byte[] document) {
        List<Field> found = new ArrayList<>();
        collect(RawDocument.of(document).find(steps.getFirst()), 1, found);
        return found;
    }

    private List<Object> valuesIn(byte[] document) {
        return fieldsIn(document).stream()
                .flatMap(value -> Stream.<Object>of(
                        value.type(),
                        ByteBuffer.wrap(value.bytes(), value.valueStart(), value.end() - value.valueStart())))
                .toList();
    }

    private void collect(@Nullable Field value, int step, List<Field> found) {
        if (value != null && step == steps.size()) {
            found.add(value);
        } else if (value != null && value.type() == BsonType.ARRAY && !isPosition(steps.get(step))) {
            value.document().forEach(element -> collect(element, step, found));
        } else if (value != null && value.type().isContainer()) {
            collect(value.document().find(steps.get(step)), step + 1, found);
        }
    }

    private static boolean isPosition(String step) {
        return CharMatcher.inRange('0', '9').matchesAllOf(step);
    }
}
