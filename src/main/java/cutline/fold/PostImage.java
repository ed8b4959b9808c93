package cutline.fold;

import static java.util.Objects.requireNonNull;

import cutline.bson.Diff;
import cutline.bson.Ids;
import cutline.run.Version;
import org.jspecify.annotations.Nullable;

/**
 * What the server stored for a logged change, which is not always what it logged. It builds an update's oplog entry first.
 * Only then does it move {@code _id} to the front, or put back the old one if the update left it out.
 */
public final class PostImage {
    private PostImage() {}

    /** Null after a delete. Only a diff or a DDL command needs the document {@code before} it. */
    public static byte @Nullable [] of(byte @Nullable [] before, Version change) {
        return switch (change.kind()) {
            case IMAGE, INSERT -> change.body();
            case REPLACE -> Ids.putFirst(change.body(), before);
            case DIFF -> Ids.putFirst(Diff.apply(requireNonNull(before), change.body()), before);
            case DELETE -> null;
            case DDL -> CatalogEdit.apply(requireNonNull(before), change.body());
        };
    }
}
