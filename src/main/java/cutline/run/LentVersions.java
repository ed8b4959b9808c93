package cutline.run;

import cutline.bson.RawDocument;
import org.jspecify.annotations.Nullable;

/** Sorted whole versions whose bodies lie in arrays that are used again, so that a merge needs no new array for each. */
public interface LentVersions extends AutoCloseable {
    /** All but the body. Null at the end. */
    @Nullable
    Version nextHead();

    /** Good until the next head. */
    RawDocument body();

    @Override
    void close();
}
