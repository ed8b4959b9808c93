package cutline.filter;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import cutline.base.Lossless;
import cutline.bson.Field;
import cutline.bson.RawDocument;
import java.util.List;
import org.bson.BsonType;

/**
 * The values that a filter's path leads to. On its way it enters each document in an array, and a step of digits also
 * takes the element at that position. Of two fields with one name it sees the first.
 */
final class DottedPath implements Subject<RawDocument> {
    private final byte[][] steps;
    private final boolean[] isPosition;

    DottedPath(String dotted) {
        List<String> names = Splitter.on('.').splitToList(dotted);
        if (names.contains("")) {
            throw new UnknownFilter("a path with an empty step");
        }
        steps = names.stream().map(Lossless::bytes).toArray(byte[][]::new);
        isPosition = new boolean[steps.length];
        for (int step = 0; step < steps.length; step++) {
            isPosition[step] = CharMatcher.inRange('0', '9').matchesAllOf(names.get(step));
        }
    }

    @Override
    public boolean anyPasses(RawDocument document, Leaf leaf, ValueTest test) {
        return inDocument(document, 0, leaf, test);
    }

    private boolean inDocument(RawDocument document, int step, Leaf leaf, ValueTest test) {
        Field value = document.find(steps[step]);
        if (value == null) {
            return test.passes(null);
        }
        if (step == steps.length - 1) {
            return test.passes(value) || (leaf == Leaf.ARRAY_AND_ELEMENTS && anyElementPasses(value, test));
        }
        return switch (value.type()) {
            case DOCUMENT -> inDocument(value.document(), step + 1, leaf, test);
            case ARRAY -> inArray(value.document(), step + 1, leaf, test);
            default -> test.passes(null);
        };
    }

    private boolean inArray(RawDocument array, int step, Leaf leaf, ValueTest test) {
        for (Field element : array) {
            if (element.type() == BsonType.DOCUMENT && inDocument(element.document(), step, leaf, test)) {
                return true;
            }
            if (isPosition[step] && element.isNamed(steps[step]) && atPosition(element, step, leaf, test)) {
                return true;
            }
        }
        return false;
    }

    /** An element that is taken by position is not looked into if the path ends there, and a scalar leads nowhere. */
    private boolean atPosition(Field element, int step, Leaf leaf, ValueTest test) {
        if (step == steps.length - 1) {
            return test.passes(element);
        }
        return switch (element.type()) {
            case DOCUMENT -> inDocument(element.document(), step + 1, leaf, test);
            case ARRAY -> inArray(element.document(), step + 1, leaf, test);
            default -> false;
        };
    }

    static boolean anyElementPasses(Field value, ValueTest test) {
        if (value.type() == BsonType.ARRAY) {
            for (Field element : value.document()) {
                if (test.passes(element)) {
                    return true;
                }
            }
        }
        return false;
    }
}
