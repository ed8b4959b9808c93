package cutline.index;

import cutline.bson.RawDocument;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Makes the keys of a text or geo index for the documents that leave no doubt about them. */
@FunctionalInterface
interface UsualKeys {
    UsualKeys NONE = documents -> Collections.nCopies(documents.size(), null);

    /** For each document its keys, which hold until the next call. Null where a server must list them. */
    List<@Nullable DocumentKeys> of(List<RawDocument> documents);
}
