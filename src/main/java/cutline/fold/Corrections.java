package cutline.fold;

import cutline.base.ClusterTime;
import cutline.run.Version;
import java.util.Optional;
import java.util.UUID;

/** What a fold cannot tell from the versions of one document. */
public interface Corrections {
    Corrections NONE = new Corrections() {};

    /**
     * The first time at which versions of the collection count, or empty if none do. A dropped collection's may well have no
     * base, and a collection can come back under the same UUID without its old documents.
     */
    default Optional<ClusterTime> startOf(UUID collection) {
        return Optional.of(ClusterTime.MIN);
    }

    /** The body to use for an image that does not start with {@code _id}. */
    default byte[] mended(Version image) {
        return image.body();
    }
}
