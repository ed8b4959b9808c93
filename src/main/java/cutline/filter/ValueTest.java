package cutline.filter;

import cutline.bson.Field;
import org.jspecify.annotations.Nullable;

/** A test of one value that a path leads to. */
@FunctionalInterface
interface ValueTest {
    /** @param value null where the path leads to nothing */
    boolean passes(@Nullable Field value);
}
