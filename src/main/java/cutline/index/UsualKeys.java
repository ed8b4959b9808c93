package cutline.index;

import cutline.bson.RawDocument;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Makes the keys of a text or geo index for the documents that leave no doubt about them. */
@FunctionalInterface
interface UsualKeys {
    UsualKeys NONE = _ -> null;

    /** In the form of a {@link KeyQuestion}'s answer. Null if a server must list them. */
    @Nullable
    List<RawDocument> of(RawDocument document);

    /** Finds out what the documents since the last call lacked. Returns whether they are worth another try. */
    default boolean learn() {
        return false;
    }
}
