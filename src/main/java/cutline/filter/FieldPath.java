package cutline.filter;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import cutline.bson.Field;
import cutline.bson.RawDocument;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.bson.BsonType;
import org.jspecify.annotations.Nullable;

/** A dotted path, as {@code --field} names it. As in a filter, it leads into each document of an array, and digits also to a position. */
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

    /** Whether it leads to other bytes, or to other elements of an array, in the one document than in the other. */
    public boolean differs(byte[] one, byte[] other) {
        return !valuesIn(one).equals(valuesIn(other));
    }

    /** Whether {@code changed}, a path that gives each position in an array, leads to this, into it, or to what holds it. */
    public boolean overlaps(String changed) {
        return overlaps(Splitter.on('.').splitToList(changed), 0, 0);
    }

    private boolean overlaps(List<String> changed, int from, int step) {
        if (from == changed.size() || step == steps.size()) {
            return true;
        }
        // An element that changed as a whole is not the position that was asked for.
        boolean entersElement = step > 0
                && isPosition(changed.get(from))
                && (from + 1 < changed.size() || !isPosition(steps.get(step)));
        return (changed.get(from).equals(steps.get(step)) && overlaps(changed, from + 1, step + 1))
                || (entersElement && overlaps(changed, from + 1, step));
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
        collect(RawDocument.of(document).find(steps.getFirst()), 1, "", (_, value) -> found.add(value));
        return found;
    }

    private List<Object> valuesIn(byte[] document) {
        List<Object> values = new ArrayList<>();
        collect(RawDocument.of(document).find(steps.getFirst()), 1, "", (place, value) -> {
            values.add(place);
            values.add(value.type());
            values.add(ByteBuffer.wrap(value.bytes(), value.valueStart(), value.end() - value.valueStart()));
        });
        return values;
    }

    /** {@code place} has the positions of the elements that were entered on the way. */
    private void collect(@Nullable Field value, int step, String place, BiConsumer<String, Field> found) {
        if (value != null && step == steps.size()) {
            found.accept(place, value);
        } else if (value != null && value.type().isContainer()) {
            boolean digits = isPosition(steps.get(step));
            if (value.type() == BsonType.DOCUMENT || digits) {
                collect(value.document().find(steps.get(step)), step + 1, place, found);
            }
            if (value.type() == BsonType.ARRAY) {
                for (Field element : value.document()) {
                    if (element.type() == BsonType.DOCUMENT || !digits) {
                        collect(element, step, place + "." + element.name(), found);
                    }
                }
            }
        }
    }

    private static boolean isPosition(String step) {
        return CharMatcher.inRange('0', '9').matchesAllOf(step);
    }
}
